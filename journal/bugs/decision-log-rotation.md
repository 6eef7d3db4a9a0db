# A rotation sent the last 20 ms of decisions to the new file

Fixed. On SIGHUP a gate now writes its backlog of decisions before it reopens the file.

**Found by** a failure of `TestTelemetryAndReloading`.

`TestTelemetryAndReloading` failed once, with an empty first file. The gate writes its backlog every 20 ms, so a rotation that comes sooner than that after the first calls leaves the old file with none of them. No line was lost.
`TestCallsDecidedBeforeARotationGoToTheOldFile` shows that cause every time. The fix costs nothing on the path of a check.
