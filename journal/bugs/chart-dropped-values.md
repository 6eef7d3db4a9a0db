# The chart refuses a value that would have no effect

**It stands.** Every section of the schema is closed, `templates/checks.yaml` refuses what a schema cannot, and a test changes each value in turn and wants other objects.

**The problem.** The schema checked only the first level or two, so `loadBalancerSourceRanges` was accepted and dropped, on the Service that has the admin port.
A real control plane showed two more: turning on autoscaling took six gates to one, and gates that were not ready blocked a drain.

| For `replicas` with autoscaling on | Why, or why not |
|---|---|
| Leave it out | The upgrade that removes the field sets it to one. |
| Write `minReplicas` | Every upgrade would drop a busy region to that. |
| **Write the number that runs, from `lookup`** | Chosen. `helm template` cannot look, so it still leaves the field out, and the manual says what that means. |

**What is left** is that tool's case. We applied the templates to a real control plane with `kubectl apply`, turned autoscaling on at six gates, scaled to nine, and applied them again:

| `replicas` with autoscaling on | After turning it on | After the next apply |
|---|---|---|
| Left out | 1 | 9 |
| `null` | 1 | 1, or a conflict with `--server-side` |
| 6 | 6 | 6, or a conflict with `--server-side` |

A template gives the same text both times, so one of the two is wrong whatever it writes. Leaving the field out is wrong only once. `make kubernetes` has a test of it that is expected to fail.

A keeper that is not ready still blocks a drain, since the cluster may be short of voters. The gates' proxy has a Service of its own, because exposing it must not expose the ports that believe `X-Forwarded-For`.
The service account and the PodMonitors are off by default: the first would take the default account's pull secrets from an installation that has them, and the second needs an operator.

**Tests.** `TestRelease`, and `make kubernetes`.

**The test of what is open.** A part of `TestTheChartOnAControlPlane`, in `deploy`, is expected to fail.
