# CA12: an undo does not bring an issuer's keys back

**Fixed,** from format 10.

**Found by** an outside test of callers.

**How it showed.** In a provider's outage an operator tries another `jwksUrl`, and undoes that. All of the issuer's tokens then get 401, though they had worked in the outage. The undo warns.

**Cause, as the code then stood.** `changeIssuer`, in keeper/store/issuers.go, deletes the fetched keys, and the saved past does not hold them.

**Fix.** A change of address sets the keys aside. An undo of that edit gets them back [if the address fails](tl3-undo-brings-a-withdrawn-key-back.md), unless [they are outlasted](last-key-cannot-be-withdrawn.md). Putting the address again by hand does not, since that is how an operator starts afresh.

**Test.** `TestAnUndoBringsAnIssuersKeysBack`.

**Cost.** The keys of each former address stay in the store.
