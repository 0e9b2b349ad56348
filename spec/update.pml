/*
 * Read-modify-writes on one object (internal/core/update/doc.go), racing a plain
 * write and the replacement of a member by a stand-in.
 *
 * The plain register is modelled elsewhere, so here it is one atomic variable that only
 * grows. A tag is 4 * (the plain write's number) + RMW. There are two updates. Sequencer
 * 0 runs update 0. Sequencer 1 runs either a retry of update 0, or update 1.
 * A message and its handling are one step, and any member may be left out of any phase.
 *
 * Members 0, 1 and 2 are the old configuration. In the new one, 3 stands in for 2.
 *
 * Sequencer 1 may be told of any proposal that its member can read only the tag.
 *
 * Here every outcome stays on record, and an update keeps its id. outcomes.pml has the window of
 * outcomes, failed conditions, and the retry under a new id. Neither model has pages of outcomes,
 * tombstone GC (create.pml), expiry (sweep.pml) or five copies. The turns among rivals only delay messages.
 *
 * The whole model takes minutes. -DNO_HANDOVER leaves out the handover. -DONE_PROPOSAL leaves
 * out the plain write, and the first sequencer's second proposal.
 *
 * Planted bugs:
 *   STALE_BASE   a sequencer's read began before its update did
 *   REDO         a sequencer forgets the outcomes when it moves on to a newer plain write
 *   NO_TRAVEL    promises and proposals are not copied by a fill
 *   MIXED_VIEWS  votes that were cast in different views make a quorum
 *   NO_REREAD    an adopted state that has no version is applied to an earlier read
 *   LOST_VERSION a damaged proposal is passed over though no plain write has overwritten it
 *   EARLY_REPLY  the caller is answered before the version is stored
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

byte stored;   /* the highest tag that a quorum holds */
byte told;     /* the highest tag that a caller has been given */

byte view[4], promised[4];
/* Each member's proposal: its number, its version or 0, and each update's tag or 0. */
byte number[4], version[4], outcome0[4], outcome1[4];

byte madeBy[8]; /* for each tag that was chosen, 1 + its update */
byte made[2];   /* for each update, its chosen tag */
bool begun[2];
byte toldAtStart[2];

inline pick() {
	if
	:: m = 0
	:: m = 1
	:: m = 2
	:: m = 3
	fi
}

/* A vote from a later view starts the count afresh. One from an earlier view is ignored. */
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

inline checkChosen(u, tag) {
	if
	:: tag > 0 ->
		assert(made[u] == 0 || made[u] == tag);         /* an update takes effect once */
		assert(madeBy[tag] == 0 || madeBy[tag] == u + 1); /* a version has one successor */
		assert(tag > toldAtStart[u]);                     /* after all that ended before it began */
		made[u] = tag;
		madeBy[tag] = u + 1
	:: else
	fi
}

inline propose() {
	do
	:: atomic {
		!isQuorum(votes, v) ->
		pick();
		if
		:: member(m) && promised[m] <= ballot ->
			promised[m] = ballot;
			if
			:: number[m] < mine -> number[m] = mine; version[m] = produced; outcome0[m] = out[0]; outcome1[m] = out[1]
			:: else
			fi;
			count()
		:: else
		fi;
		m = 0
	}
	:: atomic { isQuorum(votes, v) -> votes = 0; checkChosen(0, out[0]); checkChosen(1, out[1]); break }
	od
}

/* A read that begins after the answer must find the version. */
inline answer() { atomic { raise(told, out[u]); assert(stored >= told) } }

proctype Sequencer(byte ballot; byte u) {
	byte m, v, votes, base, adopted, produced, out[2], mine;

#ifdef STALE_BASE
	base = stored;
#endif
	atomic {
		if
		:: !begun[u] -> begun[u] = true; toldAtStart[u] = told
		:: else
		fi
	}
#ifndef STALE_BASE
	base = stored;
#endif

	do
	:: atomic {
		!isQuorum(votes, v) ->
		pick();
		if
		:: member(m) && promised[m] <= ballot ->
			promised[m] = ballot;
			if
			:: number[m] > adopted -> adopted = number[m]; produced = version[m]; out[0] = outcome0[m]; out[1] = outcome1[m]
#ifdef LOST_VERSION
			:: number[m] > adopted ->
#else
			:: number[m] > adopted && base / 4 > outcome0[m] / 4 -> /* its tag bounds its version */
#endif
				adopted = number[m]; produced = 0; out[0] = 0; out[1] = 0;
				if
				:: u == 0 -> goto refused /* and its ids */
				:: else
				fi
			:: else
			fi;
			count()
		:: else
		fi;
		m = 0
	}
	:: atomic { isQuorum(votes, v) -> votes = 0; break }
	od;

	atomic {
#ifndef NO_REREAD
		if
		:: adopted > 0 && produced == 0 -> base = stored
		:: else
		fi;
#endif
#ifdef REDO
		if
		:: base / 4 > produced / 4 -> out[0] = 0; out[1] = 0
		:: else
		fi;
#endif
		if
		:: base >= produced -> produced = 0
		:: else -> base = produced
		fi;
		if
		:: out[u] == 0 -> produced = base + 1; out[u] = produced
		:: else
		fi;
		mine = 2 * ballot; base = 0; adopted = 0
	}
	propose();

#ifdef EARLY_REPLY
	answer();
#endif
	raise(stored, produced);
	answer();

	/* The first sequencer goes on to a state without the version, which a quorum now holds. */
#ifndef ONE_PROPOSAL
	if
	:: ballot == 1 -> atomic { produced = 0; mine++ }; propose()
	:: else
	fi;
#endif
refused:
}

#ifndef ONE_PROPOSAL
active proctype PlainWrite() {
	raise(stored, 4);
	raise(told, 4)
}
#endif

inline copy(from) {
#ifndef NO_TRAVEL
	raise(promised[m], promised[from]);
	if
	:: number[from] > number[m] -> number[m] = number[from]; version[m] = version[from]; outcome0[m] = outcome0[from]; outcome1[m] = outcome1[from]
	:: else
	fi
#else
	skip
#endif
}

/* A member fills from two sealed old members. The stand-in is never filled, and votes all the same. */
inline fill() {
	if
	:: view[0] != OLD && view[1] != OLD -> copy(0); copy(1)
	:: view[m] != OLD && view[2] != OLD -> copy(2)
	fi
}

#ifndef NO_HANDOVER
active proctype Handover() {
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
		run Sequencer(1, 0);
		if
		:: run Sequencer(2, 0)
		:: run Sequencer(2, 1)
		fi
	}
}
