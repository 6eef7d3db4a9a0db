# An audit trail that holds every change, and imports that finish

**Decision (stands).** An audit record holds every change of its edit. Each credential has its own budget in the trail,
and can push out only its own oldest records. An import's id names a series of rounds, and only an unfinished round resumes.

## The problem

A review changed many tenants in one edit, and `audit --tenant` printed "none" for all but the first 100, because a record kept
only 100 changes. The trail was also one queue of 1 GiB, so any token that could write could erase everybody's history.

The same review imported `good.csv`, then `bad.csv`, then `good.csv` again. The command names an import by its file's hash, so the third
run "resumed" the first at its end, said "saved" and left the bad scope in place.

## Who makes room

| Option | Why not |
|---|---|
| One bound, and the largest holder loses its oldest | A flood still takes the root token from 900 MiB down to 512. |
| One bound, and a writer above a floor loses its own | A flood fills the trail, and everybody else is then held to the floor. |
| **A budget for each credential** | Chosen. The price is that the total grows with the number of tokens, which only an admin can create. |

A thief can still push out the early records of the stolen token itself. A record with `recordsDropped` then stands in their place, so the loss shows.

Whole edits are large (3 MiB at most), so changes over 4 KiB go in a compressed row of their own, which a search by tenant does not read.
They are charged at their size before compression. Otherwise two keepers with different releases of the compressor would drop different records.

## Whose key was revoked

A revocation names only an id. Finding its tenant is a cold read of about 120 µs, so 10,000 revocations would hold every keeper
for 1.2 s. The first 100 are looked up as the edit is applied, and the rest when somebody searches by tenant. For the same reason an
operator's `putKey` does not read the key, so a key that moves between tenants is recorded only under the new one.

An import of 40M keys cannot list them, and a list of 120,000 tenants would be rewritten with each of 2,000 batches. Its record has one bit
for each profile instead, which is 15 KB for 120,000 profiles.

## Finishing an import

The first idea was to delete the import's receipt at the end. But a batch that a cut-off keeper still holds can be committed after that. It would
then be put a second time, over later changes, and leave a receipt from which the next import would resume. So the receipt stays, and counts
rounds, and a batch of an earlier round is refused.

`--id` had a fault of the same kind: it skipped the first keys of any file. Each batch now carries a digest of the input so far, and the command
refuses to resume with an input that begins differently.

## What the trail holds

This adds to [the manual](../../docs/api.md).

A record holds every change of one request, and in `replaced` what those replaced. It is listed under every tenant that it touched, and a moved key counts as the new tenant's.
An import is one record, at the version of its latest batch, which says how many keys it put but not which. Sessions and refused requests are not recorded. Backups include the trail.

It keeps about the newest 1 GiB (three million small records) for each operator's token or OIDC subject, and 64 MiB for each tenant, so no token can push out another's records.
A record with `recordsDropped` marks the gap. Export the trail if you need more.
