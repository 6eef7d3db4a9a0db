# LE12: a cluster that is short of CPU stays down after a full stop

**Fixed,** as far as the lab shows.

**Found by** an outside test that followed other tests' leads.

**How it shows.** Ten keepers, 40 gates and the lab shared two cores. After two of three full stops, no change was saved for over 80 s. With priority for the lab's network, one was saved within 30 s.

**Cause.** Every lane dials at once, and again after 1.5 s. That starves the lab, which carries all links, so handshakes time out. By reading, one scout that gets through releases every lane to its peer. We do not know whether nodes can keep themselves down on a real network.

**Fix** (`link/scout.go`). A lane that has never been up leaves the dialling to a scout after one timeout, and not eight. We ran the same cluster on two cores of a busy machine:

| Build | Until a change was saved after the full stop |
|---|---|
| Before | 40 s, and over 60 s |
| Every lane waits after one timeout, and they then open one by one | 16 s and 17 s |
| **Only lanes that have never been up do so, and all follow the scout at once** | 12 s, 9 s and 12 s |

So the release of every lane, which we had blamed, was not the trouble. To open them one by one would also slow the end of every cut.

**Test.** `TestLanesThatHaveNeverBeenUpFollowAScoutAfterOneTimeout`, in internal/wire/link, failed before. It holds the rule. Computing takes no time in virtual time, so no test shows the starvation itself.

**Cost.** If a node starts while a peer is cut off, its lanes to that peer open one handshake later once the cut heals.
