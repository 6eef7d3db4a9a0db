# U15 and U24f: two imports under one id

**Fixed.** Two runs with different keys and one `--id` both said "imported", though the store had skipped one's batches by their offsets.

**Found by** the outside readers of bea300c.

Each batch now names the digest of what comes before it, and the store refuses one that does not continue what is saved. The command also checks the digest in every answer, and stops at once if it is not its own.
An expiry such as `90d` goes into the digest as its text, so such an import can resume (U24f).

The tests are `TestAnImportFailsIfAnotherWithItsIDSavesOtherKeys` and `slips.txtar`.

**Cost.** One field in the log, from format 8. Before that only the command checks, which misses a batch that is longer than what the other run has saved.

**A second reader** read the fix for an honest import that a change of keepers would make it refuse, and imported through a keeper of the release before. Nothing was found.
