# Open streams: an open stream outlives its key's revocation

Open.

**Found by** a review of the promises against the manual, which admits it.

**How it shows.** A WebSocket or a gRPC stream goes on carrying messages after its key is revoked, though new calls are refused within 2 s.

**Cause.** A stream is checked only when it opens.

**Suggested fix, untried.** Have the gate's proxy decide its open calls again when the policy changes, and close those that are refused. Other proxies ask a gate only once.

**Test.** `TestARevocationEndsCallsThatAreOpen`, expected to fail. It covers a WebSocket at the gate's proxy.
