/*
 * A sweep of an expired object (internal/core/expiry/sweep.go), racing updates that
 * would renew it, and the replacement of a member by a stand-in.
 *
 * A version is its RMW, and is either live or a tombstone. Version 1 has an expiry. Sequencer 1
 * has had it chosen and stored. It may renew it under the same ballot, and may close that
 * ballot. Sequencers 2 and 3 prepare ballots of their own. Their clocks are behind, so they
 * renew version 1 unless a promise binds them. The sweep's clock is ahead.
 * The register and the views are as in update.pml.
 *
 * With -DPLAIN, version 1 is a plain write's, and there is no sequencer 1. The write may have reached only
 * one member. Its retry moves it to a new tag if a majority has a later write, and never saw version 1.
 * Version 1 must then have no successor: a reader who saw its tombstone would see the value arrive afterwards.
 *
 * The whole model is too large to search. -DNO_HANDOVER leaves out the handover. -DONE_RIVAL leaves out
 * sequencer 3, and -DNO_RIVAL sequencer 2 too. With -DCLOSED, sequencer 1 has closed its ballot already.
 *
 * Planted bugs:
 *   UNBOUND         a sequencer ignores Horizon.Expired
 *   ONLY_PROPOSALS  a member objects to a later proposal, but not to a later promise
 *   OWN_BALLOT      a member agrees if its own last ballot is closed, though the sweep hadn't heard of that
 *   EARLY_CLOSE     a ballot is closed before its last version is stored
 *   NO_TRAVEL       Horizon.Expired is not copied by a fill
 *   MIXED_VIEWS     answers that were given in different views make a quorum
 *   UNSEEN          a member agrees to sweep a version that it doesn't have
 *   TWO_EXPIRIES    each attempt at the plain write dates the expiry by its own clock, and not by the tag
 */
#define OLD 0
#define JOINT 1
#define NEW 2

#define has(set, m) ((set >> m) & 1)
#define oldMajority(set) (has(set, 0) + has(set, 1) + has(set, 2) >= 2)
#define newMajority(set) (has(set, 0) + has(set, 1) + has(set, 3) >= 2)
#define isQuorum(set, v) ((v == NEW || oldMajority(set)) && (v == OLD || newMajority(set)))
#define member(m) (m < 2 || m == 2 && view[m] != NEW || m == 3 && view[m] != OLD)
#define raise(x, y) x = (y > x -> y : x)

/* What follows version 1. */
#define RENEWED 1
#define DELETED 2
byte successor;
bool holds[4]; /* the member has stored the renewed version */

byte view[4];
byte promised[4]; /* twice the ballot, plus one if it is closed */
byte accepted[4], value[4]; /* the ballot of the latest proposal, and its successor if it has one */
bool expired[4];

bool seen[4]; /* the member has stored version 1 */
bool passed[4]; /* it has stored a later plain write */
bool moved; /* the retry has taken a new tag */
#define mostOf(a) (a[0] + a[1] + a[2] >= 2)

inline pick() {
	if
	:: m = 0
	:: m = 1
	:: m = 2
	:: m = 3
	fi
}

inline count() {
	if
	:: view[m] > v ->
		v = view[m];
#ifndef MIXED_VIEWS
		votes = 0;
#endif
		votes = votes | 1 << m
	:: view[m] == v -> votes = votes | 1 << m
	:: else
	fi
}

inline decide(what) {
	assert(successor == 0 || successor == what); /* a tag has one value */
	assert(!moved);
	successor = what
}

inline propose() {
	do
	:: atomic {
		!isQuorum(votes, v) ->
		pick();
		if
		:: member(m) && promised[m] / 2 <= ballot && accepted[m] <= ballot -> accepted[m] = ballot; value[m] = mine; count()
		:: else
		fi;
		m = 0
	}
	:: atomic { isQuorum(votes, v) -> votes = 0; decide(mine); break }
	od
}

/* Any members may hear that the ballot is closed. */
inline close() {
	do
	:: atomic { pick(); raise(promised[m], 2 * ballot + 1); m = 0 }
	:: break
	od
}

proctype First() {
	byte m, v, votes, ballot = 1, mine = RENEWED;
	if
	:: propose();
#ifndef EARLY_CLOSE
	   do
	   :: atomic {
		!isQuorum(votes, v) ->
		pick();
		if
		:: member(m) -> holds[m] = true; count()
		:: else
		fi;
		m = 0
	   }
	   :: atomic { isQuorum(votes, v) -> votes = 0; break }
	   od
#endif
	:: true
	fi;
	close()
}

