# The controller dropped its note of a server whose EC2 instance was shutting down

**Fixed.** Found by a tester of the operator's tools, with a mock of `aws`. Real EC2 was not tried.

**How it showed.** An instance was terminated, and the controller looked while its server was draining. It logged that the server was not this platform's, and never ran `forget`. After a peer's reboot, shards waited for an operator.

**Cause.** The hook looked only for instances that were `running`.

**Fix.** It also finds those that are shutting down or stopping. The controller still wants the server itself to answer between two looks.

**Test.** `TestTheHookForEC2`.
