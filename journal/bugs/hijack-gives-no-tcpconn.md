# `Hijack` behind the Go middleware no longer gives a `*net.TCPConn`

**It stays so, with an upgrade step.**

**Found by** a review of the Go middleware against 0.2.0.

**How it shows.** A handler's `conn.(*net.TCPConn)` fails for a call with a key. In 0.2.0 the middleware did not watch open calls, and gave the server's own connection.

**Why it stays.** Only a wrapper can hold a socket's bytes back while no gate vouches for it, and no wrapper can have that concrete type. With the bare connection we could only close it: at the first doubt, so that a gate's restart ends every socket, or after 5 s, so that a revoked key works that long.

**Step.** The wrapper has `NetConn`, as `tls.Conn` has. Use that for TCP options, and the wrapper for all else. `openCalls` in `client/revoked_test.go` tests it.
