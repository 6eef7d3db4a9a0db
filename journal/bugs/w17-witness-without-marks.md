# W17: a broker waited ten minutes for a witness that had no marks

**Fixed.** Seed 8110858 of `long-window`, at 4c7a2b4, ended with 224 units of 4,100 neither spendable nor recorded as lost. It was a fault of [the fix for W2](w2-witness.md).

**Found by** the simulation, with seed 8110858 of `long-window`.

**Cause.** A gate was killed, which the seed's story did not tell, and its region then changed brokers twice. The log names the last broker as the dead gate's witness.
That one had been replaced before it could say that it lacked the marks too, and it said nothing afterwards. So the present broker waited ten minutes for it.
The broker before, which may have had the marks, was never asked. The doubts that the log still showed in two other regions were spent records, which count for nothing.

**Fix.** A process that is named as a witness and lacks the marks says so (`Node.nextExcuse`). If it never heard the gate, it granted it nothing, so the broker before it becomes the witness.
Otherwise there is none, and the units are written off once the gate is back. A process keeps the marks of its past tenures for as long as that can happen.

**Tests.** `TestAWitnessThatNeverHeardAGateSaysSo` and two new adversaries in `broker/witness_test.go` failed first. So did the main adversary, in 2 of 300 histories, once it allowed a broker 20 s
after the calm and not ten minutes. `TestAWitnessThatHeardPartOfAGatesMarksNamesNoEarlierOne` holds the bound.

**Cost.** One field of a broker's command, in format 8. A process that is the broker again and again keeps the marks of four tenures for 30 s, and of more while a gate is missed.

**A second reader** traced the witness through three tenures, lost and repeated excuses, and the raise of the format, and found no overspend. But a thief that was a witness could name a tenure of another region as the one before its own,
and the keeper or gate that it named then crashed on a spender that it had never had. Such a process now says nothing. `TestAForgedExcuseDoesNotCrashAWitnessOfAnotherRegion` failed first.

A keeper with no feed for a minute can be appointed dozens of times, and it then took half a second to excuse each of those tenures. It now answers for all of them at once.
`TestAKeeperThatWasAppointedManyTimesSoonClosesAGateThatItFirstKnew` failed first. Tenures that pass between processes still take a command each.

**A third reader** read both mends, and found nothing. A witness skips only its own tenures that never heard the gate, and stops at the first that may have granted it units. The witnesses' adversaries also passed with versions that skip.
