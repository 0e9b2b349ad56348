# Without persistence, a plain `helm upgrade` lost data

**Fixed.** Lost data. Found by the outside review.

**How it showed.** Each pod's drain outlasted its grace, so it was killed and its disk went. Its empty successor was ready at once, and after three steps a fifth of the objects were gone.

**Cause.** Only readiness paces a rollout or evictions, and `/readyz` ignores missing copies.

**Fix.** Without persistence the probe is `/readyz?whole`, which passes only while [every shard has all its copies](../last-copies.md) on servers that are staying. After 15 s of that it goes on passing, so a later death takes no pod out of service.

**Cost.** Without persistence, a new pod stays out of the Service while copies are being made or a region is dark. Clients that follow the membership still use it.

**Test.** `TestWithoutDisksARolloutWaitsForTheCopies`, in `deploy/helm`; `TestAServerIsWholeOnceItsPredecessorsCopiesAreMadeAgain`, in `internal/server`; `TestAboutTheCluster`, in `internal/frontend/web`.
