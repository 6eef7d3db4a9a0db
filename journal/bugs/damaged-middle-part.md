# A damaged part that was not a gate's last gave a short bill

**Fixed,** from format 9 on.

**Found by** an outside test of bills, by reading.

**How it showed.** A keeper saw a gate die, and the gate returned with one damaged part. The bill would succeed without that part's calls.

**Cause.** Asks name only a start's last part, and the log takes a part whatever came before it.

**Fix.** The gate sends a part that tells of dropped counts in the place of the damaged one. The log takes it only if it lacks the real one, and that hour's bills then wait for a write-off.
The hour is that of the part before, or else of the next. So at an hour's edge the wrong one of two hours may wait.

**Test.** `TestABillWaitsForADamagedPartThatALaterOneWouldHide`.
