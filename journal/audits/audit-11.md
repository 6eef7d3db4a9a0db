# The promises of format 9, crossed with faults

**No call was wrongly allowed, no limit was overspent, and this release changed no byte of an upload.** Two bugs that refuse good calls were found, and are open.
[The list of promises](promises.md#how-they-stand) has each row's verdict, and the runs. Four cores could carry only the clients of `-light`, so most of the older rows were not checked.

## What was added

- **Uploads** of up to 1 MiB, with a length or chunked, sent in parts, to an API that echoes them and may begin its answer first. They go through nginx, Caddy, HAProxy with SPOE and with Lua alone, Traefik and a gate's own proxy. Behind nginx the API never answers first, since [that stalls](../bugs/t24-hole-in-an-upload.md).
- **The profiles `deaths` and `farewells`,** which kill and retire regions under the clients of N1 to N10. Those edit their limits, issuers and tenants all the time.
- **A judge of first bursts during clean restarts.** They had been judged only with no fault.

## What was found

| Finding | State |
|---|---|
| [Before eleven gates, Caddy gives 502 while nine are healthy](../bugs/caddy-health-checks.md) | Open, with a way round it |
| [For 3 s, a ready gate refuses calls that it should hold](../bugs/ready-before-dealt.md) | Open |
| In a region of nine gates, 6 of 21,395 calls of subjects got `quota_unavailable` after 66 to 178 ms | They fit [the hop's timeout on busy cores](../superseded/hop.md), which 17040f30 has since lengthened. |
| c367350c's own proxy passed 21 of 404 uploads on short, as if they were whole, and broke off 58 | [Fixed in this release](../bugs/t24-hole-in-an-upload.md). When upgraded, the same gate passed 1,032 with no such fault. So the judge sees a real bug. |

## A second reading of three changes to the checkers

| Change | Verdict |
|---|---|
| A forwarded call's 503 may stay spent | The verifier excuses only `quota_unavailable` and `stale`. That is stricter than docs/subjects.md, and looser than N5, which names only a timeout. It stays, since a gate decides a call again after a late receipt, and a record cannot tell that from a refusal before the charge. **The recorder excused every 503, and is tightened** to those two, and to `stale` only from a gate that decided a call in the last 2 s. In `rolls` and `fronts` it fails on a subject's `quota_unavailable` anyway. |
| The lab read units of 0 as the allowed calls | **Too loose:** a keeper that gave no units passed, unless calls had costs. It now applies only before format 9. |
| The tests of `lab/audit` were deleted | `-doctored` falsifies a real record in fifteen ways, and lists the checks that none breaks. It broke 43 of the 44 checks of run 1. The other is about bills, which that run does not ask for. It has not met a full record, so for the older judges there are only the cases of `TestADoctoredRecordFailsItsCheck`. Of a comparison made on the spot, as in N11 and N12, it shows only that a failure is reported. |

## Changes to the recorder after a run had failed

- The first `farewells` declared a home in a retired region, which is rightly refused, and then expected retired nodes to be running. Both were the recorder's mistakes.
- Caddy now gets three asks, as the manual now says.
- A `quota_unavailable` from a gate that started in the last 4 s is counted as known, for first bursts and for the one subject that also meets a tenant's limit.
