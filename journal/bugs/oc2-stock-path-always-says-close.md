# OC2: the stock path always tells the API to close

Open.

**Found by** a test of what is left of [PX14](px14-anothers-answer.md), which passed when it should have failed.

**How it shows.** The API was told to close for a body of 100 KB that began with `{`. It left that unread, and its reset cut nearly every answer of 2 MB. 0.2.0 did neither. This was seen in a test of the package, and not on separate processes.

**Cause.** `newTransport`, in proxy/transport.go, sets `DisableKeepAlives`, for which Go adds `Connection: close` whatever `pass` has decided.

**Suggested fix.** Set `MaxIdleConnsPerHost` to -1 in its place. With that, the test passed.

**Test.** `TestAHarmlessBodyDoesNotTellTheAPIToClose`, expected to fail.
