# RC3: `RateLimit` goes up for a client that stays with one gate

**Open.**

**Found by** an outside check of a record of clients' calls, on real processes.

**How it shows.** Its tenant also has a limit with `per` on one path. The client was told that 969 remain, when 939 did. The figure was right again within 2 s.

**The cause.** The header comes from whichever gate was charged, and that gate has not heard of the other's calls.

**The suggested fix, untried.** Have the gate that answers take the lower of its own figure and the receipt's.

**The test.** `TestRateLimitIsExactAtOneGateThoughACallHops`, in `internal/gate`, is expected to fail. Its control passes.
