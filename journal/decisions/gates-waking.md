# A gate runs on as few threads as its load needs

**Decision, which stands.** A gate takes 2, 4, 8 or more of Go's processors, by its CPU time in the last second, and all of them once a call has waited. While one is enough, the second stands by where the scheduler cannot see it.

| CPU of a gate, against its neighbour's with eight processors in the same run | 85,000 calls a second | 5,000 |
|---|---|---|
| Two processors | 0.91 | 0.92 |
| One, and a second standing by | 0.89 | 0.85 |
| One alone | | 0.80, 0.81 |
