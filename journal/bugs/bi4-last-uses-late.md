# BI4: a used key showed as not seen for a quarter of an hour

**Found by.** An outside test of bills, on real processes.

**How it showed.** With 160,000 used keys, 70% were not seen after 270 s.

**Cause.** A look-up read only the 64 files, of which one is saved every 15 s or more.

**Fix.** It also reads the uses that wait, which [every keeper now has](bi3-crash-forgets-uses.md).

**Test.** `TestAUseShowsAtEveryKeeperBeforeItsBucketIsSaved`.

**Cost.** A look-up scans a sixty-fourth of the uses that wait.
