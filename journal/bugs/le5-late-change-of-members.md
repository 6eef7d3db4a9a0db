# LE5's rest: a late try undoes a change of members

**Fixed from format 10.** [The first fixes](le5-late-try.md) covered tokens and regions' weights.

**Found by** an outside test that followed other tests' leads.

**How it showed.** With three real keepers, a slow link held one try of `member add`. The operator added that keeper through another, and removed it. The first try then arrived, and the keeper was a member again.

**Cause.** The log carried out a change of members whenever it came. Such a change makes no version, so a request had nothing by which to say how old it was.

**Fix.** A keeper writes each change in the audit trail before it proposes it, and that record has a version. The log keeps it with the member, also once that is removed. A change is refused if its keeper, or the voter that it would replace, has had one with a later version than its `ifUnchangedSince`.
The command sends the version that it has just read. Without one, the change's own record stands in, so one that is held up between its keeper and the leader undoes nothing either. The same run now ends in `rejected`, and the keeper stays out.

**Not chosen.** One version for all members would refuse two operators who work on different keepers. A search of the audit trail would work in every format, but would miss a change that is held up after it.

**What is left.** Older keepers would carry out a change that newer ones refuse, so the condition is ignored until `upgrade finish`. A request with no condition that arrives late is the same as a new one.
The log remembers only the last 32 keepers that were removed. A retirement's taking of a vote has no condition, and nor has `time confirm`.

**Cost.** Of two changes of one keeper at once, one can be rejected, and must be run again.

**Tests.** `TestALateTryOfAddingAKeeperUndoesNoLaterRemoval`, in internal/keeper, now sends the condition as the command does. Its case with none is expected to fail. `TestALateChangeOfMembersUndoesNoLaterOne`, in internal/replog/replica, has the other pairs.
