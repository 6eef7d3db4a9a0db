# JWTs and anonymous callers, read and used by somebody who did not write them

**No forged, revoked or wrong credential was allowed as a customer.** Eight smaller faults were found, and are fixed, each with a test that failed first. One of them gave a token a scope that its issuer had not.
Behind nginx an empty credential is still anonymous.

## What was wrong

| Fault | Now | Test |
|---|---|---|
| Scopes were split at any white space, even inside an item of a list, so `["not admin"]` had `admin`. And `"scope": null` got 401. | Only spaces in a string part scopes. | `TestAScopeIsOnlyWhatTheIssuerGave` |
| `jwt revoke main --subject main/alice` said that it had revoked a subject, and alice went on. Headers, logs and `why` all give her that name. | The command and the console revoke both readings. The API takes a `sub` as it is. | `issuers.txtar`, `TestConsole` |
| A revocation holds for every issuer with one `iss`. `replay` lost that if the issuer that it named was newer than the backup. | It repeats it under an issuer that is there. | `issuers.txtar` |
| Of two issuers with one `iss` and audience, the second refused every token, even by keys of its own, and nothing said so. | The first that has the signing key counts, and a put warns. | `TestIssuersWithOneIssAndAudienceEachAcceptTheirOwnTokens` |
| A JWT that was cut short got 400, at which a client does not sign in again. | 401. | `TestADamagedJWTIsAnUnknownKey` |
| A forged header with thousands of values took up to 2.6 ms, against 0.13. A flood of those left a gate 330 verifications a second, against 4,000. | A header may have 64, and such a token takes 0.01 ms. The dearest forgery left takes 0.8. | `TestAHeaderOfManyValuesIsRefusedUnread`, `BenchmarkDearestForgery` |
| `why` failed for a long tenant claim, which the decision id had cut inside a character. | It is cut between two. | `TestALongTenantIsCutBetweenCharacters` |
| A line break in that claim began a new line in `why`. | It is quoted. | `TestATokensTenantCannotAddALineToWhy` |

A wrong guess: that a huge private RSA key, in a token's header or in a key set, would take the library minutes to validate. It refuses the first unread, and bounds the second.

## What held

- **Real proxies.** `TestProxies` and `TestCurrentProxies` now send keyless calls, bad credentials and JWTs through two builds each of nginx and Caddy, HAProxy and Traefik, to a real gate.
  They use each algorithm, a token of 8 KB that comes back as 16 KB of scopes, and a subject full of each proxy's own syntax.
- **By hand,** with tokens signed by Node and not by our library, on five regions of two gates each:

| Tried | Seen |
|---|---|
| New keepers and three new gates, beside seven gates of the last release, in format 8 | An issuer, a revocation, `anonymous`, a rule on the plan and a subject's limit were each refused. Keys got one answer everywhere. A JWT got 401 from a new gate and 400 from an old one. |
| An old rule with `principal has plan` | It kept its meaning after the upgrade. |
| A `jwksUrl` that rotates, fails, redirects, empties, drips, or sends too much, plain or compressed | All ten gates followed each rotation, and kept the last keys otherwise. The redirect's target was never asked for. |
| A tenant's token that puts, replaces and revokes the ids that stand for a subject and for no key | It inherited no rule and refused nobody. It could not revoke a JWT, list issuers, or undo or set `anonymous`. |
| A revocation with a region cut off; then every gate killed, and two copies damaged | 401 or 503 after 2 s, and 401 once healed or restarted. |
| 4,000 forged tokens a second at one gate, for 6 s, on a busy host | Every call with a key or a seen token was allowed, and no lease was lost. The key's median was 0.9 ms, against 0.3 at rest and 1.1 in a flood of unknown keys at three times the rate. |

## What is left

- **nginx cannot tell an empty header from none,** since its variables read the same for both. Version 1.22 also reads only the first line of a repeated key header, so an empty line there hides a wrong key.
  Passing on all of a keyless call's headers would show the gate an empty one.
  But nginx cannot drop `Tollgate-Attr-*` by prefix, so a stranger could then supply facts, which is worse. As it is, the caller gains only what sending no header gives, and the API gets neither header.
- A request for a session carries no caller's address, so all of those with new tokens share one turn.
- A cached result allows for an earlier issuer that gains the same key. It does not allow for one whose provider computes a second key to fit an ES256 signature that it has seen.

## The tests that this feature changed

Each was read against its earlier text. None has a looser limit, timing or assertion.

| Test | Change | Checked |
|---|---|---|
| TypeScript's `alone.test.ts` | Its stand-in gate takes only `Bearer SOMETHING` for a key. | A real gate refuses a bare `Bearer` too. The test still counts charges, so a probe that carried the key would fail it. |
| `rules`: the generator and the Cedar oracle | They also draw `principal.plan`. | The comparison is the same. Tests of the host are drawn half as often as before, and each seed now gives other rules. |
| `TestTutorial` | Its second half became `follow`. | The same lines, but for a word in the message. |
| `TestClients`, `TestConsole` | They gain calls and steps. | Nothing was taken out. The console's step has since been changed to type `main/alice`, and still wants alice's token refused. |
| `lab/load`: the seeder's wait | It presents a wrong key in place of none. | It waits for the same version. |
| `lab/load` and `lab/verify` | They send and judge keyless callers. | A key is sent as before. The oracle's permits differ only for an anonymous tenant. |
| `BenchmarkForgedToken` | It alternates two tokens. | That is stricter, since an answer remembers the last. |
