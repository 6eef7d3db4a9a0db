# W5, W6: a voter's horizon after a restart

Fixed. A horizon is never more than 7 s ahead of the log's time, and a voter that restarts works out its horizon without trusting a clock (`replog/replica/horizon.go`).

**How they showed.** A keeper that started with its clock 50 s ahead kept a horizon so far ahead, and with two other voters down, gates that restarted were dealt nothing for 42 s (W5).
After the log had stood still, and all voters had restarted with clocks that were behind, one window allowed twice its limit (W6).

**Cause.** A horizon followed the clock from the first tick, before that had been compared with the others. It did so without bound while the log stood still, and was forgotten at a restart.

**Fix.** A keeper has no horizon until it is current. It then starts from what a majority of the other voters reports. If too few of them are current, as after a crash of all, it starts
7 s after the log's time before its own first entry, which no earlier horizon can have passed.

**Why 7 s.** A stall, a crash and a step back of the same length look just like a quick restart, so every such restart must pay. To save the horizon would not help, since the disk is what stalls.
With 10 s, two seeds of the simulation failed because a tenant had not got its share back in time. An election, even after a slow leader, usually takes under 5 s.

**Tests.** `TestAClockThatIsAheadAtTheStartLeavesNoHorizonAhead` and `TestARestartForgetsNoHorizonThoughTheClocksStepBack`.

**Cost.** If the log stands still for over 7 s, gates open no new window of a short limit until it moves. Before, they went on for as long as they had leases.
After a quick restart of most voters, changes to the list of gates come into force up to 7 s after the crash, where it was about 2 s after the election.
No format or protocol changes. The bound holds once every voter has been upgraded.
