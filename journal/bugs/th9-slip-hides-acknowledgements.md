# TH9: a TypeScript import saved batches that it had not acknowledged

**Fixed.**

**Found by** an outside test of credentials and the clients.

**How it showed.** The second batch had a misspelt field. The import failed with no key acknowledged, and the first batch was saved.

**Cause.** The client's own refusal overtook the batches that were on their way.

**Fix.** It ends the input, passes on the acknowledgements, and then fails.

**Test.** "a slip follows the acknowledgements of earlier batches", in `admin.test.ts`.
