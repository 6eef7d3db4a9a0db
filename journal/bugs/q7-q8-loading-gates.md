# Q7 and Q8: a clean stop lost units to a gate that was still loading

**Found by** the outside readers of bea300c.

**Both are fixed.** A region's first gate is listed while it reads its copy of the policy.

- **Q7.** It counted as a successor, had no ledger, and dropped the hand-over. A link now counts only once the neighbour has greeted this gate, which needs a ledger.
- **Q8.** Its region's deposits were delivered in the entry that listed it, and a snapshot that it took afterwards did not hold them. In format 8, keepers tell the log which gates are loading,
  and a deposit goes only to one that is not, by the word of the keeper that wrote the entry. One that is made while the region has such a gate goes to it after 2 s, where it had waited a minute.

`TestANeighbourIsASuccessorOnlyOnceItHasGreeted` and `TestADepositWaitsForAGateThatHasLoaded` show them. They cost a field in a keeper's list of gates and one in a deposit, and the deposit arrives one entry later.

A second reader played deposits across a raise of the format and to other regions, and none was delivered twice.
