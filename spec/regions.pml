/* One write in a space that survives a region, through HANDOVERS handovers, each of which replaces any member by any
 * other server (internal/core/register/regions.go, internal/core/reconfig/refresh.go). So the far copy may be replaced,
 * the home may move, and a configuration may lie in one region.
 *
 * A newcomer may be empty, as a stand-in is, or may come back with the copy that it has kept. The coordinator and each leaver may
 * be any number of views behind, and what they have heard may be of any age. Sets of servers are bit masks.
 *
 * Checked: once the write is acknowledged, copies in two regions have it at every moment. So whichever region is destroyed,
 * either a majority is left, or a recovery finds the write among the members and the leavers. */

#ifndef HANDOVERS
#define HANDOVERS 1
#endif

#define A 7  /* three servers */
#define B 24 /* two */
#define C 32 /* one */
#define regionOf(s) ((s) & A -> A : ((s) & B -> B : C))
#define inTwoRegions(set) (((set) & A) != (set) && ((set) & B) != (set) && ((set) & C) != (set))
#define several(set) (((set) & ((set) - 1)) != 0)

/* Epoch 2n is configuration n alone, and 2n+1 is joint with its successor. */
#define current(e) config[(e) / 2]
#define newest(e) config[((e) + 1) / 2]
#define members(e) (current(e) | newest(e))

byte config[HANDOVERS + 1];
byte epoch;  /* the latest that is decided */
byte knows;  /* the servers that have heard of it. The others know the one before, or less */
byte copies; /* the servers that have a copy */
byte holds;  /* those whose copy has the write */
byte filled;

byte view, heard; /* the coordinator's epoch, and who has told it that they hold the write */
bool stored, acknowledged;

byte leaver, leaverView, refreshed; /* one leaver at a time collects answers */
byte released;                      /* leavers that may drop their copies whenever they like */

inline pick(s, set) {
	if
	:: (set) & 1 -> s = 1
	:: (set) & 2 -> s = 2
	:: (set) & 4 -> s = 4
	:: (set) & 8 -> s = 8
	:: (set) & 16 -> s = 16
	:: (set) & 32 -> s = 32
	fi
}

/* s pulls from a majority of the current configuration, which thereby hears of the epoch. */
inline pull(s) {
	pick(t, current(epoch));
	t = current(epoch) & ~t;
	knows = knows | t | s;
	if :: t & holds -> holds = holds | s :: else fi
}

active proctype world() {
	byte s, t;
	atomic { config[0] = 1 | 2 | 8; copies = config[0]; knows = copies }
end:	do
	:: atomic { copies & ~holds & members(view) && !acknowledged -> pick(s, copies & ~holds & members(view)); holds = holds | s; s = 0 }
	:: atomic { holds & ~heard && !acknowledged -> /* a message brings its sender's view */
		pick(s, holds & ~heard);
		if :: s & knows -> view = epoch :: !(s & knows) && view + 1 < epoch -> view = epoch - 1 :: else fi;
		heard = heard | s; s = 0 }
	:: atomic { view < epoch && !acknowledged -> view = epoch }
	:: atomic { !stored && several(heard & current(view)) && several(heard & newest(view)) -> stored = true }
#if defined(QUORUM_WILL_DO)
	:: atomic { stored && !acknowledged ->
#elif defined(COUNT_FORMER_MEMBERS)
	:: atomic { stored && !acknowledged && inTwoRegions(heard) ->
#elif defined(NO_QUORUM)
	:: atomic { !acknowledged && inTwoRegions(heard & members(view)) ->
#else
	:: atomic { stored && !acknowledged && inTwoRegions(heard & members(view)) ->
#endif
		acknowledged = true; stored = true; heard = 0; view = 0 }

	:: atomic { epoch % 2 == 0 && epoch < 2 * HANDOVERS && several(knows & current(epoch)) -> /* agree */
		pick(s, 63 & ~current(epoch) & ~released & ~leaver); pick(t, current(epoch));
		if :: !(s & copies) -> heard = heard & ~s :: else fi; /* an earlier copy's word doesn't count for a new one */
		config[epoch / 2 + 1] = current(epoch) & ~t | s;
		copies = copies | s; epoch++; knows = 0; s = 0; t = 0 }
	:: atomic { epoch % 2 == 1 && newest(epoch) & ~filled -> pick(s, newest(epoch) & ~filled); pull(s); filled = filled | s; s = 0; t = 0 }
	:: atomic { several(filled) -> epoch++; knows = 0; filled = 0 } /* install */
	:: atomic { epoch % 2 == 0 && current(epoch) & ~knows -> pick(s, current(epoch) & ~knows); knows = knows | s; s = 0 }

	:: atomic { !leaver && copies & ~members(epoch) & ~released ->
		pick(leaver, copies & ~members(epoch) & ~released); leaverView = epoch; knows = knows | leaver }
	:: atomic { leaver && leaverView < epoch -> leaver = 0; leaverView = 0; refreshed = 0 }
	:: atomic { leaver && leaverView == epoch && current(epoch) & ~refreshed ->
		pick(s, current(epoch) & ~refreshed);
#ifndef ANSWER_WITHOUT_PULL
		pull(s);
#endif
		refreshed = refreshed | s; s = 0; t = 0 }
#ifdef MAJORITY_RELEASES
	:: atomic { leaver && several(refreshed) ->
#else
	:: atomic { leaver && (refreshed & regionOf(leaver) || inTwoRegions(refreshed)) ->
#endif
		released = released | leaver; leaver = 0; leaverView = 0; refreshed = 0 }
	:: atomic { released -> pick(s, released); released = released & ~s; copies = copies & ~s; holds = holds & ~s; s = 0 }

	:: atomic { acknowledged && !inTwoRegions(holds) -> assert(false) }
#ifdef NEVER_MOVES /* Spin must find a run in which the write outlives its first far copy */
	:: atomic { acknowledged && !(copies & 8) -> assert(false) }
#endif
	od
}
