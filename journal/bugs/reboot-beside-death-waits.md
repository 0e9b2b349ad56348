# A rebooted server waits for a member whose disk has been set aside

**Open.** Crash or hang. Found by an outside tester.

**How it shows.** One of three servers reboots with an honest disk. Another comes back with an old one, sets it aside, and runs on under a new id. Every shard refuses, and `status` asks for `forget` of the former id.

**Cause.** Only an operator's word excuses a member from a catch-up. The server that keeps the set-aside disk knows that its former id will never answer, but nothing acts on that.

**Known fix.** That server should answer for its former id, and merge the disk as `forget` does. It must first rule out a twin that still runs under that id. This doesn't help after a wiped disk, which remembers no id.

**Test.** `TestARebootedServerAwaitsNoDiskThatIsSetAside`, in the simulator.
