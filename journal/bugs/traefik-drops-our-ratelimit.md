# Behind Traefik, the API's `RateLimit` replaced ours

**Fixed.**

**Found by** a test, when [more bodies were read first](px4-accepted-upload-is-cut.md).

**How it showed.** If the API sent `RateLimit` headers of its own, the answer to a call with a short body, or none, lacked the gate's.

**Cause.** Such calls pass Traefik's `retry`, which gathers an answer's headers apart and then overwrites those of the same name.

**Fix.** A step of the plugin adds ours again after it.

**Test.** `TestProxiesKeepTheAPIsOwnRateLimit`, which had tried only a long body.
