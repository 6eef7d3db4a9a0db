# PX7: idle visitors cut a public download

Fixed.

**Found by** an outside test of the connectors.

**How it showed.** A public route at the gate's proxy has 1,100 idle visitors, which takes about 9 new ones a second. The gate cut 10 of 10 allowed downloads, and kept the idle connections.

**Cause.** `admit`, in proxy/proxy.go, leaves an anonymous call among the strangers, and `handshake.Limiter` closes the oldest of those.

**Fix.** During an anonymous call, a connection is counted like a tenant's, within the port's bounds on connections and memory. Such calls give way before any tenant's. The connection is a stranger's again afterwards.

**Test.** `TestIdleVisitorsDoNotCutAPublicDownload`.

**Cost.** Anonymous calls in progress can take all the memory that tenants' calls leave.
