# Smaller things

**Open, or last seen at e73d2632.** None has a remedy that a user needs, so [the known issues](../../docs/known-issues.md) leave them out.

- A revocation [just behind an edit of a large plan](k10-cold-start.md) arrived 1.4 s later than usual, though still within 2 s.
- Revocations took [up to 9 s to be saved](../audits/log-batching-attack.md) in simulation, when very many were sent one by one while links were cut.
- With 10% of packets lost everywhere, at full load, a quarter of new sessions failed. [Sessions also fail](../decisions/session-window.md) on keepers with a tenth of a core.
- An import reads an `expires` of ten digits as a Unix time. Clocks that all gain under 1% are followed for ever.
- A forged session from a skipped range of versions gets `version_lost`.
- `replay` names a key, and exits with 3, if somebody took a scope from it after the restore.
- Given only an id, `key show` [cannot tell](ca11-false-proof-lifts-a-revocation.md) whether a voided revocation stands, and says so.
- Without `-race`, `TestAlone_TheGRPCPortHoldsOnlySoManyBytes` missed its bar of 400 MiB in 6 of 27 runs, by up to 36 MiB. That counts the test's own client.
