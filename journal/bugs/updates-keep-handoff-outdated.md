# Failing updates kept a last member from calling its data safe

**Fixed.** Hang. Found by a developer, in what [an earlier fix](updates-restart-handoff.md) left.

**How it showed.** A draining server had handed on the last copy of a lost shard. While clients kept sending updates, it never logged that its data was safe.

**Cause.** An update stores a promise or a proposal even with no quorum, and any change outdated the handoff.

**Fix.** Promises and the server's own proposals no longer count against a handoff that has ended. The copy is still sent again.

**Test.** `TestFailingUpdatesLeaveAHandoffSafe`.
