# The lab's data

**Decision, which stands.** The lab computes all of its data from a seed, and stores none. A key is a function of its index. Whatever decides a run's result follows a tenant's rank and not chance, so that runs with different seeds can be compared.

**The problem.** Full size is 40M keys, which as strings would be 2 GB in the generator and again in
the verifier. Each run has a new seed, so that nothing is tuned to one, yet runs must compare.

**A key is an index.** Its text is a function of the seed and the index, and a tenant is a range of
indexes. Drawing a caller is one exponential (Zipf's law, inverted) and one lookup. A tenant's keys are
drawn by the square of a uniform number: Zipf again would put most calls on a few thousand keys, which
stay in the processor's cache and flatter the key table.

**Calls come from 1,024 shapes.** They are encoded once, recorded as one number, and let the verifier
remember what cedar-go said. The price is that a gate could cache its decisions by shape and look
better here than in life. No gate does; if one ever does, the shapes must go.

**The rank decides what the result hangs on; the seed decides the rest.** The first tenant has 6% of
the traffic. If chance chose whether it was over its limit, or had a window of one second, the
admission figures would move more between seeds than between commits.

**Limits are sized by what a tenant will send:** 5 to 80% of the limit for most, 1.4 to 5 times it for
one in fifty. A tenant within its limit never has one under 10, since a plan of two calls a second over
five regions is a test of small limits, for a scenario with named tenants. One window in ten is a
second long. That share matters: at scale 0.1, windows of a minute allowed 99.995% of within-limit
calls first time and those of a second 98.6%, for 99.88% in all. It was chosen before any run.

At that scale 95.4% of calls were allowed, 4.1% denied (for every reason there is) and 0.4% limited.

**Saved data is a stopped cluster's disks,** with the tables hard-linked. Importing is the slow part
of a run (at scale 0.1: 11 s for keys and 22 s for sessions, against 5 s to start from the copy).
Limits are put afresh each time, because they depend on the traffic. Sessions made before a run live
for a week so that they can be saved too; those made in it live 15 minutes. So live sessions grow from
5M to about 7M in the benchmark, which is harder than the steady state, not easier.
