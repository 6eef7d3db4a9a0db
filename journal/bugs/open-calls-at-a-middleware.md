# A call behind a middleware outlived its key's revocation

**Fixed while a gate can be reached.** [The gate's proxy had the same bug.](open-streams-outlive-a-revocation.md)

**Found by** a review of the promises against the manual.

**How it showed.** A WebSocket, an event stream or a body that was held back went on after its key was revoked.

**Cause.** Both middlewares checked a call once. They could not ask again without being charged again.

**Fix.** A gate can now verify a key and a session without deciding a call. Both middlewares have it do so twice a second for each call that is open. The TypeScript one sends up to 16 KiB of credentials in one request.

**Tests.** `TestClient/open_calls`, `TestWhatEndsALongAnswer`, and the first test of `cluster.test.ts`.

**Cost.** A stream now ends when its JWT or session expires. A Go handler gets a wrapped writer with the same methods, and `Hijack` returns a wrapped connection. The CPU was not measured.

**What is left.** A call goes on for 5 s while no gate vouches for it. Ending it sooner would end every stream whenever a lone gate restarts. Gates of 0.2.0 cannot verify, so calls stay open behind them.
