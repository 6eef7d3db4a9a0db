# UK4: a later edit let an enforced bucket's fence run out while its debtor was cut off

**Fixed,** from format 10.

**Found by** an outside test of [the fence for buckets](ua3-enforced-shadow-bucket-forgets.md).

**How it showed.** A region counted 100 calls of a shadow bucket of 100 a minute as it was cut off. The bucket was enforced, and then lowered to 1 a minute. After 60 s it opened, and allowed 176 to 184 calls in all, where the bound was 124. A higher burst did the same.

**Cause.** A fence ends when the bucket would have filled, and that time was set once, by the terms at the enforcement.

**Fix.** Each edit of a bucket whose fence is closed prolongs it by the new fill time. The same script then allowed 100 in all. No outside test has tried this fix.

**Test.** `TestALowerRateKeepsABucketsFenceWhileItsDebtorIsSilent` overspent before. It also wants the bucket to open once the debtor is back.

**Cost.** While a gate is silent, each edit of such a bucket starts the wait again.
