/* Package node, flush.go: a plain write of unknown outcome may reach any member at any time, and a
 * server that has it may send it on. Its client flushes it, before, during or after a handover
 * from servers 0, 1 and 2 to servers 0, 1 and 3. Messages may be late without limit.
 *
 * Checked: once the flush has succeeded, the write is on a majority, or no member ever has it. */

#define OLD 1
#define JOINT 2
#define NEW 3
#define MEMBER(s, e) (e == JOINT || s != (e == OLD -> 3 : 2))
#define LATEST (epoch[0] == NEW || epoch[1] == NEW || epoch[2] == NEW || epoch[3] == NEW -> NEW : OLD)
#define HOLDERS (has[0] + has[1] + has[(LATEST == NEW -> 3 : 2)])

byte epoch[4] = OLD;
bool has[4], cut[4];
byte pulled[4]; /* by puller: a bit for each old member whose state it has, or 7 for a majority */
byte flushing, answered;
bool flushed;

/* Whoever has the write may have sent it on. A message from an older view needs only that. */
#define SENT (has[0] || has[1] || has[2] || has[3])
#define SENT_IN_NEW (has[0] && epoch[0] == NEW || has[1] && epoch[1] == NEW || has[3] && epoch[3] == NEW)
#define FILLED(s) (pulled[s] == 7)

inline store(s) {
	has[s] = true;
	assert(!flushed || !MEMBER(s, LATEST) || HOLDERS >= 2)
}

/* An old member answers only once it is in the joint view. */
inline pull(from) {
	epoch[me] >= JOINT && me != 2 && !FILLED(me) && epoch[from] >= JOINT;
	pulled[me] = pulled[me] | 1 << from;
	if :: pulled[me] == 3 || pulled[me] > 4 -> pulled[me] = 7 :: else fi;
#ifndef CUTOFF_STAYS_BEHIND
	cut[me] = cut[me] || cut[from];
#endif
	if :: has[from] -> store(me) :: else fi
}

/* A member's write-back, to a majority of both configurations. It is one step, as a failure only fails the flush. */
inline spread() {
	if :: has[0] = true :: has[1] = true fi;
	if :: has[0] = true; has[1] = true :: has[2] = true; has[3] = true fi
}

proctype server(byte me) {
end:	do
	/* The client's attempt, at a coordinator. */
	:: atomic { MEMBER(me, epoch[me]) && (me != 3 || FILLED(me)) && !cut[me] -> store(me) }
	:: atomic { MEMBER(me, epoch[me]) && SENT_IN_NEW -> store(me) }
#ifdef HEAR_FORMER_MEMBERS
	:: atomic { MEMBER(me, epoch[me]) && SENT -> store(me) }
#else
	:: atomic { MEMBER(me, epoch[me]) && SENT && !(cut[me] && epoch[me] == NEW) -> store(me) }
#endif

	:: atomic { epoch[me] == OLD -> epoch[me] = JOINT }
	:: atomic { pull(0) }
	:: atomic { pull(1) }
	:: atomic { pull(2) }
	:: atomic { epoch[me] == JOINT && FILLED(0) + FILLED(1) + FILLED(3) >= 2 -> epoch[me] = NEW }

	:: atomic { flushing && MEMBER(me, flushing) && !(answered & 1 << me) ->
#ifndef NO_PROMISE
		cut[me] = true;
#endif
		if
#ifdef ANY_EPOCH
		:: epoch[me] >= flushing && (flushing == OLD || FILLED(me)) ->
#elif defined(INCOMPLETE_COPY)
		:: epoch[me] == flushing ->
#else
		:: epoch[me] == flushing && (flushing == OLD || FILLED(me)) ->
#endif
			if :: has[me] -> spread() :: else fi;
			answered = answered | 1 << me
		:: else
		fi }
	od
}

init {
	atomic { run server(0); run server(1); run server(2); run server(3) }
	if :: flushing = OLD :: flushing = NEW fi;
end:	atomic {
#ifdef A_MAJORITY_WILL_DO
		(answered & 3) == 3;
#else
		answered == (flushing == OLD -> 7 : 11);
#endif
		flushed = true;
		assert(HOLDERS != 1)
	}
}
