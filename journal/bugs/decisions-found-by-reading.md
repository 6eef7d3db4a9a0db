# Suspicions about a gate that came from reading its code

**Found by** the outside readers of bea300c, by reading.

| Suspicion | What came of it |
|---|---|
| When the log's time is put back, sessions are purged before the new version is published. | **Real, and fixed.** A session was invalid for a moment at the version before. The view now hides those sessions, and they are purged behind it. `TestSessionsEndWithTheVersionThatPutsTheTimeBack` shows it. |
| Each change of a limit copies all of its tenant's limits. | They are now copied once for each update, as a part of bounding what an entry does. |
| A batch of sessions can wait out its 5 s at a change of keeper. | **Real, and [fixed](o1-o3-o4-keeper-does-not-serve.md).** |
| A gate stays with the keeper whose snapshot it is loading, even if that keeper's disk hangs. | **Real, and [fixed](o1-o3-o4-keeper-does-not-serve.md).** |
| A gate that stops waits without a deadline for its hand-over and its decision log. | **Real, and [fixed](r6-hung-disk.md).** |
| A keeper can become the broker of a gate whose config does not list it. | **Not reproduced.** A keeper is appointed only through a gate that lists it. Another gate of the region, which does not, cannot reach it and votes. If such gates are a minority, they are [cut off from their broker](o1-o3-o4-keeper-does-not-serve.md) until their configs list it. |
