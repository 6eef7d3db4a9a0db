# T23: the repeat of a saved undo got 404 once the undone record was gone

**Fixed,** for as long as the trail has the undo's own record.

**Found by** a tester of the log and the policy, by reading. We have shown it only in a test.

**How it showed.** A full audit trail drops its oldest record for each new one, so an undo can push out the edit that it reverses. The same request, sent again with its id, then got `not_found`, which says that nothing changed (D5).

**The cause.** A keeper worked out the reverse before it looked for a receipt, and could not without the record.

**The fix.** If the record is gone, the keeper looks for the receipt, checks that it is of an undo of that version, and answers with the first version. The answer has no `changes`, and its `undone` has only a version.
`TestTheRepeatOfAnUndoIsAnsweredOnceTheUndoneRecordIsGone` failed before.

**The cost.** None.
