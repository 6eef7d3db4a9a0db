# BI2: a passing read error lost a clean stop's counts

**Found by.** An outside test of bills, on real processes. A review of the design had suspected the loss.

**How it showed.** A gate had too many open files as it started. The bill later succeeded with 20 of 120 calls.

**Cause.** Each file had its own reader, and most took any error for damage or for an empty file. The gate renamed good parts to `.damaged`, and the start after that answered for them.

**Fix.** `atomicfile` has one reader, whose result is good, absent, damaged or unreadable. An unreadable file is read again, and never replaced. A gate takes up all that earlier starts left or none of it, and makes no claim meanwhile. A part that was set aside keeps its start from being answered for.

Keepers had the same mistake in `held-parts`, the lists of gates, `pending-key-uses` and old reports. Until those are read, bills are refused (`archive/leftover.go`). A sheet that gives an I/O error is still set aside, so that another keeper's copy can stand in, but it is taken back if it proves intact. A gate's copy of the policy is still thrown away if it cannot be read, since a snapshot replaces it.

**Test.** `faulttest.Each` fails each of `atomicfile`'s operations in turn, once and lastingly, in `TestNoFailedOperationLosesACleanStopOrVouchesForLostCounts` and `TestNoFailedOperationLosesWhatAKeeperLeft`.

**On the way.** Sending the parts that could be read was rejected: once the log has a later part of a stream, it never takes an earlier one.

**Cost.** A file that can never be read holds up bills until an operator empties it. A node that stops before it could read a file does not save what it would have put there.
