# Envoy's whole calls are answered together

**This stands.** A call whose two frames are next to each other in the buffer skips the general path of `front/rpc`. The calls of one read are decided as a batch.
At 30 calls a read or more that meets the goal of 0.6 of c367350c's CPU. **At 6 calls a read it does not.**

**The problem.** Each call was given a `Call`, a place in a map and several locks. Its headers were decoded again though they never change, its message was walked once for each field, and it was decided alone.

## Figures

No Envoy was run. The generator sends what the shipped config should, by our reading: raw headers, both peers, a timeout, and a `:path` that is never indexed. Arrivals are random, over 100,000 keys of 1,000 tenants with a rule and a limit.
Each answer was checked for its tenant. These are µs of the gate's CPU a call, less its idle use, in alternate runs of 2 s on an overloaded host.

| Calls a second, and connections | Calls a read | c367350c | Now | Ratio |
|---|---|---|---|---|
| 6,000 on one | 6 | 32.8, 34.9, 31.8 | 24.0, 25.3, 25.4 | 0.75 |
| 24,000 on four | 6 | 24.2, 24.6 | 18.4, 16.2 | 0.71 |
| 60,000 on two | 30 | 11.8, 11.9 | 6.5, 6.7 | 0.56 |
| 200,000 on one | 200 | 8.5, and it managed 120,000 | 3.9 | 0.46 |

The changes were made together, and were not timed apart. Before the decision itself became cheaper, and with the mistake below, the first, second and last ratios were 0.88, 0.80 and 0.50.

**What is left at 6 calls a read** is mostly the price of waking once a millisecond. Sleeping and the scheduler take 31%, sending 14% and receiving 12%. Deciding takes 15%, writing the answer 7% and reading the call 4%.
With a codec that cost nothing, the ratio would be 0.67. Only a longer pause would do better, and [we do not spend that time](pacing.md).

**A mistake.** Asking the kernel [how long bytes had waited](shedding.md) took a fifth of the gate at first, since an ordinary system call wakes Go's monitor thread. It is now a raw call, and a reader that is keeping up does not make it.

## What the gate takes from Envoy

This adds to [the manual](../../docs/checks.md).

The gate takes the method, host and path from Envoy's attributes, and the address from Envoy's peer, or from `X-Forwarded-For` if that peer is in `trusted_proxies`. A refusal keeps its status, headers and body.
Set `encode_raw_headers`, so that the gate can refuse a repeated header. An allow removes the other spellings of `key_header` that the gate was shown. Envoy's calls have 1,000 places of their own to wait in.
This is tested with go-control-plane's client, and not with Envoy itself.
