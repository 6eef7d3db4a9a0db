# Subjects, costs, fronts and retirements, from outside

**No run broke a bound, a revocation or a bill. One bug was found, and is fixed: a subject's bucket lost refill, and said `limit_reached` early.** This page is a record. Its author wrote none of these features.

The checks were written from the agreed interface, before the features ran. Each row is one run, on three cores that a cluster shared with its clients, while changes were still landing. So the runs say little of speed.

| Run | Size | Result |
|---|---|---|
| `costs.yaml`, with usage | 117,739 calls | Held |
| `subjects-rolling.yaml` | 257,386 | **778 early refusals** by buckets, which lacked 100 to 400 ms of refill. The recorder saw up to 90 ms lost with no fault. |
| The same after the fix, over the stream and Envoy's protocol | 257,000 each | Held. The second shared its cores with another cluster, and missed two bars: 43 calls within their limits were not allowed. |
| `subjects.yaml`, with three gates; then with a front too, over HTTP | 260,000 each | Every bound held. The first showed the mistake about buckets below. |
| `ten-million-addresses.yaml`, on eleven cores | 12,041,254 | Held. A gate took 438 MiB, and no neighbour was refused. **Neighbours' p99 of 17 to 21 ms misses its bar of 5.** The floor's was 7 ms, and they shared the flood's streams. |
| The recorder's `fronts`, `gates` with nine in a region, and `upgrade` from c367350c, each with `-light` | | Held |
| `mixed`, with `-light` | 19 faults | A subject's `Tollgate-Retry-After-Ms` can pass the 1,000 that the manual gave. The manual now says so. |
| `retirements`, `shedding`, `smallprint` and `vandals` | | Held |
| `rolls`, with all clients and one gate a region | 90,254 | 162 checks held, and the roaming client's known issue showed. Five on how long a call waits broke, on full cores. Subjects got 503 in 49 calls, which we put down to restarting a region's only gate. |

## The checkers' own mistakes

- The verifier first forbade `limit_reached` from a bucket that a crash had emptied. That bucket is empty, so the answer is true.
- Both checkers now allow a bucket to miss 50 ms of refill at each change of gates, as the manual has said since the fix. The runs after the fix had that allowance.
- The recorder did not count a cut inside a region as a cut, and so blamed one `share_empty` in `severs`. We mended that, and did not repeat the run.
- The first flood for `shedding` used 16,000 callers of the Go client. It starved the recorder, and not the gate.

## Planted bugs

Thirteen new ones are each caught under their promise. Seven overspend or skip a limit, four refuse or charge without cause, and two bill the wrong units.

## A second reading

- The short run of `merchants` accepted a break of the promise *local*. It now accepts none. It has gained one tenant that is steadily over its limit, so that a gate's 429s are not all the tail of one burst.
- The verifier left out of *local* every call of any tenant that had ever had a wait, so a hold of any length passed. Now only calls that match such a limit are excused, and their 429s only for that long. Held calls with JWTs had missed the check of *forward*.

**Not checked:** cuts between two gates of one region, a full table of subjects, wrong clocks with subjects, and how long an allowed call is held.
