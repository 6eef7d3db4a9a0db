# S20, S21 and S28: other signs in a header's name, and two faults of the TypeScript client

**Fixed.**

**Found by** someone who was not recorded.

**S20.** `X~Forwarded~For`, `X+Real+Ip` and `X~Original~URL` reached the API through the shipped Caddy and HAProxy configs, and `Tollgate~Tenant` through the TypeScript middleware and, by reading, Envoy.
Some CGI servers read any sign in a name as a hyphen. The gate's own proxy and the Go middleware allowed for that, and the others only for an underscore and a dot. Now all do.
The tests are `TestProxies`, `TestEnvoy`, `TestEnvoySampleShowsTheGateDottedHeadersAndNoFacts` and `alone.test.ts`. Configs that were copied earlier need the new lines. Nothing has run on a real Envoy.

**S21.** The TypeScript client wrote a key as Latin-1, and its id is the hash of its UTF-8. So a call or a session with the key `clé` got 400. The test is in `alone.test.ts`.
Code that took such a key from Node's headers itself, and gave it as `key`, must now decode it first, or use `authorization`.

**S28.** The TypeScript admin client took the new `FindUnknownKeys` for a write, and so tried no other keeper. It is a read now, and `alone.test.ts` has the test.

**What held.** We sent 637 odd requests through the gate's proxy and the real nginx, Caddy and HAProxy, and through the last two in HTTP/2 as well, and judged the bytes that the API got. They varied the method, the target, the host,
the names of headers, `Connection`, upgrades and the framing of bodies. No other brought the API a forbidden method, path or host, a false tenant or a second call.

**A second reader** found that the fix for S21 had broken `startSession` for such a key. Node writes the headers as UTF-8 when a string follows as the body, so the key was encoded twice, and was unknown.
The body is now sent as bytes. "A session can be started with a key that is not ASCII", in `alone.test.ts`, failed before.
