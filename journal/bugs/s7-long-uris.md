# S7: a stranger's long URIs made the Go middleware refuse honest calls

Fixed. A call now waits for room on the stream.

**Found by** the outside readers of bea300c.

**How it showed.** With URIs of 60 KB on 256 connections, about 30% of honest calls were refused.

**Cause.** Once 896 KiB were waiting to be sent to a gate, the client failed every call at once, whoever had filled the queue.

**Fix.** Calls wait for room in the order in which they came, for as long as a gate may take to answer. That also covers a long session, host or key.
A URI of over 8 KiB, which no gate takes, gets `bad_request` without being sent.

**Test.** `TestACallWaitsForRoomBehindAStrangersLargeOnes`.

**Cost.** Each call takes one more lock. Behind a full queue, a call turns to the next gate after 1.5 s by default, where it did so at once.

**A second reader** read the fix for room that is never given back, and for a URI that a gate would take and the client refuses, and found neither.
