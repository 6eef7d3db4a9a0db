# BI13: one keeper's lost file was taken for the loss of every copy

**Found by.** An outside test of bills, on real processes.

**How it showed.** 40 of 594 unused keys showed as unknown at every keeper, for good.

**Cause.** A failed `stat` counted as size zero. The file was not copied again, and after 20 s the keeper recorded the loss in the log.

**Fix.** The size is read through `folder.open`, which sets a vanished file aside, so it is copied again. Any other error says nothing of the size.

**Test.** `TestAFileOfLastUsesThatVanishesIsToBeCopiedAgain`.

**Cost.** An open and a close beside each `stat`.
