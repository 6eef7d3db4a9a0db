# OC2: the stock path always tells the API to close

Fixed, and never released.

**Found by** a test of what is left of [PX14](px14-anothers-answer.md), which passed when it should have failed. An outside test of the fixes found it too, as TB1.

**How it shows.** The API was told to close for a body of 100 KB that began with `{`. It left that unread, and its reset cut nearly every answer of 2 MB. 0.2.0 did neither. On real processes, a JSON body of 20 KB was enough.

**Cause.** `newTransport`, in proxy/transport.go, set `DisableKeepAlives`, for which Go adds `Connection: close` whatever `pass` has decided.

**Fix.** `MaxIdleConnsPerHost` is -1 in its place, so there is still no connection that is used twice.

**Cost.** The bug hid a part of what is left of PX14: an API that reads only the start of a body on the stock path can run a call that is hidden in the rest.

**Test.** `TestAHarmlessBodyDoesNotTellTheAPIToClose` failed before.
