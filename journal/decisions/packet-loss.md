# Lost packets, and gates that went stale

**Decision.** A keeper fetches entries from other peers whenever the leader's do not keep up, and asks a second peer when the first is slow.
A gate goes on reading a feed for 10 s after it has left that keeper. Links ask the kernel for BBR. All three stand.

## The problem

On separate machines, 10% packet loss made some gates answer `stale` for a second or two, in [every run](../measurements/separate-machines.md). We had put that down to chance:
all of a gate's lanes stalling at once. But when only one pair of regions loses packets, a majority that loses none is always at hand, so no lease should ever lapse.

The lab's proxies cannot lose a packet. So `lab/lossy` gives each region a network namespace with a TUN device, and delays and drops IP packets of 1,500 bytes between them.
Its scenario puts the full-size load on the log, which is 5,500 sessions and 50 changes a second, and sends 2,000 calls a second for 90 s. It reproduced the fault at once.

## The causes

**A trickle counted as progress.** A follower fetched from other peers only if the leader had not raised its commit index for 150 ms. Across a lossy link the leader raised it all
the time, but more slowly than the log grew. The follower fell seconds behind with three healthy peers at hand, and could prove nothing. Now the leader counts only when it
brings the follower up to what peers had reported.

**A fetch could go down the same bad lane.** The leader's report of a new commit often comes first. The follower then asked the leader, which ignored it because the entries
were on their way, and the follower waited 700 ms before it asked anybody else. Now nobody waits for the leader's answer, and another peer's gets one round trip. That holds only while
answers are small, since copies of large ones [once fed on themselves](links.md).

**Changing keeper threw away the best feed.** A gate whose own keeper was late chose a distant one, and closed the first feed. The new feed had to begin, with a cold window,
and perhaps across the lossy link. The old keeper had usually recovered by then, but its lane had to be dialled again, and it was shunned for 3 s. Now both feeds run, and each
entry is taken from the one that brings it first. That is safe because each feed goes on without a gap from an index that the gate had reached.

## The figures

Each row is one run on `harsh`, with 10% lost each way. Six or seven clusters ran at once on 12 cores. The machines' default congestion control was Reno, except where
BBR is named. This kernel does not allow Cubic, the usual default, which like Reno takes every loss for congestion.

| Loss between | Code | `stale` of 180,000 | Least lease left | Changes of keeper at the worst gate |
|---|---|---|---|---|
| The leader and its nearest | Before | 789 | none, for 13% of the time | 87 |
| | With the fetches (291fb05) | 0 | 0.21 s | 15 |
| | All three (4f813b9) | 0 | 0.90 s | 6 |
| | 85b82f1, beside that run | 646 | none, for 13% of the time | 77 |
| The leader and its farthest | Before | 0 | 0.58 s | over 35 |
| | With the fetches | 0 | 0.48 s | 10 |
| | And BBR (5f74d53) | 0 | 0.69 s | 4 |
| | All three | 0 | 1.03 s | 3 |
| All regions | Before, with BBR as the default | 1,426 | none, for 19% of the time | |
| | With the fetches and BBR | 4,490 | none, for 45% of the time | 120 |
| | And feeds that linger (1cf54af) | 0 | 0.06 s | 67 |
| | The same again | 0 | 0.22 s | 72 |
| All regions, 200 sessions a second | With the fetches and BBR | 18 | none, for 0.3% of the time | 44 |
| | And feeds that linger | 0 | 0.66 s | 56 |

On `normal`, with all three, no answer was `stale` either: the least lease left was 1.28 s with one lossy pair, and 0.33 s with loss everywhere.
The rows "before" for the farthest pair and for all regions, and the one with 18, were run on cores shared with other work.

## What we guessed wrong, and what is left

- We expected TCP's timers to be the cause, and socket options the cure. With loss everywhere, the options and the fetches together gained nothing. The gate's own change of keeper was doing the harm.
- With loss in **all** regions and the log at full load, there is little margin, and the log cannot carry that load: changes take 5 to 8 s, and up to a quarter of the sessions are not made.
- Across the lossy pair, that region's own changes and sessions still take 1.1 to 1.6 s at p99, since its proposals go straight to the leader. They could go by way of another peer.
- The simulation, playing differently after the change to fetching, found [a bug in sealing](../bugs/early.md).
