# `limit_reached` came early after a gate stopped during a cut

**Traced to the simulation, which is mended.** No unit was lost or overspent. It showed in one of 6,000 simulated histories, both before af7cd25c and with it:

```sh
go test ./internal/quota/safety -run TestLoweringsCostNoUnitThoughGatesStopAsTheyStart -first-weather 97100097 -weathers 1
```

One of two gates in a cut-off region stopped with 38 units of a half-hour window, which its neighbour did not get. The cut healed 0.6 s after that hand-over began.
Another region said `limit_reached` 2.4 s later, at 1,032 of 1,070. The 38 units were spent from 2.6 s after that. No limit was edited in that history.

**The cause.** The units were in a deposit on the stopped gate's disk. The simulation reported that gate dead, so they counted as forfeited until its successor sent them.
No keeper would have: a gate lets go of its lifelines before it leaves units on its disk (`depositFile.mayOutlive`).

The simulation now reports no such death. `TestLimitReachedIsFinalAfterAStopInACut`, in `internal/quota/safety`, plays that history.
