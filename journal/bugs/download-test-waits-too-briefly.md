# A test gave a gate 30 s for a sweep that can take 32

**Fixed.** The fault was the test's.

**Found by** a run of the tests of `internal/gate/front`.

**How it showed.** `TestADownloadMayBeginAfterItsSessionIsForgotten` gave up waiting until the gate forgot the session. Three further runs passed, in 18, 26 and 45 s.

**Cause.** An update sweeps one of the table's 64 shards, at most every 500 ms, and a session's shard is random. So the wait takes up to 32 s, or more on a slow machine, and the test allowed 30. By that reckoning it failed at least one run in 16.

**Fix.** The test counts sweeps in place of seconds. That wait only sets the scene, and nothing promises how soon a session is forgotten. It still fails if the gate never forgets, or if the download is cut.
