# Proving that a region is current

**Decision, which stands.** A keeper proves that it is current without the leader. Keepers report their commit indexes to each other every 50 ms, and a keeper is current as of the latest round that a majority
answered with indexes that it has applied. So gates keep their leases through an election.

**Problem.** A gate may decide only while it knows that it holds every change acknowledged more than
2 s ago. The usual proof, Raft's ReadIndex, goes through the leader. Before the first commit, a model
showed one lost leader outlasting the 1.9 s lease, so that all five regions refuse at once.

## Both, on the real cluster

`tollgate-lab run lab/scenarios/faults/leader-lost.yaml --wan W`: the leader's region is killed or cut
off eight times in 84 s, under 1,000 calls a second. One run each, on a busy shared machine.
ReadIndex is commit 52daec2, with the same elections.

| Proof | Network | `stale` in untouched regions | Longest pause in changes | Between regions |
|---|---|---|---|---|
| ReadIndex | normal | 0 | 1.10 s | 261 KiB/s |
| ReadIndex | harsh | **2,124** (4 to 5% of their calls were late) | 1.67 s | 255 KiB/s |
| Rounds | normal | 0 | 1.17 s | 156 KiB/s |
| Rounds | harsh | **0** | 1.75 s | 157 KiB/s |

ReadIndex is enough on `normal`, given elections that are won first time. On `harsh` an election and
a proof together do not fit in a lease. We expected rounds to cost more traffic, since all talk to
all, but each ReadIndex makes the leader send a further heartbeat to everyone.

## What changed from our first plan

Our first plan had a keeper ask every voter, take the highest commit index of the first majority, wait
to apply it, and repeat the round if the voters changed meanwhile. We turned it round.

- **No requests.** Each keeper reports to each other one every 50 ms, and echoes the last report it
  had. An echo of our time T is an answer to a round begun at T. The same reports confirm
  acknowledgements, rank candidates, compare clocks and drive the restart rule. Their number does
  not depend on how many gates ask.
- **Count the answers that are covered.** A keeper is current as of the latest round that a majority
  answered with indexes it has already applied. With "the highest of the first majority", a leader
  that names an index and dies leaves a round that cannot finish. Here it is just not counted.
- **A change of voters needs no special case in the proof.** Answers are counted under the
  configuration at the applied index. If a change lies ahead, some answer names it and is not
  covered. This holds as long as the leader leaves a joint configuration only when the old majority
  has its start committed on disk.
- **Fetched entries go into Raft,** as an append from nobody. We first thought of applying them
  beside Raft, but then the state runs ahead of the log, and every restart, snapshot and change of
  voters has to know.

## Checked

`lab/model/proof.pml` holds for three voters and a standby, with a lost disk and a replaced voter.
spin finds a counterexample without the second phase of the acknowledgement, without the restart
rule, and without the handover. Five voters were not checked exhaustively; the simulation has five.
There, acknowledging at commit fails 628 of 4,000 runs, and counting a waiting keeper's answers 76.

## A pause that no clock shows

We assumed that `CLOCK_BOOTTIME` runs through any pause. Then a hypervisor froze our machine for
28 s, and it did not: the only trace was the wall clock stepping forward. A lease would have
outlived the freeze. Now a forward step counts against leases. An honest step of over a second costs
that gate one round trip of `stale`. Only gates count it: at first keepers did too, which was
[a bug](../measurements/separate-machines.md).
