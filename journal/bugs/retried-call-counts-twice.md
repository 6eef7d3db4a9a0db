# A call that is retried at another gate is billed twice

**Open. No fix is possible** while a check has no id and a gate decides alone.

**Found by** a review of the known issues.

A gate counts a call and answers, the answer is lost, and the proxy asks another gate. The gates see just what they would if the client had made two equal calls and had both answers.
One history must be billed one call and the other two, so no count made at the gates is right for both. To count only acknowledged answers turns a lost acknowledgement into a short bill.
An id on each check would tell the two apart, but every proxy would have to send it, and keepers would have to compare every call's id over all regions. So [usage](../../docs/usage.md) counts decisions.

**Test.** `TestACallThatIsRetriedAtAnotherGateCountsOnce` is expected to fail.
