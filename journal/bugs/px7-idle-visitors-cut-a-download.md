# PX7: idle visitors cut a public download

Open.

**Found by** an outside test of the connectors.

**How it shows.** A public route at the gate's proxy has 1,100 idle visitors, which takes about 9 new ones a second. The gate cut 10 of 10 allowed downloads, and kept the idle connections.

**Cause.** `admit`, in proxy/proxy.go, leaves an anonymous call among the strangers, and `handshake.Limiter` closes the oldest of those.

**Suggested fix, untried.** Close idle connections first.

**Test.** `TestIdleVisitorsDoNotCutAPublicDownload`, expected to fail.
