# LE12: a cluster that is short of CPU stays down after a full stop

**Open.**

**Found by** an outside test that followed other tests' leads.

**How it shows.** Ten keepers, 40 gates and the lab shared two cores. After two of three full stops, no change was saved for over 80 s. With priority for the lab's network, one was saved within 30 s.

**Cause.** Every lane dials at once, and again after 1.5 s. That starves the lab, which carries all links, so handshakes time out. By reading, one scout that gets through releases every lane to its peer. We do not know whether nodes can keep themselves down on a real network.

**Suggested fix, untried.** Give the lab's network priority. In nodes, open the control and proof lanes first, and release the others one by one.

**Test.** There is none. It takes 50 starved processes for over a minute, and does not show every time. Computing takes no time in virtual time, so that cannot show it either.
