# RC4: a shadow limit did not count some calls that it allowed

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed.** An enforcement waits for debts only from format 10. HP13 is the same bug.

**Found by** an outside check of clients' records against the promises, and by an outside test of the hop.

**How it showed.** A front allowed 150 calls on a shadow of 200 a day while its region's gates restarted. Once enforced, the limit allowed 200 more.
A subject made 100 calls on a shadow of 100 a day while the gate that counts it was paused for 0.2 s, and then got 100 more.

**Cause.** A shadow never refuses, and four places took that to mean that it need not count: a front with no gate to ask, a charge with no receipt, a gate that cannot open the window, and a gate whose turn it is not to count the subject.

**Fix.** Each now leaves a debt, in one bounded table (`gate/arrears.go`). The gate charges its debts again, every 50 ms while nobody takes them, until their window is over.
A gate that pays for another's call and cannot count its shadow owes that itself.

At first an enforcement did not wait for those debts, and a window ended at 2,776 of 1,500. They also died with their process. So **a front may owe only under a notice in the log,** which names the accounts, up to 64, and says until when it may go on
(`gate/notice.go`, `ledger/arrears.go`). A notice for more stands for all. Such a shadow that is enforced meanwhile allows nothing until the notice is paid, and gates then give their counts afresh.
A process that dies, or has had more than 262,144 different debts, never calls it paid. Those windows then stay closed, as after a gate's death.

| Other option | Why not |
|---|---|
| Give 503 to any call that cannot be counted at once | Not built. A shadow would then refuse calls in every restart of a region's gates. |
| List every front in the log, as gates are | Not built. Any front's death would close the windows, though it nearly always owes nothing. |
| Name no accounts | Built first. One front that ended in arrears then closed every tenant's shadows. |
| Send the notice, and have no call wait for it | Not built for fronts. One that is cut off from every node has 2 s of lease in which to allow calls unnoted. |

**Tests.** `TestAShadowCountsEveryCallThatItAllows`, `gate/notice_test.go`, `ledger/arrears_test.go`, and `TestAnEnforcedShadowWaitsForArrearsAndThenAllowsTheRest` for both lengths of window.
On real processes a front owed 1,300 of 1,500 at the enforcement. A day, a short window and a subject's day each ended at 1,500, and allowed nothing more if the front was killed.

**Cost.** A front's first such call waited 0.26 s. If it reaches no gate, and either no leader or is stopping, a shadow's calls get 503. A gate that stops with debts waits up to 2 s.
The holder of a front's key can keep newly enforced shadows closed. A charge that was counted but whose receipt was lost is counted twice, which errs towards the bound.

**Subjects.** At first a gate of the roster sent a notice, but had no call wait for it. Its death is in the roster, but that covers only tenants' limits.
So a subject's count was missed if the gate died, or the shadow was enforced, in the 0.3 s before the log had the notice.
Now such a call is not charged until either its count is taken or the notice is there (`placeUncounted`). A hand-over ends sooner than that, so it costs milliseconds.
A call that is already paid for waits too, and gets 503 if an enforcement comes before the notice. `TestAGateOwesNoSubjectsCountUnknownToTheLog` has each case.

The cost is that when a counting gate dies or stalls, the first calls on its shadows wait for the log. They get 503 if it has no leader, or they have no room to wait.
The other choice was to close a newly enforced shadow after any gate of its region had died. We did not build it, since it would refuse every subject until the window ended.

**What is left.** The count with a lost receipt has `TestAShadowCountsACallOnceThoughItsReceiptIsLost`, which is expected to fail. A fix would have each gate remember the charges that it has counted. We have not tried that.
