# K3 and Q10: a slow bucket lost units that nobody had spent

**Fixed for deploys, cuts, new weights and refused calls. It is still open for a cluster whose gates all stop together.**

A gate could carry over only its room, which follows the roster and the weights. The rest vanished, and a hand-over skipped buckets. So a rolling restart emptied every bucket.

A gate or a late message may now carry a surplus, beyond its room, if it gives up the whole bucket's refill for each second (`grant/bucket.go`). In such a second the bucket as a whole gains nothing, so what is
carried stays within the bound. For 1,000 a day that is a unit in 86 s, which is ample time to send the surplus round the gates until it finds room (`holder/surplus.go`, in format 8).
A gate that stops gives its units to a neighbour, or to another region. No surplus is carried for 4 s after an edit or a snapshot, since the burst may have been lowered.

`TestASlowBucketKeepsItsUnits` shows it. The bucket's adversary has a new move, `displace`, and overspends without the price, the price of a late message or the rule about edits.

**Costs.** After each change of the roster a gate looks at every bucket that takes over 10 s to fill, and sends a message for each surplus. Most cells of the table of buckets rose, by up to 6 points. Two fell by under half a point,
and 10 a minute with a burst of 5, changing region, fell from 50.6 to 47.4.

**Still open.** When the last gate of the whole cluster stops, there is nobody to give a bucket to. A deposit would not do as it stands: the next gate cannot tell whether the bucket was lowered
while the deposit waited, and the adversary overspends as soon as a surplus outlives an edit. The account's row would have to record its last edit.
`TestABucketSurvivesACleanStopOfEveryGate` shows it, as an expected failure.
