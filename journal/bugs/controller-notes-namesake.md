# The controller took another cluster's server for one of its own

**Fixed,** before any release. It could say that a server was destroyed which was only silent. That loses a write if a disk has also gone back in time. Found by a tester, by reading.

**How it showed.** Two Kubernetes clusters each have a release named `theseus`, with the domains `a.example.com` and `b.example.com`. The first one's controller located `theseus-0.b.example.com` on its own pod `theseus-0`.
The check that the server itself answers passed, since it does, at that name. Once the local pod was destroyed, the other would be named whenever it was down and awaited.

The hook for EC2 had the same fault. For a server in another AWS region, it found any local instance with that private address, even in an unrelated VPC.

**Cause.** Both matched something that is unique only in a smaller place: the first label of a name, and an address without its network.

**Fix.** A pod is at a name only if that is the whole `THESEUS_PUBLIC_HOST` of its spec. The hook needs `VPC_IDS`, and looks nowhere else.

**Tests.** `TestKubernetesLocatesOnlyItsOwnPods` and `TestTheHookForEC2`, against mocks. Both failed before.