proctype Sequencer(byte ballot) {
	byte m, v, votes, adopted, mine;
	bool bound;
#ifdef PLAIN
end:	mostOf(seen); /* it reads first, and a read returns only what a majority has seen */
#endif
	do
	:: atomic {
		!isQuorum(votes, v) ->
		pick();
		if
		:: member(m) && promised[m] / 2 <= ballot && accepted[m] <= ballot ->
			raise(promised[m], 2 * ballot);
			if
			:: accepted[m] > adopted || accepted[m] == adopted && value[m] > 0 -> adopted = accepted[m]; mine = value[m]
			:: else
			fi;
#ifndef UNBOUND
			bound = bound || expired[m];
#endif
			count()
		:: else
		fi;
		m = 0
	}
	:: atomic {
		isQuorum(votes, v) ->
		if
		:: mine == 0 -> mine = (bound -> DELETED : RENEWED)
#ifdef TWO_EXPIRIES
		:: mine == 0 -> mine = RENEWED /* the copy that it read expires after Horizon.Expired */
#endif
		:: else
		fi;
		votes = 0; adopted = 0; bound = false;
		break
	}
	od;
	propose()
}

#define last(m) (2 * accepted[m] > promised[m] -> 2 * accepted[m] : promised[m])
#define open(m) (last(m) > 0 && last(m) % 2 == 0)
#if defined(OWN_BALLOT)
#define objects(m) open(m)
#elif defined(ONLY_PROPOSALS)
#define objects(m) (2 * accepted[m] > known)
#else
#define objects(m) (last(m) > known)
#endif

#ifdef UNSEEN
#define lacks(m) passed[m]
#else
#define lacks(m) (!seen[m] || passed[m])
#endif

#ifdef PLAIN
#define unseen(m) (passed[m] && !seen[m])
#define unseenIn(m, v) (unseen(m) && view[m] == v)

proctype Writes() {
	byte m;
end:
	do
	:: atomic { pick(); seen[m] = seen[m] || !passed[m]; m = 0 }
	:: atomic { pick(); passed[m] = true; m = 0 }
	:: atomic {
		/* An inquiry that hears of the handover counts the newcomer and the leaver too. */
		unseenIn(0, OLD) + unseenIn(1, OLD) + unseenIn(2, OLD) >= 2 || unseen(0) + unseen(1) + unseen(2) + unseen(3) >= 3 ->
		assert(successor == 0);
		moved = true;
		break
	}
	od
}
#endif

proctype Sweep() {
	byte m, v, votes, known;
	/* Any member may begin, unless the last ballot that it knows of is open. */
	atomic {
		pick();
		if
		:: open(m) || holds[m] || !seen[m] -> goto objected
		:: else -> known = last(m); m = 0
		fi
	}
	do
	:: atomic {
		!isQuorum(votes, v) ->
		pick();
		if
		:: member(m) ->
			expired[m] = true;
			if
			:: objects(m) || holds[m] || lacks(m) /* an objection is only a missing vote */
			:: else -> count()
			fi
		:: else
		fi;
		m = 0
	}
	:: atomic { isQuorum(votes, v) -> decide(DELETED); break }
	od;
objected:
	skip
}

inline copy(from) {
	raise(promised[m], promised[from]);
	holds[m] = holds[m] || holds[from];
	seen[m] = seen[m] || seen[from] && !passed[from] && !passed[m];
	passed[m] = passed[m] || passed[from];
#ifndef NO_TRAVEL
	expired[m] = expired[m] || expired[from];
#endif
	if
	:: accepted[from] > accepted[m] || accepted[from] == accepted[m] && value[from] > 0 -> accepted[m] = accepted[from]; value[m] = value[from]
	:: else
	fi
}

inline fill() {
	if
	:: view[0] != OLD && view[1] != OLD -> copy(0); copy(1)
	:: view[m] != OLD && view[2] != OLD -> copy(2)
	fi
}

#ifndef NO_HANDOVER
proctype Handover() {
	byte m, filled;
	view[3] = JOINT;
	do
	:: atomic { view[0] == OLD -> view[0] = JOINT }
	:: atomic { view[1] == OLD -> view[1] = JOINT }
	:: atomic { view[2] == OLD -> view[2] = JOINT }
	:: atomic { !has(filled, 0) && view[0] == JOINT && view[1] + view[2] > OLD -> m = 0; fill(); filled = filled | 1; m = 0 }
	:: atomic { !has(filled, 1) && view[1] == JOINT && view[0] + view[2] > OLD -> m = 1; fill(); filled = filled | 2; m = 0 }
	:: filled == 3 -> break
	od;
	view[3] = NEW;
	if
	:: view[0] = NEW; view[1] = NEW
	:: view[1] = NEW; view[0] = NEW
	fi
}
#endif

init {
	atomic {
#ifdef PLAIN
		if
		:: seen[0] = true
		:: seen[2] = true
		fi;
		run Writes();
#else
		seen[0] = true; seen[1] = true; seen[2] = true; seen[3] = true;
		/* Any majority may have accepted version 1. */
		if
		:: promised[0] = 2; promised[1] = 2; accepted[0] = 1; accepted[1] = 1
		:: promised[0] = 2; promised[2] = 2; accepted[0] = 1; accepted[2] = 1
		fi;
#ifdef CLOSED
		promised[0] = 3;
#else
		run First();
#endif
#endif
		run Sweep();
#ifndef NO_RIVAL
		run Sequencer(2);
#ifndef ONE_RIVAL
		run Sequencer(3);
#endif
#endif
#ifndef NO_HANDOVER
		run Handover()
#endif
	}
}
