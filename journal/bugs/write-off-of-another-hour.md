# A write-off of one hour gave up the counts of others

**Fixed.** A write-off now gives up only its own hours (`archive/writeoff.go`).

**How it showed.** A gate was paused, and its hour's bill was rightly refused. An admin wrote off the hour before, and the bill then succeeded with 30 of 80 calls.

**The cause.** The write-off looked for what whole days waited for, and then gave up each such gate for all time. Two more cases had the same shape: an hour's write-off gave up its whole day's file, and a silent keeper was given up for all time.

**The fix.** A node's row keeps the spans that were written off, and is done only once they cover all that it may have. A span that reaches the present has no end, or tomorrow's bills would wait again for a node that is gone. Any news of the node clears its spans. A file goes only with its whole period.

We did not split the gate's row into rows for the other times. That needs no new field, but the gate's return would not end them.
Format 8 has no spans, so there a write-off that covers only a part is refused, and names the hour to begin at.

**Tests.** `archive/writeoff_test.go`.
