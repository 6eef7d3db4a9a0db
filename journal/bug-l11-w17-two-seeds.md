# L11 and W17 are open: two of 20,000 fresh seeds fail

**Open, with no fix tried yet.** At ebda0c7 we played the seeds from 8,100,000 to 8,119,999. Two failed, and neither overspent a window or lost a change. Each is an expected failure in `lab/sim/open_test.go`.

**L11: a change took over 10 s to be saved** (`lame-minority`, seed 8110845). The leader was deposed after 3 s, and the other faulty voter was elected and deposed in turn.
The next election took 2.4 s and three terms. A healthy keeper then led, 9.3 s after the change was sent, which left too little time. [The fix for slow leaders](bug-l9-slow-leader.md) has little room when there are two.

**W17: 224 units of 4,100 could not be spent, and were not recorded as lost** (`long-window`, seed 8110858). Gates were stopped and keepers were killed, but no gate was killed.
Forty seconds after the storm, three regions still had a doubt in the log. We suspect [those records](bug-w1-w8-w11-doubt.md), which are new, and have not confirmed that.
