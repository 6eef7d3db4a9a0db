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

**What stays untested** is in [the docs](../../docs/kubernetes.md).

## The chart's choices, and its tests

This adds to [the manual](../../docs/kubernetes.md).

| The chart's choice | The reason |
|---|---|
| Gates and keepers never share a machine | A bank that dies together with its backups loses quota. So a region needs a machine for each keeper, and one or more for gates. `separateMachines: false` is for trying it out. |
| Gates are a StatefulSet, with volumes | A gate that finds nobody to take its quota leaves that in a file, for its next start. It also [restarts sooner](../../docs/config.md#a-gates-copy-of-the-policy). |
| A pod has 60 s to stop | A gate drains for 5 s, and then hands over its quota and its usage. |
| Readiness is `/readyz`, and liveness `/livez` | A restart does not cure a node that is cut off. A keeper's Service lists it even when it is not ready, since it becomes ready by hearing from the others. |
| One keeper and one gate may be evicted at a time | A disruption budget sees only its own Kubernetes cluster. **Nothing stops you from draining a majority of the regions' keepers at once,** so stagger their maintenance windows. |
| A gate that is not ready can always be evicted, and a keeper cannot | Such a gate decides nothing. But the cluster may be short of voters, and need that keeper. Look at `tollgate status`, and then delete the pod yourself. |
| Gates speak in the clear only among pods | A gate's Service that is not a `ClusterIP` needs `gate.publicTLSSecret`, or `gate.config.plaintext: true`. A load balancer for keepers or checks needs `loadBalancerSourceRanges`. |
| No limit on CPU | A gate that is throttled can miss the renewal of its lease, and then refuses every call. |
| Network policies limit only who may connect | By default, pods of the same namespace reach the admin API, and those labelled `tollgate/client=true` the gates, which believe what they say of a call. If there are other regions, anybody reaches port 7400, which takes only the cluster's certificates. A load balancer may hide a caller's address from the policy. |

`TestRelease` in `deploy/` does this with the chart and the image that `make release` leaves:

- It lints and renders the chart with Helm, and checks every object against the schemas of the Kubernetes API, refusing unknown fields. It changes each value in turn, and wants that to have an effect.
- It runs three regions from the rendered configs, variables and Secrets. Each pod is the image's own program, as user 65532, confined to the image's files.
  The test asks the rendered probes, replaces each pod of a region in turn while calls go on, and spends a limit through gates that share a certificate. It then stops a gate with a read-only volume and no keeper, and wants a whole bill.

`make kubernetes` installs the chart on a real API server, scheduler and controllers, under the `restricted` standard for pods.
It turns autoscaling on and off, evicts gates, and reads back the Services. `make test` leaves it out, since it gets those programs with micromamba.

No kubelet, container runtime, load balancer or Prometheus Operator took part. So network policies, volumes, load balancers, the PodMonitors and scaling by CPU have never been seen to work.

## The files of a release

This adds to [the manual](../../docs/deploy.md).

| File | What it is |
|---|---|
| `tollgate_VERSION_ARCH.deb` | The program as `/usr/bin/tollgate`, the systemd units, the user `tollgate` and these docs. Installing it starts and restarts nothing. |
| `tollgate_VERSION_linux_ARCH.tar.gz` | The same static program for any Linux, with the units and the files for proxies and monitoring. |
| `tollgate_VERSION_oci.tar`, `tollgate-VERSION.tgz` | The container image, for both architectures, and the Helm chart. Building them needs no Docker. |
| `tollgate-client-VERSION.tgz` | [The TypeScript client](../../docs/typescript.md), for `npm install`. |
| `dependencies.csv`, `THIRD_PARTY_NOTICES.txt` | Each module that is linked in, with its licence, and the licences' texts. |
| `SHA256SUMS` | For `sha256sum -c`. Two builds of one commit with the same Go have the same sums. |

`ARCH` is `amd64` or `arm64`. A commit that is tagged `v1.2.3` makes
release 1.2.3. To name a release without a tag, run `make release VERSION=1.2.3`.

## A cluster on one machine

This adds to [the manual](../../docs/deploy.md).

In place of the first two steps of deploying, leave out `--data`, and give each node a free port. A node takes that port and the next, and keeps its `data` folder beside its config.

```sh
tollgate init ~/cluster \
  --keeper us-east/keeper-0=127.0.0.1:17500 --gate us-east/gate-0=17580 \
  --keeper us-west/keeper-0=127.0.0.1:17510 --gate us-west/gate-0=17590 \
  --keeper eu-west/keeper-0=127.0.0.1:17520 --gate eu-west/gate-0=17600
for f in ~/cluster/*/*/keeper.yaml; do tollgate keeper --config $f 2> $f.log & done
for f in ~/cluster/*/*/gate.yaml; do tollgate gate --config $f 2> $f.log & done
```

Go on from step 3. The port that you gave a gate takes the place of 7480. If a node is missing, read its `.log` file, since its port may be taken.

## Adding the spare volume

This adds to [the manual](../../docs/kubernetes.md).

Kubernetes cannot add the gates' spare volume to a StatefulSet that exists. So `helm upgrade` leaves gates that have none as they are, and says so. To give them one, and likewise fronts:

```sh
kubectl delete statefulset tollgate-gate --cascade=orphan    # its pods go on running
helm upgrade tollgate dist/tollgate-0.4.0.tgz -f values.yaml --set region=us-east
kubectl delete pod tollgate-gate-1    # and then each of the others, once the last is ready
```

Turn autoscaling off for that upgrade, with `gate.replicas` at the number that run, or the new StatefulSet begins with one gate.

A tool that applies the output of `helm template` cannot see the StatefulSet, and Kubernetes refuses its change. Take the same steps, or set `gate.storage.spareSize: ""` to do without.

## Autoscaling under helm template

This adds to [the manual](../../docs/kubernetes.md).

Only `helm upgrade` can see how many gates run. A tool that applies the output of `helm template`, such as Argo CD, gets no `replicas` with autoscaling on.
Have it leave that field alone before you turn autoscaling on, or Kubernetes goes back to one gate until the autoscaler acts.
