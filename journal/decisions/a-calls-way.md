# A call's way is one loop, and held calls wait in a line

**It stands.** A call is decided, charged and kept waiting by package [`check`](../../internal/gate/check/doc.go), whose comment has the picture.
It waits in one of five states. A call that is held for units is woken when they come.

## The problem

A waiting call had eleven states, and thirteen places decided it again. All of that hung on the gate's one type, beside the feed, the keepers and sessions.
The first version on banks had each held call look for units every 20 ms. So 7,000 held calls of one tenant would be decided 350,000 times a second, and still learn of units late:
the purse refuses by itself for up to 250 ms after the bank has, and nothing ended that early.

## The package

A check needs only a view of the policy, the waiters for versions, the bank's node and a clock. So the package takes those four as pointers, and no call goes through an interface.
The gate embeds the checker, and names its types again, so fronts import one package.

`BenchmarkPlans/bucket+month/warm` gave these times for a call, in ns. The machine was overloaded, and runs in turn differed by more than any change could.
So both programs ran at once on the same two cores, three times, with 60 short runs each. The second program also had a quarter of an hour of other changes to the bank.

| | Fastest | Median |
|---|---|---|
| Before | 544, 528, 491 | 803, 800, 596 |
| After | 525, 532, 484 | 813, 783, 577 |

## Held calls

| Option | Result |
|---|---|
| Each call polls | Its cost grows with the calls that are held. |
| A line for each account, whose first call asks when the purse's dry spell ends | 1,000 held calls hop as often as one. In the test, units that reached the bank after 300 ms were used after 523. |
| **That, and each beat the bank tells gates whose held calls it can now pay for** | They are used within 26 ms. The bank remembers at most 1,024 such refusals. |
| The bank keeps the hops until units come | Not built. Only the gate can decide a call again, so the hop would have to come back unpaid anyway. |

The line still asks when a dry spell ends. That keeps the bank asking other regions, and covers a refusal that the bank has forgotten.
The cheapest call is first, since a dear one at the head would keep the rest from units that are enough for them.

## Shadows

A call with an enforced limit and a shadow got 503 when its hop failed, even if only the shadow had needed the bank. Such a call is now charged again, to the purse alone and without its shadows.
That can pay for one call twice. To take the first charge as paid would be exact, but not safe: the bank may have put what the hop brought into its pool, and sold it.

## Wrong guesses

- **We expected waking from the gate's side alone to be enough.** A dry purse is sent nothing, so there was nothing to wake on.
- **We took the edge of a window to be covered.** The ported tests showed that a call just before an edge was refused, and that every call of a flood was held there.

## Not done

A gate's small files are still separate. With quota's three gone, a store would be more code than they are.
