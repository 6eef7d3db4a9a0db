# A returning gate's latest calls counted twice

**Fixed,** in both formats (`Broker.racesWitness`).

In history 6371 of the retirements, `limit_reached` came 31 units early. A silent gate reached its region's new broker while the old one, its witness, was closing it.
The new broker told the log what the region had spent, with that gate's calls. The closing landed first, so the gate returned as an absentee, and the log added the same calls again.

`TestAGateThatReturnsAsItsWitnessClosesItIsCountedOnce` tries 40 lengths of a pause. Two of them ended at 520 for 500 calls.

| Option | Result |
|---|---|
| A return raises `Used`, and the broker reports `Spent` again | Not built. Until that report, other regions would see the loss undone and the calls uncounted, which weakens a lowering. |
| The log passes over what a broker said before it heard of the closing | Not built. It needs a new field to tell a witness's closing from others, and misses one that is recorded in parts. |
| The broker says nothing of a window while a witness may still close a gate that has reported calls in it | Chosen. To delay a change is always safe, since any may be lost. |

Such a window's next request for units waits until the log has dropped the witness, which takes one or two commands.
