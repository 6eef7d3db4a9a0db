# Two checkers

**The lab keeps `verify` and `recorder`, and `audit` is gone. This stands.** The recorder has taken over what only the audit checked, and the tests run it briefly.

## The problem

Three checkers had 15,000 lines between them. The last four audits used only the recorder. The tests ran neither it nor the audit on a cluster, so either could rot unseen: the audit still expected 400 for `X-Forwarded-For` on two lines.

## What moved

| Only the audit had | It is now in |
|---|---|
| The form of every answer's headers; a session token's parts and life; no session for a revoked key | `forms.go`, in every run |
| One history across gates and keepers; `version_ahead` only when true; a gate that returns is current | `forms.go`, in every run |
| `why` for a tenant's token, and the order of its causes | `why.go`, in every run |
| The stated limits on calls, streams, sessions and edits; a tenant's caps; a long history of usage | The profile `smallprint` |
| Connections that keep to no protocol | The profile `vandals` |
| Cuts between the nodes of one region | The profile `severs` |

**Not moved:** the relay that lost only usage receipts, and the upgrade from formats 6 and 7, since both mechanisms are gone. The audit also spoke the stream by hand, where the recorder uses `api/batch`.
Its timings of a takeover and of costly edits are left to `standby-near-limit.yaml` and `flood-edits.yaml`.

## A run that a stalled host cannot fail

| Option | Cost | Verdict |
|---|---|---|
| All clients, with a short `-for` | Over a minute for the drain and the bills alone. On three cores that also compiled, a run with two minutes of faults had not ended after twelve. | Too slow |
| All checks but those marked as going by speed | | A new check would join the tests unread. |
| **A script whose steps wait for what they need, and a list of checks that only forbid wrong answers** | 16 s of one quiet cluster | Chosen |

The audit's tests started no cluster, so they were quicker. The brief run goes beside the other tests that start clusters.
`-light` came from the first row: it runs only the clients of the newest promises.
