# `restart --all` counted a server that it had skipped as restarted

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

**How it showed.** A server that was unlisted when its turn came, as a paused one soon is, was passed over. The command said that it had restarted them all, so that server missed an upgrade unnoticed.

**Cause.** The count was of the servers that it had set out to restart.

**Fix.** A skipped server gets a second turn at the end. The count and the JSON have only those that were restarted, and the rest are named, with any that weren't live at the start.
If one vanished without being seen to drain, the command exits 1.

**Cost.** It exits 1 too for a server that drained and left before its turn, since nothing tells the two apart.

**Test.** `TestARollRestartsOrNamesAServerThatSeemedToHaveLeft`, in `internal/ops/operate`.
