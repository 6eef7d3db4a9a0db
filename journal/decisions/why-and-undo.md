# Ids that describe a refusal, and the past of the policy

**Decision (stands).** A refusal's id is an encrypted description of it: the version, the key, the reason, and a hash of the rule's or the limit's name. Gates store nothing.
Keepers save what each edit replaced, beside its audit record. `why` reads the two together, and `undo` reads the same rows.

## The problem

To explain a call of ten minutes ago took a decision log, which is off by default and sampled, and a search on every gate. Even with its line in hand, the rule might have been
changed since, and keepers kept only the present policy. A wrong edit had to be reversed by hand, from the JSON of an older audit record.

## The id

| Option | Why not |
|---|---|
| A random id, and a ring of recent refusals at each gate | A flood of bad keys pushes out everybody's, and a restart loses them all. |
| The facts in the clear, with a signature | The bearer learns which calls meet the same rule, and whether it is one for all tenants. An id pasted into a ticket would also give away the hash of a mistyped secret. |
| The whole call, so that a keeper can decide it again | It would be as long as the path and the attributes. |
| **A few facts, sealed with AES-GCM** | Chosen. An id has 67 to 119 characters. |

The id holds the key's profile number. Profiles never change, so that gives the tenant and the scopes at the time, even if an import has since moved the key.

The key is derived from the cluster's history number, which is random, and which gates and keepers already share and never show. A secret of its own would have needed a command in the log, and an answer
for the refusals that come before it is committed. The history has only 63 random bits, so the key is stretched with PBKDF2. Whoever broke it could read and make up ids, and a tenant's token would still be shown only its own keys' calls.
The price is that a restore, which begins a new history, makes older ids unreadable.

**What it costs.** A batch of 32 calls was decided and encoded in a loop, before and after. These are the best of 20 alternating runs on a busy machine.

| For each call | Before | After |
|---|---|---|
| An allow | 217 ns | 221 ns |
| A refusal | 160 ns | 319 ns |

In `plans`, 3.7% of answers carry an id. That makes 9 ns on average, or a quarter of a percent of the 3.9 µs that a decision costs the whole system on `steady`. This is arithmetic: the benchmark's own noise is far larger.

## The past

| Option | Why not |
|---|---|
| Search the audit trail backwards for the last put | A rule that was put a year ago is millions of records back, and may have been dropped. |
| Keep every version of each row | It needs a rule of its own for when to forget, and must never forget the last. |
| **Save what an edit replaces, and drop it with the edit's audit record** | Chosen. A row that never changes again needs no past, and each token's budget in the trail already bounds the rest. |

Saving the past is about a tenth of the time that a keeper takes over a large edit, by a profile of 10,000 tenants, keys, rules and limits at a time. A tenant that rewrites one large rule again and again now keeps half as many audit records.

An operator's `putKey` never read the key, since a read among 40M is cold and revocations wait behind it. Only the first 100 changes of an edit do so now. The others save no past, so such an edit cannot be undone.

## Undo

The keeper that is asked works out the reverse, and the log tests it for later changes. A test at that keeper alone would miss a change that another region commits a moment earlier.

The test is whether anything **touched** the same rows, not whether they hold the same values. Comparing values would let two edits be undone in turn. But it would also let an undo of yesterday's suspension lift
today's, which somebody made for another reason.

The reverse depends only on the edit and on what it replaced, never on the present. So a request that is sent again makes the same changes, and the log answers it from its receipt, as it does any edit.
`TestWhyAndUndoStayRightThroughFaults` sends each undo to two keepers at once, while the leader dies and a keeper loses its disk.

## Not built

`no_rule` has no rule to name. `why` names the last edit of the tenant's rules and says no more than that, because only the call itself could show which rule used to permit it.

## What each reason shows

This adds to [the manual](../../docs/why.md).

| Reason | What it shows | The change that it names |
|---|---|---|
| `rule` | The rule's text | The one that put that text |
| `no_rule` | | The one that turned `allowByDefault` off, and the last edit of rules before the call. That edit may be innocent, since the id does not hold the call. |
| `tenant_suspended` | | The suspension |
| `limit_reached`, `share_empty` | The limits that refused (up to four), and their plan | The one that set each limit, and the one that put the tenant on the plan |
| `key_revoked`, `key_expired` | The expiry | The revocation, or the one that set the expiry |
| `key_unknown` | The key's id, that the call had none, or why a JWT was not accepted | The one that put the key later, if any did |
| `session_invalid`, `version_lost` | The key | |

## Edits that cannot be undone

This adds to [the manual](../../docs/why.md).

An admin may undo any edit, and a tenant's token only those that its tenant's tokens made. These cannot be undone:

- An import, a token, or a change of members.
- An operator's edit that has a `putKey` after its first 100 changes.
- An edit in which a key that already existed `replaces` another, and so inherits rules or limits. A key never sheds those.
- An edit whose reverse is [too large](../../docs/api.md#limits-on-requests) for one request. `--dry-run --json` prints its changes, to send in parts.
