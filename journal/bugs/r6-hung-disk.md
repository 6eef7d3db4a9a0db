# R6: a gate whose disk hung never started

**Fixed.** Nothing waits for the file of hand-overs at a start, reports of usage wait 2 s for theirs, and a stop waits 10 s at most for each file.

**Found by** the outside readers of bea300c.

**How it showed.** With its data folder on a volume that hung, a gate had no listener after 25 s, and had logged nothing.

**The cause.** It read the marks that its last stop had left, with no deadline, before it did anything else. A stop waited likewise to write them, and for the decision log. The file of unreported usage held up all reports in the same way.

**The fix.** The file is read in the background (`gate/handoverfile.go`). Until the spender has it, each request to the broker says so, and the broker does not give up on the earlier spender's marks.
So a slow disk forfeits nothing, unless it takes over ten minutes. A file that has not been read is never overwritten.

The file now also says how far the gate's feed had come, and is thrown away if [the keepers have lost that entry](g1-lost-past.md). Its numbers could by then be another spender's.

The four tests in `gate/hungstop_test.go` hang the writes of usage, marks, deposits and decisions at a stop, by a pipe or a lock. Each fails without its deadline.

**Tests.** `TestUsageIsReportedThoughTheDiskHangs`, `TestAGateWhoseDiskHangsStartsAndStops`, `TestABrokerWaitsForAGateThatHasYetToReadItsDisk` and `TestMarksOfALostPastAreNotHandedOver`.

**The cost.** A request for marks and the file gain fields, which an older release ignores. An older broker does not wait for a slow disk.

A second reader read the paths of the start and the stop, and found nothing.
