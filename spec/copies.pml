/*
 * Changes of the number of copies, one after another (internal/core/node/replication.go).
 *
 * Each of three servers has the register on its disk. Any server makes a change, and may die at any step of it,
 * with that step on some disks. Gossip spreads whatever a disk has. A tie of versions may go either way.
 *
 * Checked: a change that is confirmed has a higher version than every earlier one, finished or not.
 *
 * -DNO_PROMISE      a change is written straight after its query
 * -DOWN_PROMISE     a change is written once its own disk has the promise
 */

#define SERVERS 3
#define CHANGES 4

byte promised[SERVERS];
byte highestWritten; /* by any change so far, on any disk */

inline raise(server, to) {
	if
	:: promised[server] < to -> promised[server] = to
	:: else
	fi
}

active proctype operator() {
	byte change, self, other, version;
	for (change : 1 .. CHANGES) {
		select (self : 0 .. 2);
		select (other : 1 .. 2);
		other = (self + other) % SERVERS;
		raise(self, promised[other]); /* the query, of a majority */
		version = promised[self] + 1;
		raise(self, version);
#if !defined(NO_PROMISE)
		if
		:: goto interrupted
		:: skip
		fi;
#if !defined(OWN_PROMISE)
		select (other : 1 .. 2);
		other = (self + other) % SERVERS;
		raise(other, version);
#endif
#endif
		if
		:: highestWritten = (version > highestWritten -> version : highestWritten); /* on its own disk alone */
		   goto interrupted
		:: skip
		fi;
		select (other : 1 .. 2);
		other = (self + other) % SERVERS;
		raise(other, version);
		assert(version > highestWritten);
		highestWritten = version;
interrupted:
		select (self : 0 .. 2);
		select (other : 0 .. 2);
		raise(self, promised[other]) /* gossip */
	}
}
