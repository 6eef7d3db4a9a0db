# L11 is open: two of 20,000 fresh seeds fail

**Open, with no fix tried yet.** At ebda0c7 we played the seeds from 8,100,000 to 8,119,999. Two failed, and neither overspent a window or lost a change. L11 is an expected failure in `lab/sim/open_test.go`.

**L11: a change took over 10 s to be saved** (`lame-minority`, seed 8110845). The leader was deposed after 3 s, and the other faulty voter was elected and deposed in turn.
The next election took 2.4 s and three terms. A healthy keeper then led, 9.3 s after the change was sent, which left too little time. [The fix for slow leaders](bug-l9-slow-leader.md) has little room when there are two.

**W17** (`long-window`, seed 8110858) is [fixed](bug-w17-witness-without-marks.md).
