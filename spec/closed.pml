/* A snapshot beside a restore (internal/core/update/closed.go).
 *
 * Commit 1 makes the place's mark, commit 2 writes more, and commit 3 deletes the mark. Consensus is one atomic step.
 * Members store chosen commits at any time, and a commit leaves the proposal once a quorum has it. The reader is
 * member 0, which may miss proposals. It must never show the place at revision 1 or 2.
 */
#define LAST 3
#define MARK_AT(revision) ((revision) == LAST -> LAST : ((revision) > 0 -> 1 : 0))
#define RAISE(to) if :: (to) > mark -> mark = (to) :: else fi

byte chosen, base, stored[3];
byte learned, learnedBase; /* by the reader's member */
byte mark;                 /* the revision of the mark's latest version that the snapshot knows */
byte heard;                /* the members that have answered its probe, as bits */
bool reading;

inline begin() {
	reading = true;
#ifdef KEEPS_PROBE
	mark = (heard != 0 -> mark : 0);
#else
	mark = 0; heard = 0;
#endif
	if :: MARK_AT(learned) > learnedBase -> RAISE(MARK_AT(learned)) :: else fi
}

active proctype sequencer() {
end:	do
	:: atomic { chosen < LAST -> chosen++ }
	:: atomic { (stored[0] > base) + (stored[1] > base) + (stored[2] > base) >= 2 -> base++ }
	od
}

active [3] proctype member() {
	byte self = _pid - 1;
end:	do
	:: atomic { stored[self] < chosen -> stored[self]++ }
	:: atomic { reading && !(heard & 1 << self) -> heard = heard | 1 << self; RAISE(MARK_AT(stored[self])) }
	od
}

#ifdef OWN_COPY
#define PROBED (heard & 1)
#else
#define PROBED (heard & heard - 1)
#endif
#ifdef NO_WAIT
#define CAUGHT_UP true
#else
#define CAUGHT_UP (learned >= mark)
#endif

active proctype reader() {
	bool missed;
end:	do
	:: atomic {
		learned < chosen || learnedBase < base ->
		missed = learned < base;
		if :: reading && MARK_AT(chosen) > learned && MARK_AT(chosen) > base -> RAISE(MARK_AT(chosen)) :: else fi;
		learned = chosen; learnedBase = base;
		if :: reading && missed -> begin() :: else fi
	}
	:: atomic { !reading -> begin() }
	:: atomic {
		reading && PROBED && CAUGHT_UP ->
		assert(mark == 1 || learned == 0 || learned == LAST);
		break
	}
	od
}
