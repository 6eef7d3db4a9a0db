# A call behind a middleware outlived its key's revocation

**Fixed.** [The gate's proxy had the same bug.](open-streams-outlive-a-revocation.md)

**Found by** a review of the promises against the manual.

**How it showed.** A WebSocket, an event stream or a body that was held back went on after its key was revoked.

**Cause.** Both middlewares checked a call once. They could not ask again without being charged again.

**Fix.** A gate can now verify a key and a session without deciding a call. Both middlewares have it do so twice a second for each call that is open. The TypeScript one sends up to 16 KiB of credentials in one request.
If no gate vouches for a call within half a second, its bytes are held back both ways, and after 5 s it is ended. They used to pass for those 5 s. Ending the call at once would end every stream whenever a lone gate restarts.

**Tests.** `TestClient/open_calls`, `TestWhatEndsALongAnswer`, `TestNothingPassesWhileNoGateVouches`, "no byte … passes while no gate vouches for it", and the first test of `cluster.test.ts`.

**Cost.** A stream now ends when its JWT or session expires. A Go handler gets a wrapped writer with the same methods, and `Hijack` returns a wrapped connection. The CPU was not measured.

**What is left.** Bytes pass for up to a second after a gate last vouched for them, so behind a gate that is cut off the 2 s can be 3. Gates of 0.2.0 cannot verify, so calls stay open behind them.

**The test of what is open.** `TestNoBytePassesTwoSecondsAfterARevocation`, in `client`, is expected to fail: a byte passes 2.84 s after the revocation.
