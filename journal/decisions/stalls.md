# A node's own stall is not its peer's silence

**Whoever gives up on a peer counts only the time for which it was itself awake.** Leases, proofs and the rules of recovery stay on the monotonic clock. It stands.

## The problem

A host that froze a process for 1.5 s made it end every lane on waking, though its peers' bytes were waiting in the sockets. That caused nine of the ten failures among the keepers' tests under freezes of up to 2.5 s.
Followers also forgot their leader, the leader fell silent, gates changed keeper and voted against their broker, and keepers dropped gates from the roster.

## The decision

`sys/clock/awake.go` has the idea. A clock is read on a timer, and a reading that comes over 100 ms late shows a stall. The whole gap then counts as 100 ms.

| Who | Reads it | For |
|---|---|---|
| A link | Every 500 ms of a read or write that waits | Silence, a blocked write, dials and handshakes, and so lifelines |
| The replica | At each tick | Elections, whether the leader hears a majority, routes, sources, and the watch on the leader |
| A gate | At each review | Its choice of keeper, and the time that a batch of sessions has |
| A spender | Whenever it works | Its vote against the broker |
| A keeper | At each tick | Which gates it lists as alive |
| `WithTimeoutAwake`, `AfterAwake` | Every 500 ms | Admin requests, snapshots, rounds of usage, the watch on the disk, and the 3 s that a stopping gate gives its calls in flight |

The replica has two tests of a peer. `answers` leaves out stalls, and chooses leaders and routes. `inTouch` does not, and is for recovery, for changes of voters, and for whether this keeper is fit to depose a leader.

## Options

| Option | Why not |
|---|---|
| Three deadlines of 500 ms for a read | It ended those failures, but only for reads, and three stalls in a row still end a link. |
| One goroutine that watches the whole process | In virtual time it would take real stalls from a clock that had none. It also adds a wake-up. |
| A stall counts for nothing | A process that is always late would never give up on a dead peer. |

## What it costs

A node that is always over 100 ms late notices a dead peer later, by the ratio of its lateness to 100 ms. A stall that ends before the next reading is due goes unseen, which for a link is up to 600 ms of its 1.5 s.
Calls that wait at a gate, a broker's count of a spender's silence, and the HTTP servers' timeouts of 10 s and more are as they were.

**A wrong guess.** We first aged abandoned proposals by this clock too. But callers try again in real time, so a starved keeper saw [its clog](../bugs/l14-retries-pile-up.md) late.

## Tests

`TestLanesLifelinesAndHandshakesOutliveAFreeze` stops its own process, and all three failed before. `TestAFreezeOfEveryKeeperBeginsNoElection` failed before too.
`TestKeepersThatKeepStallingReplaceADeadLeader` and `TestAGateThatStalledKeepsItsKeeper` show that real silence is still noticed.
`TestAFreezeDuringAStopDoesNotUseUpTheTimeForCallsInFlight` failed while those 3 s were on the monotonic clock. A gate that woke from a freeze then closed connections whose calls it could have answered.
