# PX17: another header hides a credential from the gate

Open.

**Found by** an outside test of the connectors.

**How it shows.** Behind Traefik, `Connection: Authorization` makes a bad key anonymous, and `Connection: Tollgate-Min-Version` has a future version allowed. Behind nginx, an empty key is anonymous if another header holds the byte 0x7f. The caller gains nothing that leaving the header out would not give.

**Cause.** Traefik drops the named headers before the check. nginx's `/tollgate/check/look` takes any 400 for no key.

**Suggested fix, untried.** In nginx, let the 400 stand. None is known for Traefik.

**Test.** `TestNoOtherHeaderHidesACredentialFromTheGate`, expected to fail.
