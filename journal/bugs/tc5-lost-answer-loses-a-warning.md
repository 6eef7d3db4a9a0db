# TC5: an import that lost an answer also lost its warning

**Found by** an outside test of the clients, which broke the connection just after a batch was saved. The import went on, and a rotated key worked again with no warning.

**Cause.** The count of changed keys is only in a batch's answer. A batch that is sent again is compared with its own result.

**Fix.** The command counts the keys whose first answer never came, and those that an earlier run saved, and warns that it cannot tell for them.
Keeping the count in the import's receipt would be exact, but only once an upgrade is finished. We did not build that.

**Test.** `TestKeysWhoseAnswerWasLostAreCountedOnce`.

**Cost.** An import that is interrupted gets the warning even if all of its keys are new.
