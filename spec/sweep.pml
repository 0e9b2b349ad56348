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

proctype Sweep() {
	byte m, v, votes, known;
	/* Any member may begin, unless the last ballot that it knows of is open. */
	atomic {
		pick();
		if
		:: open(m) || holds[m] -> goto objected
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
			:: objects(m) || holds[m] -> goto objected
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
