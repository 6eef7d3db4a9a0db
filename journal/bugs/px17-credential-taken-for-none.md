# PX17: another header hides a credential from the gate

Fixed.

**Found by** an outside test of the connectors.

**How it showed.** Behind Traefik, `Connection: Authorization` makes a bad key anonymous, and `Connection: Tollgate-Min-Version` has a future version allowed. Behind nginx, an empty key is anonymous if another header holds the byte 0x7f. The caller gains nothing that leaving the header out would not give.

**Cause.** Traefik drops the named headers before the check. nginx's `/tollgate/check/look` takes any 400 for no key.

**Fix.** Traefik keeps those headers though `Connection` names them, and the plugin then clears that list. nginx lets the gate's 400 stand. That refused an honest anonymous call with 18 KB of headers, so a gate now takes 31 KiB at that one path.

**Tests.** `TestNoOtherHeaderHidesACredentialFromTheGate`, and the anonymous calls of `TestProxies`.

**Cost.** Behind nginx, a call with no key and over 31 KiB of headers besides cookies gets 400.
