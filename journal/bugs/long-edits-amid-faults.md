# Lowered and enforced long limits overspent, or lent nothing, amid faults

**Fixed,** from format 9. Each cause has a story in `broker/shadow_test.go` or `broker/grace_test.go` that failed first.

One of 900 histories of enforced shadows had stranded units. Of the next 8,000, three overspent. The usual 100 had found none of this.

## Overspends

| Cause | Seen as | Fix |
|---|---|---|
| An unsettled edit became late only by the log's time. That stands still with no leader, or at a keeper that is cut off, while gates keep their leases. | 667 of 600 (history 1201096) | The broker adds how long the time has stood still, once that is over 2 s. |
| **That fix was not enough,** since an old update that came late began the wait again. | A call at 304, after a lowering to 100 (1210034, with declared homes) | It also goes by its wall clock. |
| A broker that was cut off before an enforcement lent its share as if nothing had changed. | 944 of 600 (1200691) | A gate takes no units from a broker whose record is older than the enforcement. |
| A gate kept its seat from before the limit became a shadow. | 10 over 20,000 | It drops its units, as at a lowering. |
| A gate took a seat while regions were settling, and then lost its broker, so no recall reached it. | Over 20,000, in a story | After 1 s with no answer, it drops its units of lowered and enforced windows. |
| A new broker took a dead gate to have spent at most the region's share, though the log knew that a shadow had counted more. The debt was then paid, and lent again. | 1,191 of 1,000 (1202095) | It assumes at least what the log knows. |

These cost refusals. If the log stops just after a lowering, every region holds back the others' old shares until it answers.
A broker whose clock is over 2 s fast holds back at once, until the edit is settled. A gate that loses its broker cannot live on its seat of an edited window.

## Windows that lent nothing

| Cause | Seen as | Fix |
|---|---|---|
| A gate stopped before it heard its number. The next one answered for it only if it was still open, and gave it up if it was an absentee. | 771 of 1,000 (910075) | It answers for absentees too, once the log has what that gate had counted. |
| A keeper remembered an enforcement of an account that had since been replaced. Gates that began from a snapshot never named it, so their region settled no later edit of any tenant. | 1206191, with reopenings from zero | A gate names the latest entry that its record is sure to include. |
| In a window that a restore had closed, a large shadow's count waited a minute for the log, and the region's settling with it. | 1200379, the same | It is reported at once. |
| To reopen such a window did not write off a dead gate's count, so it took two reopenings. | 1201804 | It does. |

## The judge

Three histories ended 1 to 25 short of 3,000 with nothing held back. The client called a random gate each second, and the last units followed its refusals from region to region.
It now ends with 15 tries at one gate, as the other adversaries' clients do, and must still get every unit.

The general adversaries still fail about 1 in 1,000 fresh histories, all for stranding. In those that we read, a region died before it had settled a lowering ([the judge is stricter than the docs](../decisions/regions.md#what-is-left)),
or [an enforced shadow held back more than it needed to](../superseded/enforced-shadows.md#what-is-left).
Of the last 14 failures, 13 fail without these fixes too. The other is 1321335, and 1330233 fails in the same way: the log wrote off a seat of 10 that the judge does not excuse.
