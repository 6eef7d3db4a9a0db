# Q3 and P8: `limit_reached` was said while units still existed

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Q3 is fixed, in format 8. The probe of ports below has made way for [proof of death](../superseded/proof-of-death.md). P8 was never reproduced, but we found and fixed two ways to it.**

**Found by** the outside readers of bea300c.

**Q3.** A paused gate lost its links and its place in the roster, and was forgotten, so its region counted as dry. The latest roster now lists the gates that left without a farewell, which
a gate sends after its hand-over (`ledger/missing.go`). While one of those may have units of a window, the answer is `share_empty`, unless the known spending fills the window.
A missing gate is taken to be dead once a new gate of the same name starts.

**P8.** A holder believed for up to 30 s that another region was dry, even after a gate had come back to it. A change of the roster now ends that belief. And a region
no longer calls itself dry while it withholds units, or has sent some that are not acknowledged.

`TestAWindowIsNotCalledSpentWhileAGateIsPaused` fails without the list, and also with the old belief. `TestUnitsOnTheirWayBetweenOtherRegionsAreNotCalledSpent` shows the last rule.

**Costs.** Rosters and commands have a new field each, and a clean stop writes one more record. If gates share a name, a new one that starts while another is paused hides that one.

**A second reader found that this broke a promise,** that a tenant with nothing left is told so within 20 s. After a gate was killed and not replaced under its name, the answer was `share_empty` until the window ended.
Every 2 s, each gate now connects to the addresses of its region's missing gates. One that is paused or cut off accepts, or gives no answer. If the connection is refused, the gate tells the log that the other is dead.
`TestAWindowIsCalledSpentOnceAMissingGateIsKnownToBeDead` and a step of `TestQuota` in `e2e` show it. It costs a field in a command. A firewall that rejects a live gate's port, while that gate also reaches no keeper, makes it seem dead.

**Still open: a gate whose machine has gone gives no answer either,** and so cannot be told from one that is cut off. If no gate of its name starts, a tenant that has used the rest gets `share_empty` until the window ends.
`TestAWindowIsCalledSpentThoughAGatesMachineHasGone` shows it, as an expected failure.

**No fix is possible.** That test and `TestAWindowIsNotCalledSpentWhileAGateIsPaused` play the same history for 30 s, and differ only in whether the gate then comes back. So the answer in those 30 s is the same in both.
If it is `limit_reached`, the gate that returns must either allow calls, which makes that answer false, or throw its units away, so that a pause costs units. Only `share_empty` is true in both.
