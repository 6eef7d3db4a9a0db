# TL6: Caddy 2.6 holds a call after its client has gone

Fixed for a `GET` in HTTP/1.1 or later. Open for other calls, in 2.6 only.

**Found by** an outside test of the proxies' configs, before their release.

**How it showed.** 200 clients opened a quiet event stream or a long poll, and left. 75 s later the API still held all 200 calls.

**Cause.** `flush_interval -1`, which keeps 2.6 from [saying 200 to a call that it dropped](px3-caddys-empty-200.md), makes it ignore every client's leaving.

**Fix.** A `GET` goes to the API without it. `Content-Length: 1` is set first, and removed when the API answers. So the empty 200 of a `GET` that was given up is visibly cut.

**What is left.** Caddy cannot tell a client that has left from one that has closed its sending half. When 2.6 gives a call up, `reverse_proxy` returns no error and calls no further handler, so no config can change the 200.
For a `POST` that status would be a wrong answer, which is worse than a call that is held until the API next writes. A bound on the silence cut good streams, and [made them look whole](tl7-configs-refuse-too-much.md).

**Tests.** `TestAGetEndsWhenItsClientLeaves` and `TestAHalfClosedGetHasNoWholeAnswerButTheAPIs`. `TestAPostEndsWhenItsClientLeaves` is expected to fail at 2.6.
