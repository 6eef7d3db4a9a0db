# Q3 and P8: `limit_reached` was said while units still existed

**Q3 is fixed, in format 8. P8 was never reproduced, but we found and fixed two ways to it.**

**Q3.** A paused gate lost its links and its place in the roster, and was forgotten, so its region counted as dry. The latest roster now lists the gates that left without a farewell, which
a gate sends after its hand-over (`ledger/missing.go`). While one of those may have units of a window, the answer is `share_empty`, unless the known spending fills the window.
A missing gate is taken to be dead once a new gate of the same name starts.

**P8.** A holder believed for up to 30 s that another region was dry, even after a gate had come back to it. A change of the roster now ends that belief. And a region
no longer calls itself dry while it withholds units, or has sent some that are not acknowledged.

`TestAWindowIsNotCalledSpentWhileAGateIsPaused` fails without the list, and also with the old belief. `TestUnitsOnTheirWayBetweenOtherRegionsAreNotCalledSpent` shows the last rule.

**Costs.** Rosters and commands have a new field each, and a clean stop writes one more record. After a gate is killed and not replaced under its name, a tenant that has used the rest
gets `share_empty` until the window ends. If gates share a name, a new one that starts while another is paused hides that one.
