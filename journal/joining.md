# Joining a busy cluster

## A snapshot that is out of date on arrival

**The problem.** An import writes 6 MB a second, and the log keeps 128 MiB: about 20 s. A keeper's snapshot takes 34 to 41 s at full size. So
the entries that follow it were gone when it arrived, and the keeper pulled another, for as long as the import lasted. A gate and the tail were the same.
25,000 sessions a second write 1 MB, which left two minutes. Both were reproduced in small, by holding a snapshot up while more than that was saved
(`TestOneSnapshotWillDo…`, in `replog` and in `keeper`).

**What was done.** Those who join are waited for, up to a bound.

- A keeper says in its reports that it is joining, and every keeper then keeps up to 256 MiB more of the log that it lacks. It must be
  every keeper, since the joiner fetches from whichever is nearest at the moment. While they do, imports and large edits [book](booking.md) four times their usual time.
- A gate holds its keeper's tail from the start of its snapshot until it has caught up, to three times the usual size.

By arithmetic, under a full-speed import and 25,000 sessions a second together, a keeper now has about 110 s and a gate 55 s, where each had 18.
Under the sessions alone a keeper has five minutes, and a gate the three that a keeper gives it. Past that they start again, as before.

**What failed.** At first the log was kept for any member in touch that lagged. `TestASlowStateDoesNotFillTheMemory` objected, and rightly: one slow region would
then have cost every other keeper 256 MiB, and slowed every import.

Keeping more log always would cost that memory always. Having the joiner spool the log to its disk beside the snapshot needs no bound, but it
is a second way into Raft's log, and was not built.
