# CA1: a shadow rule's samples showed other tenants' keys

**Fixed,** in every format.

**Found by** an outside test of callers and their tokens.

**How it showed.** A tenant put a shadow rule, and read other tenants' API keys in the `path` of its samples: 6 of 8 in 20 s on the batch stream, and 2 behind HAProxy, with the rest of those calls' headers.
Shadow rules on the path also missed 16 to 58% of their calls. It took a call that another gate charges: at a front, in a region with owners, or under a limit with `per`.

**Cause.** The stream, Envoy's and HAProxy's listeners decide a call where it lies in their read buffer. If it had to wait, each copied the message and read the *call* again from the copy.
The *verdict* still had views of the buffer, for its path, host and attributes. Most waits end by deciding again, which hid that. A receipt in time does not, and shadow rules then ran on whatever the listener had read since.

**Fix.** The gate copies a call's bytes itself, at the one place where a call begins to wait, and points both the call and the verdict at the copy (`policy.Verdict.Own`). The listeners' own copying is deleted, so a new listener cannot forget it.
Reading the facts again at the end of the wait would also have cured it, but would have left dangling views for the length of the wait.

**Where else the bytes go.** The decision log and spans copy from the call, which was never stale. A decision's id, from which `why` works, has ids and names from the policy and none of the call's bytes. The audit trail records no call.
So only samples were exposed. They are kept in gates' memory, and go to whoever may read the rule: for a rule of all tenants, every reader's token.

**Tests.** `TestACallThatWaitsIsRecordedAsItCame` sends a call through each listener of a front, and reads the samples and the log. Every test of `gate/front` now runs with read buffers zeroed as they are released (package `released`).
The gate's own proxy releases its buffer only after the call has been relayed. `TestAWaitingCallOwnsEveryByte` finds a call's fields by reflection, so it fails if a new one is not copied.

**Cost.** A waiting call is copied field by field, where it was copied whole and parsed twice. Over HTTP it was not copied before. Nothing is allocated once an answer has been reused.
