/*
 * One object of a shard that survives a region, while its far seat passes back and forth between two
 * servers (internal/core/reconfig/release.go, marks.go and sift.go). Two members are at home.
 *
 * A version is a number, and 0 is no record. A copy without a seat is an orphan, whether it is a
 * former member's or a warm-up that was given up. Gossip is left out: any step may happen at any time.
 *
 * Checked: some disk outside the home always has the acknowledged version or a later one, and the
 * mark names that disk if it is not the member's. No member gets back a value that has been collected.
 */

#define VERSIONS 4
#define MAX(a, b) (a > b -> a : b)

mtype = { none, warming, warmed, orphan, compared, sifted };

byte home[2], far;   /* the members' copies */
byte other;          /* that of the server without a seat */
mtype role = none;   /* and what it is */
bool marked;         /* the far member has yet to catch up, and its mark names the other server */
bool refreshed;      /* the far member has answered the orphan */
bool unshared;       /* the first member that the orphan has asked lacks its version */

byte made, acked;
byte collected;      /* every version up to this one has been deleted, and its tombstone dropped */

inline newView() {
	refreshed = false; unshared = false;
#ifndef SIFTED_FOR_EVER
	role = (role == none -> none : orphan)
#else
	role = (role == none || role == sifted -> role : orphan)
#endif
}

inline write(i) {
	made++; home[i] = made; far = made; acked = made
}

/* The home fills from itself, and installs the successor alone. */
inline handOver(i) {
	home[0] = MAX(home[0], home[1]); home[1] = home[0];
	i = far; far = other; other = i; i = 0;
#ifndef UNMARKED
	marked = true;
#else
	marked = role != warmed;
#endif
	role = orphan; newView()
}

active proctype world() {
	byte spare;
end:	do
	:: atomic { made < VERSIONS -> write(0) }
	:: atomic { made < VERSIONS -> write(1) }
	:: atomic { made < VERSIONS -> made++; far = made } /* a write that never finishes */
	:: atomic { !marked && made > collected -> /* a delete and its collection, which needs every member */
		collected = made; acked = 0; home[0] = 0; home[1] = 0; far = 0; newView() }

	:: atomic { role == none -> role = warming }
#ifndef UNSIFTED
	:: atomic { role == sifted -> role = warming; refreshed = false }
#else
	:: atomic { role == orphan -> role = warming; refreshed = false }
#endif
	:: atomic { role == warming -> other = MAX(other, home[0]); role = warmed }
	:: atomic { role == warming || role == warmed -> role = orphan }
	:: atomic { role == warming || role == warmed -> handOver(spare) } /* a stand-in, or a newcomer */

	/* The far member pulls from a majority, for its mark or for the orphan. */
	:: atomic { marked -> far = MAX(far, home[1]); marked = false; newView() }
	:: atomic { role == orphan -> far = MAX(far, home[1]); refreshed = true }

	:: atomic { role == orphan -> other = MAX(other, home[0]); unshared = other != home[0]; role = compared }
	:: atomic { role == compared ->
		if
		:: spare = home[1]
		:: spare = far
		fi;
		if
#ifndef DROP_FIRST
		:: unshared && other != spare -> other = MAX(home[0], spare)
#else
		:: unshared && other != spare -> other = 0
#endif
		:: else
		fi;
		spare = 0; unshared = false; role = sifted }

#ifndef WORD_OF_HOME
	:: atomic { role == orphan && refreshed -> other = 0; role = none; refreshed = false }
#else
	:: atomic { role == orphan -> other = 0; role = none; refreshed = false }
#endif
	:: atomic { !marked -> other = 0; role = none; refreshed = false } /* it has stopped, and the status clears its disk */

	:: assert(far >= acked || marked && other >= acked)
	:: assert(far == 0 || far > collected)
	od
}
