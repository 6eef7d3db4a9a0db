# Old bugs and upgrades, on the last change of 0.4.0

We keep 343 reproductions of bugs outside the repository. **At bd83794c, 305 pass:** 285 of the older 320, of which 0.3.0 passes 310, and 20 of the 23 that were written against 0.3.0.
They ran a dozen at a time on nine cores, which starved them. BU4, EV14 and O2 passed only when they were played again with fewer beside them.

Twenty-two of the 305 were first adapted to [the changelog](../../CHANGELOG.md), with their checks left as they were:

- A restore ends with `replay` or `--none-missing`: BI12, OP2, P3, R5, S8, U2, U20.
- No gate owns a subject, and there is no broker: HP1, HP5, HP9, HP10, HP12, W2, W8. HP7 needed a larger burst, to have calls still waiting.
- No release runs beside 0.1.0, so they go from this one to the invented next: OP3, OP4, OP5.
- Their set-up expects another figure, name or option: CL9, MO13, PR3, US6.

## Bugs that had come back

An earlier run, from afa4f137, found four. The first three are fixed, each with a test.

| Ids | What happened | Test |
|---|---|---|
| BU1, MO1 | [Dear calls in several regions](../decisions/bank-tuning.md#dear-calls-in-several-regions) locked a limit, with no fault. | `TestDearCallsInSeveralRegionsDoNotLockALimit` |
| L8 | A region that had lost only its link to the leader's [was dealt nothing](../decisions/book.md#how-soon-a-dead-region-is-undealt). | `TestARegionThatCannotReachOnlyTheLeaderStaysDealt` |
| R4 | After the log's time was put back, `limit reopen` gave a spent day again. Its rows now last until the leap has settled, which takes half an hour. | `TestWhatWasSpentOutlastsALeapThatIsPutBack` |
| EV17 | **Open.** A call that follows a raise at once gets `share_empty`. It passed in the last run only because the caller was slow. | None |

## The 38 that do not pass

| Ids | Why |
|---|---|
| CL11, EV11, LE7, P2, PX5, L4, LE12 | They did not pass on 0.3.0 either. L4 does not compile, and `TestAKeeperThatTheConfigsListCanBeMoved` keeps its story. LE12 could not be set up on busy cores. |
| N2, PX4, PX11, PX16, PR12, PR13 | Other proxies now [decide a call from its head](../decisions/from-the-head.md), and keep their own bounds and faults. Those are a hole in an upload, a cut answer after a 103, a late body, 60 s of silence and 1 MB. |
| BU7, BU11, BU14, HP13, MO2, RC4 | A shadow no longer spends the calls that it would have refused, or that reach no bank. By hand, four shadows of 500 had charged 250 to 500. Once enforced, each allowed exactly the rest, at a front and across a cut too. |
| LE4 | After a restore and a reopening, each subject has its whole limit. |
| MO8 | A window that is open stays as it was dealt, so a home that was cleared or moved took 840 of 1,000 with it when it lost power. |
| MO11, W12 | `RateLimit` can be too high after a fault. The last allow before `limit_reached` said 840. |
| W3 | A crash loses what the gate held. That was 250 of a million, which is much once the limit is lowered to 400. `limit reopen` gave it back. |
| W1, W9, W10, W11, W13, Q12 | They are Go tests of packages that are gone, as W12 is. The stories of the first five held when played by hand on five regions. `TestTheBankOrABackupPausesOrStopsUnderLoad` is nearest to Q12's. |
| CL5, HP14 | They need one gate that counts some tenants' subjects and not others'. `TestOneTenantsUnavailableQuotaSendsNoOtherAbroad` keeps CL5's story. |
| K1, K5, R2 | The busy cores could not make the flood or the import fast enough. K1 and K5 passed at 8d86a0b3. R2 imported 3.3M of the 4M keys that it needs, and no region went 10 s without saving a revocation. |
| CA4 | **Unsettled.** While a provider of 990 issuers hung, another's withdrawn key worked for 62 s, against a bar of 60. Its control took 36 to 47 s in three runs, all on busy cores. |
| LE3, PR15 | Not played. LE3 needs a keeper of 0.1.0 beside this release. PR15 needs a Caddy of 2.7 to 2.9, which we did not have. |

## Programs that follow the manual of 0.3.0

That release's own tests were run against the new program, as of 56676460 or a little earlier.

| What | Result |
|---|---|
| Its Go and TypeScript clients, its configs for four proxies with and without affinity, its tutorial and its recipes | They pass. Two checks fail: `/v1/owners` is empty, and its OpenAPI document allows no new field in an answer. |
| The transcripts of its command | 39 of 46 pass. Three stop at a message's wording or a warning that has gone. Four stop at a step of the changelog: `replay`, `meters`, and twice an issuer that does not exist. |
| Commands, flags, metrics and the Go API | No command or flag has gone. The changelog lists the metrics and the one type that have. |

## Upgrades, at bd83794c

| What | Result |
|---|---|
| `migrate` from the saved clusters of formats 4 to 10 (`lab/saved`) | Passed |
| Five regions from the `tollgate init` of 0.3.0, by [the manual's steps](../../docs/upgrades.md#from-010-020-or-030) | Passed. Just 70 of 100 were left of a day, and 6 of 10 for a subject. A revoked key stayed so. |
| `faults/upgrade-mix.yaml`, to an invented next release | Passed |
| `faults/upgrade.yaml` | **Failed,** beside a dozen other clusters. Gates were `stale` for 28,530 calls, the library failed 9,475, and the generator was late for a quarter. Played once more on five quiet cores, it met every bar. |
| The README's example, on `tollgate dev` and on `make up` | As written |
