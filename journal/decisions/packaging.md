# A release without Docker, and a chart without Kubernetes

**Decision.** `tools/release` builds the packages with nFPM, the image with go-containerregistry, and the list of licences with go-licenses. The chart runs
gates as a StatefulSet. Its test runs real nodes from the rendered objects, confined to the image's files. This stands.

**Why not GoReleaser.** It wraps the same nFPM, and is a far larger thing to compile on a fresh machine. We did not try it. Our program is about 350 lines.

**The image has no base.** A base image must be fetched from a registry, and then patched. A static program needs only a user, a data folder and the public
authorities, for OIDC. Those come from `x/crypto/x509roots`, and not from the machine that builds, so two builds have the same checksums. We compared two on one machine, and they did.

**Time.** On a busy 32-core machine the first `make release` took 74 s, or 8.6 minutes of CPU, and the second 15 s. So `make test` builds it beside the
linters. Compiling it later would take the cores from tests that hold a promise to the clock.

**Gates as a StatefulSet.** A Deployment is the usual choice for something that scales. But a gate that stops with no keeper in reach leaves its quota
in a file, which a Deployment's next pod would never see. Names that last also keep dead pods out of the status. The cost is a small volume for each gate,
and updates that go one pod at a time.

**The schemas accept unknown fields,** so a misspelt `readinessProbe` would pass. `tools/kubernetes/validate.js` puts nonsense in each field in turn, and
wants the schema to object. The test misspells one on purpose, to show that the check can fail.

**What stays untested** is in [the docs](../../docs/kubernetes.md#what-was-tested).
