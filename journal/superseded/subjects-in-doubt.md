# A subject's row holds only real charges

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**This stands.** What a gate fears of a bucket is worked out for each call, from the terms that held at the time. Charges made meanwhile go on a tab.

## The problem

A gate in doubt used to write its fear into the subject's row. The true count could never replace that ([HP1](../bugs/hp1-call-in-a-pause-empties-a-bucket.md)), and a shadow, which fears nothing, lost one of two counts ([TA6](../bugs/ta6-shadow-bucket-in-doubt.md)).
The fear came from one summary of a bucket's earlier rates, which each edit rewrote. Five bugs came of that, and the last was [TE2](../bugs/te2-two-raises-after-a-crash.md).

## Tabs

A subject owes its tab on top of the higher of its known debt and the fear. The tab gets no refill until the fear is paid, so the bucket refills once.

| Option | Why not |
|---|---|
| A table for each gate, summed, as for shadow windows | Each would refill. A tab is named for the end of the unknown time, so all gates since then share one. |
| Add the two debts as a parcel arrives | A parcel may come twice. Tabs merge by the maximum, and only the gate that counts settles one. |
| Rows that stay as they were at the end of a turn | It would be exact, where [a tab refills late](../bugs/tab-refills-late.md). We did not build it: a row that is missing must then say since when. |

`TestOnceEveryGateIsBackEachCountIsThatOfOneCounter` plays stops and pauses. In 1 of its first 60 histories a gate settled one tab twice, since a copy came back in the same microsecond.

## Eras

The log keeps three eras of each bucket that has `per`: when each began, what it gained, its lowest rate and its highest burst. A fourth makes it join the two that matter least.
An account holds no pointers, so the list cannot grow. A running total of the refill would not do: a doubt can end at any time, and a new gate has no reading for that time.

Eras alone failed at the seventh random edit of `TestNoEditMakesMoreOfAnOldCrash`. A join gave the time of the crash a later, higher burst and a lower rate.
So the log also keeps a time before which every debt has been refilled, and that never falls. Then 300 histories passed.

## A lowered burst

At first no more than the present burst was feared, so that a huge burst that was put by mistake could not make a later crash shut the limit for years.
That [forgave real debts](../bugs/crash-forgives-a-lowered-burst.md). An earlier burst is now feared until it could have refilled.
