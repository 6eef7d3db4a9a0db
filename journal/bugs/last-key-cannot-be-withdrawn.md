# The last key: a provider cannot withdraw its last key

**Fixed,** from format 10.

**Found by** a review of the promises against the manual, which admits it.

**How it showed.** A provider withdraws its only key, and serves an empty set. The key stays trusted for as long as that lasts. So does a key that is withdrawn while keepers cannot reach the provider.

**Cause, as the code then stood.** `Fetcher.Fetch` takes a set with no usable key for a failure, and a failed fetch changes nothing, so that an outage refuses nobody.

**Fix.** A well-formed set with no usable key is saved as empty, once most keepers see it. Before format 10 [only a sole keeper does that](tl1-one-empty-set-refuses-every-token.md).
Keepers also tell the log each hour that they still find the set. One that has failed for ten minutes asks the log to drop the keys, which it does if nobody has found them for a day.
A timer in each keeper would have begun again at every restart, and would not know that another keeper reaches the provider.

**Tests.** `TestAProviderCanWithdrawItsLastKey`, `TestAKeeperConfirmsKeysOrReportsALastingOutage` and `TestFetchedKeysOutlastTheirLastSightingByADay`. The day has not been waited out on real processes.
`TestAKeyThatItsProviderWithdrewAnHourAgoIsNotTrusted` shows that day of trust, and is expected to fail.

**Cost.** An outage of over a day refuses the issuer's tokens. Each issuer adds about one entry an hour to the log.
