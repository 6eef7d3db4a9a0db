# UE9: reading ahead meets the handler's deadline, for a body with a length

**Open.**

**Found by** an outside test of [UB3's fix](ub3-read-ahead-meets-the-handler.md), on real processes.

**How it showed.** Behind the Go middleware, a handler gave each read 300 ms, and worked for 1.5 s between reads. A body of 2,000 bytes came in two pieces, 1 s apart. The second read got `i/o timeout`, and the request's context was cancelled. Without the middleware the call got 200.

**Cause.** UB3's fix leaves only a body of unknown length to a handler that has begun it. One of up to 64 KiB with a length is still read ahead, under the deadline that the handler had set for its last read.

**What failed.** To leave every begun body to its handler mends this, but brings back [TQ5](tq5-arrived-body-is-withheld.md) for any handler that looks at the start of a body first: `TestABodyIsJudgedByWhenItCame` then fails in eight cases. That is the commoner handler.

**Not tried.** The middleware could keep the handler's deadline itself, and set none on the connection while it reads ahead. That needs a hook on `SetReadDeadline`, which httpsnoop lacks.

**Test.** `TestReadingAheadMeetsNoDeadlineOfTheHandler` is expected to fail.

**Meanwhile,** clear the deadline after each read, or set one for the whole body.
