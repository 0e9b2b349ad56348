# In LXC or systemd-nspawn containers, one machine's death takes shards' majorities

**Open.** Failed calls. Found by a tester of placement. Not rerun since `50514f07`.

**How it shows.** Four machines ran two containers each. One was killed, and 22 to 32 of 256 shards had no majority, in 3 of 3 runs. The containers were imitated by the mount that they make.

**Cause.** `server/machine.go` takes the boot id for the kernel's, and those programs mount a new one in each container.

**Proposed fix.** Warn at start if that file is a mount of its own and there is no `--machine`.
