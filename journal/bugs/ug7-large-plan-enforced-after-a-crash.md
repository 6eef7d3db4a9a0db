# UG7: a large plan's shadow bucket that is enforced after a crash stays shut for minutes

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.** It refuses calls, and keeps gates busy. One attempt failed.

**Found by** an outside test of [UA3's fix](ua3-enforced-shadow-bucket-forgets.md), on real processes. That fix brought it.

**How it shows.** A gate was killed and came back, and a plan's unused shadow bucket was then enforced. Ten gates and five keepers shared four cores, and used nearly all of them.
With 40,000 tenants, none of 40 that were sampled had a call allowed in 135 s. With 20,000 all were open after 47 s. With no crash all opened in 2 s, and other limits were not harmed.

**Cause, by reading.** After a crash every gate owes the worst case of every account, and asks every other gate about each. A count that takes over 1.25 s forgives nothing, and is made again at once, so the load feeds itself.

**What failed.** We let a gate have no more than 8,192 such requests open. In simulation, with 8,000 buckets and a network of limited capacity, all then opened in 7 s, where the first was still shut after 30 s without it.
But on real processes, with 40,000 tenants, all 40 were still shut after 57 s, and the gates used 3.1 to 3.3 cores. So it was not kept. We did not try a smaller plan or a lower bound.

We took no profile. By reading, two other costs remain: each debt has a timer every 0.3 s, and each review of the fences reads every gate's list of 40,000 debts, whose amounts change every second.
To have each gate drop its own units with no count would miss the lots that are on their way.

**Test.** `TestManyBucketsThatAreEnforcedAfterACrashOpenOnABusyNetwork`, in `internal/quota/safety`, is expected to fail. It shows the queue of counts, at a small scale, and not those other costs.
