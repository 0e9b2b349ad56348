# A release may refuse to run beside the one before

**The problem.** Until `c008a149` every build had wire version 4, and each change of protocol came with code for peers that lacked it: short pongs, a wall clock told differently to older servers, a catch-up that excused them,
a clock's line hidden in the ledger. That code had bugs of its own ([one](bugs/half-upgraded-loses-lead.md)), and every safety rule held only "once the last has been upgraded". This release changes the clock, the rescue of last copies and every message of a handover.

| option | why not |
| --- | --- |
| keep rolling upgrades | The prototype of [claims](clock-claims.md) did, and passed the rolling test. But the other changes would each need a second form, and no model or simulator runs the mixture |
| a release in between, which speaks both | The same code, and users upgrade twice |
| refuse before the disk is opened, by asking a peer | The first server of a whole restart has nobody to ask |

**The rule.** The wire version is 5, and the handshake refuses any other. That refusal existed, and had only been tested against a made-up version. To the protocol a mixed cluster is a partition, so it is safe whichever side has the majority.
A server that nobody has admitted exits after 2 s, with the remedy. One that has been admitted logs it.

**What was easy to miss.**

- Gossip's packets have no handshake. Two upgraded servers would have answered the others' pings, and each side would have listed the other as alive. So the packets have a new format too.
- A refused server must leave a disk that the old program opens, which refuses any record that it doesn't know. The clock's new record is written only beside a majority.
- `systemctl stop` drains, so "stop all, start all" would hang. `systemctl restart` everywhere works, since servers that come back early fail and are started again.
- Pods without a volume can't be restarted together at all. The script refuses.

**The cost.** An outage, of up to the 20 s for which a needed server puts off its restart, and then a cold start. With a lead, an old disk says only that there was one. So the upgrade needs every member, and leaves its outage out.

**The tests** are in `test/outside/upgrade_test.go`, and `./test.sh upgrade` also runs the older release's own outside check, with its three clients, against the new servers. The Helm script has only been run against stand-ins for `kubectl`.
