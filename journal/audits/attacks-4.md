# A fourth reading: handshakes, and work that ends in no message

**The verdict.** This reading found two serious faults, and both are fixed. A stranger with no key could make gates `stale` through a keeper's port for nodes,
and so could the thief of a shared certificate. Nothing that a tenant's token sent cost another tenant a call. [A fifth reading](#a-fifth-reading) found more,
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

## A fifth reading

**The verdict.** It found serious faults in two places: the lanes that a gate dials, and the reverse proxy. All are fixed but one, which is that a tenant can still take a gate's memory through that proxy.
Nobody else has attacked these fixes. The reader had written none of the code, and used the same cluster. Each attack went to one gate for 12 s, and each figure is of one run.
The watching tenant called that gate's `http` port, and had no limit.

### Lanes that a gate dials

Every bound on a gate's connections was at the end that accepts them. But a thief can join 8 times at each keeper, at an address of its choice, and each gate of its region dials every listing twice.

| As | Attack | Before | After |
|---|---|---|---|
| One gate's key | Join 40 times, and send empty messages on each lane that is dialled | The slowest call took 1.0 s. | 68 ms |
| | The same, with messages of 4 MB | The gate reached 891 MiB. | 644 MiB |
| A shared certificate | Join 320 times, and send empty messages | 5 calls of 50 were `stale`, and one took 3.6 s. | None was refused. The median was 78 ms, and the slowest 0.42 s. |

**The decision.** A gate holds those whom it dials to the same allowances as those who dial it, and those handshakes take turns (`link.Dialer`).

### The reverse proxy

A gate's other ports are for its own proxies, but anybody may call this one. None of these attacks needed a key.

| Attack | Before | Fix | After |
|---|---|---|---|
| Pipelined requests on 1,000 connections | 22 calls of 66 were `stale`, and one took 5.5 s. | Each read takes a turn, under any TLS (`front/turns.go`). | None was refused, and the slowest took 21 ms. |
| 1,000 connections replay a hello that asks for P-521 | The slowest call took 0.89 s. | The same | 71 ms |
| 1,000 HTTP/2 connections with a window of zero, and 250 requests on each | The gate reached 4.0 GiB. The chart gives it 3. | The proxy speaks only HTTP/1.1. | 118 MiB |
| 6,000 connections each send 32 KB of tiny headers, and no body | 3.7 GiB | It keeps 1,024 connections on which no key has been allowed. | 870 MiB |

We could have kept HTTP/2 by counting unsent answers, as the admin port does. That would have left its buffers and its allowed streams to bound as well, and no document promised HTTP/2 here.

### What held

| Subject | What we did | Result |
|---|---|---|
| `pki.verifyLeaf` | Presented no certificate, another authority's, an expired one, a real one without its key, and a forged one with a real one behind it | Each was refused. |
| TLS key updates | Floods at three admin ports and at the proxy | Go closes a connection after 16 in a row. No call was refused. We did not mix them with data. |
| A gate's port for neighbours | Hellos on 1,000 connections; then one key's empty messages, and its messages of 60,000 frames | No call was refused. The slowest took 7 ms, 41 ms and 73 ms. |
| The paced stream | `faults/mixed-callers.yaml` | At most 0.1% of any group's calls took over 5 ms. The bar is 1%. |
| `known.Check`, and the orders between two gates | We only read the code. | The fields that it skips hold no message or enum. The orders change when units move, and not how they are counted. |

### What is left

- **A caller with a valid key can still take a gate's memory through the reverse proxy.** By reading, one allowed call keeps its connection, which can then hold 650 KiB of headers. `max_connections` is the only bound,
  and its default allows 10 GiB. `net/http` cannot limit the number of headers, and a cap for each tenant would cut off a large honest one.
- A thief can keep a gate's threads busy. Go then polls the network only every 10 ms, so most calls take about 20 ms. A pace on the lane between neighbours would cure that, but needs measuring with a hundred honest gates.
- Hellos at a gate's `http` port held calls for up to 1.1 s. None was refused, and only proxies should reach that port.
- We did not try the merges of 250 tenants on real gates, and sent no new rules and no new requests in a lesser role.
