# HP1: one call during a pause costs a subject its whole bucket

**Open.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it shows.** The counting gate is paused for 12 s, and the subject makes its only call. 14 s after the gate was back, the subject got 25 of a burst of 500.

**The cause.** `assess` raises the subject's debt to the feared one, and `pay` stores that. `takeRows` keeps the higher of two debts, so the true count never replaces it.

**The suggested fix, untried.** Keep what was charged in doubt apart from the fear, and add it to the true debt when that arrives.

**The test.** `TestACallDuringAPauseCostsABucketOneToken`, in `internal/subject`, is expected to fail. Its control passes.
