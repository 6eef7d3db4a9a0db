# Three seeds of the simulation fail

**The first is fixed.** They were found on aaf3457f, among [the fresh seeds from 96000000](../measurements/format-9-last-checks.md). None lost a change.
The causes below come from reading each story and the code. [The second](two-lame-leaders.md) and [the third](co3-standby-taken-for-a-twin.md) have pages of their own, with tests. A seed plays differently once the code changes.

```sh
go test ./lab/sim -run 'TestSeeds$' -v -plot subjects -seed 96019177
go test ./lab/sim -run 'TestSeeds$' -v -plot lame-minority -seed 96021420
go test ./lab/sim -run 'TestSeeds$' -v -plot members -seed 96023866
```

## A subject's token came 268 ns early

A bucket with a burst of 6, and a token every 2 s, allowed 8 calls in 3.999999732 s. `subject.momentOf` cuts the clock down to whole microseconds, which makes that span exactly 4 s.
The error is under a microsecond, and does not add up. **It is fixed:** a full bucket's refill now starts at the next whole microsecond, so a token can be that late.
`TestNoTokenComesEarlyByAPartOfAMicrosecond`, in `internal/subject`, failed first.

## A change waited over 10 s through two lame leaders

The leader's links became narrow at 7.75 s, and it was deposed only at 14.85 s. The keeper that then won had been losing its large messages since 13.33 s, and was deposed in turn.
A sound leader took over at 18.84 s. A change of 3,000 bytes from 9.05 s was still unsaved at 19.10 s, where the run ends.

## A standby took itself for a twin

In the plot that adds and removes members, one standby pulled snapshots that did not list it as a member. At 30.1 s it stopped, saying that another process had started under its name.
It was started again at 32.3 s, and had found the leader at 34.5 s, but had saved nothing when the run ended at 35 s. We have not found why it took itself for a twin.
