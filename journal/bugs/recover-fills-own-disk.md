# `recover` copied a set-aside disk onto the same disk until its server died

**Fixed.** Crash or hang. Found by a tester of the operator's tools.

**How it showed.** The only copy left was on a set-aside disk that was over half full. `recover` made its server the heir, beside three empty ones. That server ran through its reserve, exited, and could not start again.

**Cause.** The only guard of the reserve looked at messages from the network. The pages of a server's own set-aside disk don't pass there.

**Fix.** `mergePage` drops any page with values while the disk is at its reserve. The recovery then chooses another heir, by [the same rule as for any target with no room](last-copies-sent-to-full-server.md).

**Cost.** A recovery that would just have fitted in the reserve now needs another server, or a larger disk.

**Test.** `TestSalvageDoesNotCopyASetAsideDiskIntoItsOwnReserve` in the simulator, and a planted bug.
