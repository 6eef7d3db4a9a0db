# Five regions on one machine

**Decision, which stands.** The lab joins its regions by TCP proxies that add delay and can be cut silently. That needs no root, and no hook in the product. Such proxies cannot lose packets, so [a separate tool](../../lab/README.md#losing-packets) was added for that.

**The problem.** Every promise is about distance and loss, so tests need 60 to 300 ms between processes
and cuts that say nothing. They must run for a user without root, and ten at a time.

| Option | Why not |
|---|---|
| `tc netem` and network namespaces | Needs root. It does give real packet loss, which is left to runs on separate machines. |
| A delay inside the product's links | A path that exists only for tests, and the test would trust what it tests. |
| **A TCP proxy for each region and distant keeper** | Chosen. Each node has its own address book, so the product knows nothing of it. |

Only the last was built.

**What a proxy has to get right.**

- Sleeping before each write caps a link at one buffer a delay: 64 KiB each 150 ms is 0.4 MB/s. Ours
  stamps each read and lets 32 MiB be in flight. On the longest link it carried 215 MB/s
  (`go test ./lab/wan -run xx -bench Bulk -benchtime 40000x`, on a busy shared machine).
- Closing connections is not a cut. It tells both ends at once, and hides every missing timeout. Here
  a close is one more segment, and waits at the cut with the rest.
- A connection costs a round trip before its first byte leaves, or reconnecting looks free.
- Cuts are kept as they were asked for. With a flag for each link, healing one of two cut regions would
  open the link between them.

**Where it differs from a network.** A connect to a proxy succeeds at once, so a dial's timeout is never
reached, only the handshake's. There is no slow start and no backing off after a long cut, so a heal is
kinder than a real one. Behind a one-way cut the other direction flows on, where TCP would stall for want of
acknowledgements.

**Ports.** A port from `listen(:0)` can go to an outgoing connection while its node is down. The lab picks
below the kernel's range and holds the UDP port of the same number as a lock, which needs no file
and dies with the lab.

**A surprise.** In the first full run two unrelated clusters went stale in the same second. The
virtual machine had been frozen for 28 s: the monotonic and boot clocks stood still, and the wall clock then
stepped. When several timing tests fail together, look at the machine first.

**What it measured first.** All 15 minorities, counted from the leader, cut and killed on both networks
(`go test ./e2e -run Minority -sweep -v`; 100 checks a second a watcher, on a busy shared machine). In those 60
trials no surviving gate gave any answer but an allow.

| | normal | harsh |
|---|---|---|
| From the fault to an acknowledged change, the leader lost | 1.2 to 1.4 s | 1.7 to 2.2 s |
| The same, the leader spared | 0.15 to 0.33 s | 0.3 to 0.6 s |
| From the heal or restart until every gate decides | 0.3 to 0.85 s | 0.6 to 1.3 s |

## Faults to rehearse

This adds to [the manual](../../docs/runbook.md).

| To rehearse | Cause | Mend |
|---|---|---|
| A stale region, or a revocation during a cut | `cut eu-west` | `heal eu-west` |
| A dead region, or its quota (put a daily limit first) | `kill ap-south` | `start ap-south` |
| Retiring a region | `retire ap-east`, perhaps after `kill ap-east` | [Add it again](../../docs/runbook.md#adding-a-region) |
| A lost disk | `wipe us-west/keeper-0` | `start us-west/keeper-0` |
| A power cut | `kill all` | `start` three regions, and vouch |
| A restore | `stop all` after a backup, and move `.tollgate/lab/*/keeper-0/data` aside | Restore with one of their `config.yaml`, `start all`, and replay |
| A wrong clock | `skew eu-west 30s` | `skew eu-west 0s` |
| Log time is held, or if you confirm it, ahead | `skew all 720h` | `skew all 0s` |
| Log time has leapt | `kill all`, `skew all 168h` | `start all` |

For a standby, start with `tollgate-lab up --keepers 2`. For the clocks, start with `tollgate-lab up --clocks`.
