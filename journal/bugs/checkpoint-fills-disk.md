# A checkpoint could take a nearly full disk's last room, and stop its server

**Fixed.** Crash. The fix comes from the work in `f371c098`, which doesn't say who found it.

**Cause.** A checkpoint's two new copies lie beside the old ones for a moment. If the server looked at its free space just then, it stopped.

**Fix.** A checkpoint that doesn't fit is put off. Meanwhile the garbage in the log's tail stays. A start still makes one, room or not.

**Test.** `TestACheckpointWaitsUntilItFits`.
