# EV1: revoking a key of 32 hex digits left it working, and put it in the audit trail

**Found by** an outside test of the manual's commands, with keys like those of the recipe for Kong.

`key revoke --wait $KEY` warned, exited with 0 and said "enforced everywhere". The key still got 200, `key show` called it revoked, and any reader found it in the audit trail.

**Cause.** The command took any 32 hex digits for an id, and saved that before it looked it up. It printed its last line whatever the look-up found.

**Fix.**

- Every command that takes a key's id first asks a keeper whether the text is an id or a key (`adminclient.Read`).
- A text that is neither is revoked as both, so it is dead if it is imported later. The command then gives no assurance.
- A keeper refuses an edit that gives a working key as an id, in `revokeKey`, `putKey`, a limit or a rule, and checks the first 128 ids of each batch of an import. That protects older commands too.
  It also refuses any field that holds a credential of a known form (`admin/secrets.go`).

**What we rejected.** Looking up the hash first, as the console did, lets a tenant shield a stolen key: it makes a key whose text is the stolen one's id, and that is revoked instead. So an id that is known always wins.
To learn that without sending a key, `FindUnknownKeys` now takes the first 12 digits of an id. We also kept the exit status of 0 for an unknown id, which the manual promises.

**Tests.** `revoke-slips.txtar` and `TestNoEditSavesACredential`.

**Cost.** A revocation by id waits for one proof before it is sent, and at a keeper that is cut off it ends as rejected, not as unknown. `--raw` and generated keys wait for nothing.
A keeper makes one or two more look-ups for each id in an edit, outside the log. On `tollgate dev` with 300,000 keys and four cores, `key revoke` of one id went from 50 to 100 ms, and of 20,000 ids from about 0.44 to 0.75 s. Across regions a list waits for a proof for each 4,000 ids, which we did not measure. An unknown id in a short list counts twice towards a token's bound.

**What is left.** A keeper checks against the state that it has, with no proof, so it can miss a key that was put at another keeper a moment ago. The command's own look-up has a proof.
Nobody can know that a limit's or a rule's id is a key that is yet to be imported.
