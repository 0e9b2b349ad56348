# An add that was retried across an upgrade counted twice

**Seen** in `TestUpgrade`, on an overloaded machine: adds that were under way when the servers of `c008a149` were killed had each been applied twice after the new ones started.

**The cause.** A server derives a chained update's id from the client's id alone, so that a follower can name it. Any other update's id also covers its arguments.
New clients marked every add as chained. An old server ignored the mark, so the retry reached a new server under another id, and found no outcome on record.

**The fix.** A write is chained only if the server of its first attempt offers chains. The conformance rule *a retry after an upgrade is in no chain* failed in all three clients before it.
The other direction needs no rule, since a cluster that has served as the new release never goes back.

Neither the models nor the simulator have two releases, so only a test with the old program could find this.
