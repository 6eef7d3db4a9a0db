# The last key: a provider cannot withdraw its last key

Open.

**Found by** a review of the promises against the manual, which admits it.

**How it shows.** A provider withdraws its only key, and serves an empty set. The key stays trusted for as long as that lasts. So does a key that is withdrawn while keepers cannot reach the provider.

**Cause.** `Fetcher.Fetch` takes a set with no usable key for a failure, and a failed fetch changes nothing, so that an outage refuses nobody.

**Suggested fix, untried.** Take a well-formed empty set for a withdrawal, once most keepers see it. Let an issuer bound how long its keys outlast an outage.

**Test.** `TestAProviderCanWithdrawItsLastKey`, expected to fail. It covers the empty set.
