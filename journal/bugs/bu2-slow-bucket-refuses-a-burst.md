# BU2: a slow bucket refuses a burst at its home

**Open.**

**Found by** an outside test of short windows and buckets, on real processes.

**How it shows.** Of 400 calls at once to a full bucket of 500, the gate that is not the holder passed 20 to 130. It takes a rate of under 3 calls a second.

**The cause.** `Await` (`holder/member.go`) reports only the first waiting call's need, and `pool` sends only that. So each round brings about one call, and a call gives up after 64 rounds.

**The suggested fix, untried.** Report the need of all waiting calls, or double the grant at each round.

**The test.** `TestAFullBucketPassesABurstAtEitherGateOfItsHome`, in `internal/quota`, is expected to fail. Its control passes.
