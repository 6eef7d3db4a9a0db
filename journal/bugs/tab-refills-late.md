# Calls made while a gate is paused are refilled late

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.** It is what is left of [HP1](hp1-call-in-a-pause-empties-a-bucket.md).

**Found by** reading that fix.

**How it shows.** A subject calls at half of its rate while its counting gate is paused for 20 s. Just afterwards its bucket lacks those calls, though one counter would have refilled them. It lacks no more than the calls that it made in the pause, or the refill of that time.

**The cause.** [A tab](../superseded/subjects-in-doubt.md) gets no refill while any may be owed to earlier debts. Those arrive already lowered to the present, and stop at zero, so they do not say how much of the refill they took.

**The suggested fix, untried.** Have a gate leave its rows as they were at the end of its turn, and keep a second figure for each subject on a tab.

**The test.** `TestCallsDuringAPauseAreRefilledInIt`, in `internal/subject`, is expected to fail. Its control passes.
