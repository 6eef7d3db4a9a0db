# What a gate has when it starts, and what it leaves when it stops

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision.** A gate that starts answers `stale` until it can borrow from its neighbours or, if it has none, until it is dealt units. It has a thousandth of the reserve of each window that was
already open. A gate that stops waits until it is dealt no more, and then gives what it has to its neighbours, or leaves it in the log.
This stands, but for the `stale`: a gate now decides what it can [after 1.25 s](../bugs/q13-returning-region.md), and only fails `/readyz` for longer.

## Starting

A window is dealt by the roster at its start. So a gate that joins at noon has nothing of a daily limit, and for the first 2.5 s it has
nothing of any limit, because a new roster must be announced and sealed. Three tests showed what that cost.

**A region that had been killed refused the first call of a tenant with a million a minute.** Its gate had to draw, which takes 300 ms.
We considered having a new gate draw for every account, but that is 120,000 records for each start. Instead the reserve is dealt round a
thousand seats, and the nth gate to join has the nth seat (`ledger/reserve.go`). Gates are numbered in the log, so that needs no message and
no seal. A gate that crashes again and again loses 0.1% each time, and at most a fifth of the reserve in all. A limit too small for a
reserve gives a newcomer nothing, and its first call there waits for a neighbour, or gets `share_empty`.

**Behind nginx and Caddy, a restart failed about 20 calls for each client.** The gate had a lease 300 ms before it was in the roster, and
answered 429, which no proxy retries. We tried three things in turn, on `scenarios/quota/gate-faults.yaml` and `dead-region.yaml`:

| The new gate | Calls refused after two starts | The worst second as a region returns (bar 98%) |
|---|---|---|
| Decides at once, and says 503 where it has no units | 737 and 558 | 88.8% |
| Holds back its lease until it is in the roster, and borrows | 959 and 0 | |
| Holds it back until it is dealt units | 0 and 0 | 99.9% |

The machine was very busy during the first two. In the second, the gate's first requests probably reached a neighbour that had not yet
heard of it, and it then left that neighbour alone for half a second. We were tempted to make the lab's clients treat the 503 like `stale`,
as real proxies do. But the test was right that a start should cost nothing, and the third way is also the simplest: a gate is ready or it is not.

**That choice failed an older bar, and we changed it.** `stale_up` excuses a restarted gate for 2 s at most, and a gate answered `stale` for about 2.9 s.
So `faults/members.yaml` counted 41 such answers where it wants none, and `rolling-restart.yaml` 684. The cure was the table's second row without its race.
Each neighbour now greets a new gate on their link once its own roster lists that gate, and the new gate is ready when all have. `members.yaml` then counted none, on both networks.

**Sixteen units of 700 vanished whenever gates had just started.** A relay sent frames straight to any gate that was connected to it, even
in another region. A new gate dials every keeper, and hangs up on the distant ones a second later, with those frames on their way. Relays
now go by a keeper of the receiver's region.

## When a whole region returns

**Decision, which stands.** The other regions leave a returning region's units alone until it has been dealt them for 0.4 s, and nobody proposes weights for 2 s (`holder/arrival.go`).

`quota/dead-region.yaml` wants 98% in the worst second as a region returns. It got 95.6% in one run and 99.9% in another, so we played its tenant in virtual time (`quota/return_test.go`).
Two runs in five missed the bar there. Traces showed four causes.

1. The region is in the roster for 2 s before it takes a call. Its neighbour still had its calls, saw a region with units and no demand, and fetched 84 of its 108 just before the calls moved back.
2. Weights that were proposed in those seconds gave it next to nothing.
3. A region with 480 calls a second took a chance gap of 12 ms to mean that the tenant had moved, and gave nine tenths of its units to whoever asked next. That needed no fault at all.
   Now the silence must last 25 ms, and the asker's calls must have doubled. The second rule also lifts 100 a second, skewed at 80%, from 98.8% to 99.0%.
4. Both regions went by their middle count of calls, which lags. After 0.4 s the returning region put its 240 calls a second at 110. Now a fast count of 20 calls or more is believed, once the middle one shows the same change.

| Of 500 runs, those under 98% | While the region is away | As it returns |
|---|---|---|
| Before | 15 | 206 |
| With every cure but the first | 0 | 134 |
| But the second | 0 | 26 |
| But the third | 12 | 2 |
| But the fourth | 0 | 14 |
| With all four | 0 | 1 |

Of 1,000 runs with all four, two missed while the region was away and four as it returned. The worst of those four got 97.2%.
On a running cluster, five runs of the scenario at fb0478f all passed, with 98.7 to 100% as the region returned.

**Wrong guesses.** We thought that the returning region was dealt too little. Keeping its old weight, up to an even part, changed nothing: 10 misses in 400 against 12.
Believing the fast count however few calls it held cured the return too, but cost `plans` up to 8% more messages between regions. Asking for a silence of half the measured round trip cost a tenant that moves half a point.

**Not cured then, and [cured since](../bugs/q13-returning-region.md): the region takes 3 s to decide again.** `scale/plans-failover.yaml` wants `stale_up = 0`, and the verifier excuses a gate for 2 s after its start. At a fiftieth of full size it counts 186.

| Option | Against it |
|---|---|
| Deal the region in sooner | Other gates may already have opened the windows of the next 2 s. That lead is what keeps limits working with no leader. |
| Decide at once, and say `quota_unavailable` | It was the first row of the table above: 88.8% in the worst second. |
| Open no port until the gate is ready | The count would be 0, but no call would be answered sooner, and an operator would lose `/readyz` while the gate starts. |

The first two could not help at full size anyway, where [reading the copy of the policy](../decisions/gate-copy.md#the-figures) alone takes over 3 s. The same scenario allows `recovery <= 20s`, so its two bars disagree on how long a start may take.

## Stopping

The plan had a successor inherit its predecessor's untouched windows by derivation, so that only touched accounts need be sent. That makes a
chain of successors part of every opening. We chose to be eager: the gate opens every long window and sends the lot, about a dozen bytes an
account. That is under 2 MB at full size, once, inside the region.

A gate leaves the roster 2 s before its `drain_delay` ends, so that it is dealt units until its last call and no longer. Windows of a second are not handed over. The gate stays for 3 s, lending its units in the usual way, until the last one that it was dealt has ended.

A region's last gate has nobody to give to, and neither has the one gate of `tollgate dev`. Its messages go into the log as a deposit, which the
ledger gives to the next gate of that region, or after a minute to any gate. The ledger does not read them.

## When one gate starts as another stops

In `rolling-restart.yaml` a region's second gate is told to stop just as the first comes back. The new gate then found no neighbour in the roster, and waited 3 s to be dealt
units, which left 425 `stale` answers. The gate that is leaving still has the region's units for those seconds, so the new one now borrows from any linked gate of its region that is being dealt.
It then decided 0.4 to 0.9 s after its start. We also thought of making the stop shorter, by handing over the next windows of a second too. That is 360,000 messages at once at full size, so we did not.
