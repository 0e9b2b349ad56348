/*
 * One object is deleted by an update, so its tombstone has the old time of its value. Rounds of tombstone GC run, while
 * server X may lose its seat and join again. X's disk then goes back to any earlier moment, and no ledger notices.
 *
 * X may have saved views while it was muted, and have started again.
 *
 * The other members act as one. X either catches up as a member, or takes its seat back from a stand-in.
 *
 * Checked: X never passes with the value once the tombstone has gone, and its latest disk always passes.
 *
 * Planted bugs:
 *   FLOOR_OF_TAGS    a round's floor is just above its tombstones
 *   RECLAIM_BY_FENCE a reclaim looks only at the fence
 *   FLOOR_ALONE      a catch-up looks only at the floor
 *   HEARSAY          a start judges the disk by views that it saved while muted
 */
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define CONFIGS 8

typedef Disk { bool value; byte floor, config, past } /* config is the last that is known to have had the copy, and past is Record.Past */
Disk x, snapshot;

byte config = 1, floor, fence, collected, rounds; /* the other members' */
bool member = true, votedOut, deleted, dropped;

#ifdef FLOOR_OF_TAGS
#define above(f) MAX(f, 1)
#else
#define above(f) ((f) + 1)
#endif

#define hasFloor(d) (d.floor >= collected)
#ifdef HEARSAY
#define wasMember(d) (fence <= d.config + 1)
#else
#define wasMember(d) (fence <= (d.past -> d.past : d.config) + 1)
#endif
#if defined(RECLAIM_BY_FENCE)
#define passes(d) (wasMember(d) && (votedOut || hasFloor(d)))
#elif defined(FLOOR_ALONE)
#define passes(d) (hasFloor(d) && (!votedOut || wasMember(d)))
#else
#define passes(d) (hasFloor(d) && wasMember(d))
#endif

inline reconfigure() {
	config++;
	x.config = (member -> config : x.config)
}

active proctype cluster() {
	x.value = true; x.config = 1; snapshot.value = true; snapshot.config = 1;
end:	do
	:: atomic {
		if
		:: snapshot.value = x.value; snapshot.floor = x.floor; snapshot.config = x.config; snapshot.past = 0
		:: member -> /* the old disk starts, and saves a view that names X */
			snapshot.past = (snapshot.past -> snapshot.past : snapshot.config); snapshot.config = config
		:: deleted = true
		:: member && rounds < 3 -> rounds++; x.floor++ /* a round fails, and only X has heard of it */
		:: !votedOut && rounds < 3 && config < CONFIGS ->
			rounds++;
			floor = above((member -> MAX(floor, x.floor) : floor));
			if
			:: member -> x.floor = floor; x.value = x.value && !deleted
			:: else
			fi;
			reconfigure(); fence = config; collected = floor; dropped = deleted
		:: member && config < CONFIGS -> member = false; votedOut = true; reconfigure()
		:: votedOut && config < CONFIGS -> votedOut = false; reconfigure() /* the stand-in is complete */
		:: !member && config < CONFIGS -> member = true; votedOut = false; x.value = !deleted; x.floor = floor; reconfigure()
		fi;
		assert(!(member || votedOut) || !(passes(snapshot) && snapshot.value && dropped));
		assert(!member || passes(x)) }
	od
}
