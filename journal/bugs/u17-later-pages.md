# U17: a later page of a list could be stale

**Fixed.** Only the first page waited for a proof, so another keeper could serve the next from up to 1.9 s before. Now every page waits.
A version in the page's token would have been cheaper, and would still have missed a change that was acknowledged between two pages.
The test is `TestALaterPageIsUnavailableOnAKeeperThatIsAlone`.

**Found by** the outside readers of bea300c.

**Cost.** A round trip to a majority for each page of up to 1,000 rows. By arithmetic, that adds 30 to 45 s to a list of 300,000 rules, and so to an `apply` at full size, and over an hour to a list of 40 million keys.

**A second reader** agrees that a version in the token would not keep the promise, which is made of each request. No other read skips its proof.
