# K3 and Q10: a slow bucket lost units that nobody had spent

**Fixed** for clean stops, cuts, new weights and refused calls. **It is still open for a bucket that is edited while its units are on the move.**

A gate could carry over only its room, which follows the roster and the weights. The rest vanished, and a hand-over skipped buckets. So a rolling restart emptied every bucket.

A gate or a late message may now carry a surplus, beyond its room, if it gives up the whole bucket's refill for each second (`grant/bucket.go`). In such a second the bucket as a whole gains nothing, so what is
carried stays within the bound. For 1,000 a day that is a unit in 86 s, which is ample time to send the surplus round the gates until it finds room (`holder/surplus.go`, in format 8).
A gate that stops gives its units to a neighbour, or leaves them in the log. No surplus outlives an edit, since the burst may have been lowered. A gate that starts cannot have seen the edit, so the account's row records it.

`TestASlowBucketKeepsItsUnits` and `TestABucketSurvivesACleanStopOfEveryGate` show it. The bucket's adversary has two new moves, `displace` and `blackout`, and overspends without the price, the price of a late message or the rule about edits.

**Costs.** After each change of the roster a gate looks at every bucket that takes over 10 s to fill, and sends a message for each surplus. Most cells of the table of buckets rose, by up to 6 points. Two fell by under half a point,
and 10 a minute with a burst of 5, changing region, fell from 50.6 to 47.4. That is not noise: four seeds gave 47.0 to 48.1, and 50.4 to 51.3 with `tendSurplus` taken out. A gate sends a surplus round after 3 s with no call,
and that tenant's calls are 7.5 s apart, so units that used to wait at its gate until their loan of room ended have now left.
A deposit dwindles at the bucket's rate while it waits.

**A second reader found an overspend, which is fixed.** A gate that had not heard of a higher rate kept a surplus at the old price, while the others gained the new rate. With a burst of 500, 1 a second that was raised
to 100 allowed 708 calls at once, where the bound is 700. If an edit raises the rate and does not raise the burst by two seconds of the difference, a gate now goes by the old rate in the second in which it hears, and in the next.
So such a raise takes up to 2 s longer. Gates of format 7 do not wait, so no surplus is carried before the format is raised. `TestASurplusAndARateThatIsRaisedKeepTheBound` and `TestNoSurplusIsCarriedInFormat7` show the two,
and the adversary has the move `outrun`. The same overspend came by a second way: a gate that had been dealt units while it loaded credited those seconds at the new rate (728 calls).
A gate that learns of a bucket, or of an edit, from a snapshot in the four minutes after an edit now gains nothing for up to 2 s. If the bucket is new to it, or it was out of touch, it also starts empty.
`TestAGateThatLoadsJustAfterARateIsRaisedKeepsTheBound` shows that. Format 7 records no edits, so there it is so after every snapshot: a gate's room can pass to others when the rate rises, because
the refill is dealt in grains, and that overspends with no surplus at all. Gates of the build before this one can still do that, until they are upgraded. Both adversaries now also begin in format 7, and are raised as they go.

**A deposit that was made in the four minutes after an edit was dropped too, and that is fixed.** A gate that starts knows only the log's time of the edit, which may lag. The log now counts a bucket's edits, and a hand-over
names the count that its sender has gone by for 4 s. If the receiver has the same, there has been no edit since. `TestABucketThatIsEditedJustBeforeADeployKeepsItsUnits` shows it.

**Still open.** An edit destroys any surplus that there is just then or in the next 4 s, and any deposit that is waiting. Before the last fix, a bucket of 100 that was edited every 20 s during 27 clean stops kept 15.
Without that rule the adversary overspends. A fix would have the log sum up by how much edits have lowered the burst, and each surplus pay what has been added to that sum since it was last carried.
`TestABucketThatIsEditedWhileItsUnitsAreInTheLogKeepsThem` shows it, as an expected failure.
