# CA12: an undo does not bring an issuer's keys back

Open.

**Found by** an outside test of callers.

**How it shows.** In a provider's outage an operator tries another `jwksUrl`, and undoes that. All of the issuer's tokens then get 401, though they had worked in the outage. The undo warns.

**Cause.** `changeIssuer`, in keeper/store/issuers.go, deletes the fetched keys, and the saved past does not hold them.

**Suggested fix, untried.** Save them with the past, or keep them by address.

**Test.** `TestAnUndoBringsAnIssuersKeysBack`, expected to fail.
