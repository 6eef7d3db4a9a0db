# BI5: a period that had ended was short in a bill with no `--to`

**Found by.** An outside test of bills, on real processes.

**How it showed.** Just after an hour's end, its row had 885 of 1,483 calls, and the command exited with 0.

**Cause.** Only the query's own end was asked about. If that was still to come, every period could lack the last minute.

**Fix.** `Query.endedBy` gives the end of the last period that is over. The wait for gates, the wait for the log and the wait for keepers' turns all use it.

**Test.** `TestAnEndedPeriodIsWholeThoughTheQueryGoesOn`, for hours, days and months.

**On the way.** Two older tests, both named `TestTheBillForAnHour…`, required such a bill to succeed while the log had not seen the hour end. They now require its refusal.

**Cost.** A bill with no `--to` is refused from 5 s before the end of each of its periods until the gates and keepers have reported. With a silent keeper that takes a minute.
