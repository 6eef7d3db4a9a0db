# Bills were short of a silent gate's last calls, and succeeded

**Fixed.** A bill waits for a silent gate. The exception below, for one that a keeper saw hang up, was wrong, and [has been taken out](u26-usage-left-open.md).

**Found by** someone who was not recorded.

**How it showed.** A gate that was paused, or cut off from every keeper, still had its last seconds. After two minutes it was taken to have crashed, so bills succeeded without those calls, and rose when it returned.

**Cause.** Silence was the only sign of a crash.

**Fix.** A process that dies has its connections closed for it, and one that is paused or cut off does not. So a gate's row is deleted only if a keeper beside it saw it hang up within 20 s of its last claim, and nobody has heard of it since (`archive/gone.go`).
Rows that a backup brought are deleted as before. Beyond 256 silent gates in a region, the oldest share one row, so neither an autoscaler nor a thief can make the table grow.

Four smaller gaps were closed with it.

| Fault | Fix |
|---|---|
| A gate that lost its lease before its first claim, and between two turns of the keeper, had no row. | It gets one for opening its lane for proofs. |
| A claim's age was counted from its arrival, so one that the network held up covered calls that it did not have. | The age is counted from the ticket that it answers. |
| A last claim could seem a moment older than the one before it, and the clean stop was then not recorded. | Claims within a second of each other are taken as one. |
| A gate that stopped together with every keeper left its parts at a keeper, but not its last claim. | The keeper saves both. |

**Tests.** `internal/keeper/archive/enter_test.go`, and `TestAClaimThatTheNetworkHeldUpDoesNotCoverTheDelay`.

**Cost.** The loss of a gate's machine looks like a cut. So does a crash that no keeper of its region saw, or one after which that keeper restarts within two minutes.
Bills that cover that moment are then refused until a gate starts under the same name, or an admin writes it off. Format 8's command has one more field.
