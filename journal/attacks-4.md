# A fourth reading: handshakes, and work that ends in no message

**The verdict.** This reading found two serious faults, and both are fixed. A stranger with no key could make gates `stale` through a keeper's port for nodes,
and so could the thief of a shared certificate. Nothing that a tenant's token sent cost another tenant a call. Nobody else has attacked these fixes,
so there is still no reading that found nothing serious. [The third](attacks-3.md) has the earlier ones.

The reader had written none of the code. The cluster had five regions of one gate, with two threads for each node. It shared six busy cores with the attacker, so times are rough,
and each figure is of one run. During each attack, another tenant called every gate 100 times a second, and an operator made a change every 300 ms. A change took 0.25 s with no attack.

## A stranger's handshakes

The chart lets anybody reach a keeper's port for nodes, since that port takes only the cluster's certificates. But a keeper must work to learn that a certificate is not one of those.
Each attack went to three keepers for 12 s.

| Attack | Before | After |
|---|---|---|
| 64 connections to each send a certificate, and 100 more with P-521 keys that might have signed it. TLS tries them all, which takes 0.1 s. | 768 handshakes in all made 1,298 of 7,635 calls `stale`. Two changes failed. | No call was refused, and the slowest change took 0.26 s. With 1,000 connections it took 0.27 s. |
| 1,000 connections to each replay one hello | No call was refused. The slowest change took 0.85 s, and 2.0 s if the hello asked for P-521. | 0.30 s. P-521 is refused. |

**The decision.** A node checks only its peer's own certificate against the authorities (`pki.verifyLeaf`). No working cluster needs more, since a node already checks its own in that way when it starts.
A handshake may have 32 KiB. A port's handshakes take turns on half of the threads, and hold no turn while they wait for the peer (`handshake.Turns`).

The admin port asks for no certificate, and bursts of 1,000 hellos there cost no call even before. It takes turns too, but has its own, so that a flood there cannot hold up a link.

## Work that ends in no message

A shared certificate's readers took turns at decoding. But the feed discards all that a gate sends after its request, and TLS opens records before any message is whole.

| As | Attack | Before | After |
|---|---|---|---|
| A shared certificate | Empty messages on 250 connections to the feed, at each of three keepers | 249 of 6,609 calls were `stale`. Two changes failed. | No call was refused, and the slowest change took 0.59 s. |
| | Records of one byte, on 400 connections to one keeper | The slowest change took 4.7 s. | 0.34 s |
| One gate's key | Empty messages on 8 connections to the feed, at all five keepers | 0.99 s | 0.48 s |

| Option | |
|---|---|
| Close the feed at a second message, and a link whose records are too small | It mends only the two ways that we found. TLS has others, such as updates of its keys. |
| Hold a turn for all of a read | TLS may write during a read. A thief that took no bytes could then keep every turn, and stop its region's gates. |
| **The socket under TLS gives way, after 16 KiB and 1 ms** | Chosen (`link/pace.go`). It sees every byte, and holds no turn while it waits for a peer. |

## What held

| As | Attack | Result |
|---|---|---|
| One tenant, and then twenty at once | Put one rule 1,000 times in each edit, for 9 s. Then delete it again and again, delete new names to empty the store's memory of absent rows, undo, and list. Each sent to all five keepers from the first moment. | No call was refused. The slowest revocations took 0.32 s and 0.44 s. |
| A thief | Flood five keepers with draws, weights and scatters for 2,000 accounts, while an operator edits a limit, so that the feed waits for quota's queue. The watching tenant had no limit. | No call was refused, and a revocation took 0.36 s. |
| | Empty messages on 400 connections to a keeper's lanes for quota and marks | No call was refused, and a change took 0.45 s. |
| | The order of horizons and updates in `gate/ledgerqueue.go`, and the bounds on names in usage | We only read the code, and saw no way to a wrong answer. |

## What is left

- A keeper keeps 1,024 connections that have not authenticated, and then closes the oldest. By reading, a stranger who opens that many in one round trip can keep a distant node from dialling again. Links that are up stay up.
- A gate's `public_tls` ports take no turns, and a node that dials a keeper still lets TLS search the keeper's chain.
- Quota's queue is bounded by its steps and not by their bytes. We found no way to make it long.
- We did not try a flood of TLS key updates, floods at a gate's port for neighbours, or the merges of 250 tenants on real gates.

## Tests that had been changed

| Commit | Verdict |
|---|---|
| 6ef418f | As strict. Each test wants the same words. `status` must now fail if, and only if, it says that there is no leader. |
| e91b194 | As strict. The keeper still stops between reading a report and counting it, and the totals are the same. It now stops while it holds its lock, so the repeat always comes second. |
| e81a5b8 | As strict. The two old tests call the new functions and assert what they did before. Two tests are new. |
