# T20: a second key passed Envoy, and the TypeScript client altered facts

**Fixed.**

**Found by** a tester, who read the code. Tests then showed both.

## Another spelling of the key's header, behind Envoy

**How it showed.** With `key_header: X-Api-Key`, an allow did not have Envoy remove `X.Api.Key`. A lenient API could take that unchecked key for the caller's, as in [X4](x4-second-key.md), whose fix had missed this front.

**The fix.** The allow names every other spelling for removal. The sample config shows the gate those spellings by a pattern, in place of the exact name. The old config already showed them for a name that begins with `X-`.
`TestEnvoyRemovesOtherSpellingsOfTheKeysHeader` and `TestEnvoySampleShowsTheGateEverySpellingOfTheKeysHeader` failed before. It was not run against Envoy itself.

**The cost.** No call is refused for it.

## Facts in the TypeScript client

**How it showed.** The client sends `attrs` as headers. So `"admin "` was decided as `"admin"`, and of `role` and `Role` only the last was sent. The Go client sends both as given, and the gate refuses the second as an attribute that is given twice.

**The fix.** `check` answers `bad_request` to two names that differ only in case. It does the same to a value, a method or a URI that a header would alter: one with a space or a tab at either end, or with half of a surrogate pair.
"a call is never decided on other facts than it has", in `alone.test.ts`, failed before.

**The cost.** A value with a space at either end is refused, though the Go client can send it. No header can carry it, so trim it first if the space means nothing.
