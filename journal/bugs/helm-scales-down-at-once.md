# Lowering the chart's `servers` stopped all the surplus pods at once

**Fixed.** Lost data. Found by the outside review.

**How it showed.** By reading. With `podManagementPolicy: Parallel`, Kubernetes stops every pod that is scaled away together, and no disruption budget applies. Drains that outlast their grace then end together,
as in [the rollout](ops-helm-rollout-loses-data.md). In one region that can be a majority: an outage with persistent disks, and a loss without.

**Cause.** The chart needs `Parallel`. With `OrderedReady` the first pod would wait for ever for the others, before `init` and after any full stop.

**Fix.** The chart looks its StatefulSet up, and refuses to lower `servers` by more than one, or while a pod is still going or not ready.

**Cost.** Scaling down takes an upgrade for each pod. `kubectl scale`, `helm rollback` and tools that only render the chart don't run the check, and the operator's guide says so.

**Test.** `TestServersAreScaledAwayOneAtATime`, in `deploy/helm`, against a pretend API server.
