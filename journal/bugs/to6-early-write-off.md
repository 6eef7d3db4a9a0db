# TO6: a write-off just after a gate's loss succeeded and did nothing

**Found by.** An outside test of the operator's tools.

**How it showed.** Today was written off 20 s after a gate fell silent. The command exited with 0, and bills were refused a minute later.

**Cause.** It looked only at what bills wait for now, which leaves out an open period's last minute.

**Fix.** It also fails with the name of any gate whose last claim is over 15 s old, and that no keeper has heard for 5 s.

**Test.** `TestAWriteOffFailsForAGateThatBillsAreAboutToWaitFor`.

**On the way.** The log's rows alone cannot tell such a gate from a busy one, whose row may be 45 s behind.

**Cost.** A write-off first asks the other keepers which gates they hear.
