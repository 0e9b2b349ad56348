/* The write path of package register: one write W of one object with three copies, its first
 * attempt and its retry, a rival write, and a read. The retry may start at any moment, and the
 * first attempt runs on for as long as it likes, so it is also the late duplicate.
 *
 * A message is a step that its receiver takes at any later time, or never. A death is a server
 * that takes no more steps. Sets of servers are bit masks.
 *
 *   -DRESTART   one member restarts, and loses its vote log
 *   -DHANDOVER  server 3 replaces server 2, as a stand-in that starts empty
 *   -DCOLLECT   the rival is a delete, and its tombstone is collected
 *   -DLATE_VOTES  the guess may get its quorum of votes after its coordinator was cut off
 *   -DUNSYNCED  the member that accepts an offer says so before its sync, which a restart can forestall
 *   -DFIRST=n, -DRETRY=n, -DNO_READ   fix the coordinators, or leave the read out, to make a search smaller
 *
 * The properties are in reveal, acknowledge and store. Planted bugs are in write_test.go. */

/* Tags, in their order. */
#define GUESS  2 /* the first attempt's guess */
#define RIVAL  3
#define SECOND 4 /* the first attempt's second tag, still below its Until */
#define FRESH  6 /* the retry's own tag, at or above its From */

#ifdef HANDOVER
#define N 4
#else
#define N 3
#endif
#ifndef FIRST
#define FIRST 0
#endif
#ifdef RETRY
#define RETRIES(s) (s == RETRY)
#else
#define RETRIES(s) true
#endif
#define BIT(s) (1 << (s))
#define IN(s, set) ((set) >> (s) & 1)
#define SIZE(x) (IN(0, x) + IN(1, x) + IN(2, x) + IN(3, x))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define OLD 7
#define NEW 11
/* View 0 is OLD, view 1 is joint, and view 2 is NEW. */
#define MEMBERS(v) ((v) == 0 -> OLD : ((v) == 1 -> OLD | NEW : NEW))
/* A quorum of the span from view `from` to view `to`. */
#define QUORUM(set, from, to) (((from) == 2 || SIZE((set) & OLD) >= 2) && ((to) == 0 || SIZE((set) & NEW) >= 2))

/* What each server has on disk. */
byte held[N], view[N];
byte cutOff;       /* who has promised to cast no more votes for the first attempt */
byte pulled;
/* What each has in memory. */
byte voted[N];     /* the latest tag of the first attempt that it has voted for */
byte sawGuess;     /* who has been given a version with the tag GUESS */
byte vouches;      /* whose log says that GUESS was valid, though it came too late to be stored */
byte seen;         /* who may have had a part in W, or has inherited that mark in a fill */
byte forgot;       /* whose log is not complete for W */
byte sawDeparture; /* who reports that server 2 has left, and may have had a part in W */
byte unsynced[N];  /* a tag that it has accepted, and does not hold yet */
bool handedOn;     /* server 1 has the log of server 2 */

/* The world. */
byte stored = BIT(RIVAL); /* tags that some server has stored, so that a copy may arrive anywhere */
byte heldGuess;           /* who has had GUESS as its newest version, and so may have shown it */
byte guessView;
byte newest;              /* the latest view */
bool restarted, collected;

/* The client, and what the properties need. */
bool begun, retrying, ended;
bool rivalFirst; /* the rival could have been acknowledged before W began */
byte revealed;   /* the version under which W was read or acknowledged */

/* The read. Its coordinator is N while it isn't under way. */
byte reader = N;
bool barred;

/* Clients see W under one version, and it is the last that W is stored under. */
inline reveal(tag) {
	assert(revealed == 0 || revealed == tag);
	assert(tag != GUESS || !IN(SECOND, stored) && !IN(FRESH, stored));
	revealed = tag
}

/* W is ordered after a write that finished before W began, and is on two disks. */
inline acknowledge(tag) {
	reveal(tag);
	assert(!rivalFirst || tag > RIVAL);
	assert(collected || (held[0] >= tag) + (held[1] >= tag) + (held[2] >= tag) + (N > 3 && held[N - 1] >= tag) >= 2);
	ended = true
}

inline learn(s, v) {
	if :: v == 2 && view[s] < 2 -> sawDeparture = sawDeparture | seen & BIT(s) :: else fi;
	view[s] = MAX(view[s], v)
}

inline store(s, tag) {
	assert(!collected || tag > RIVAL); /* a deleted value never returns */
	if /* every message carries its sender's view, so a copy of GUESS brings the view that it was first stored in */
	:: tag == GUESS && !IN(GUESS, stored) -> guessView = view[s]
	:: tag == GUESS && IN(GUESS, stored) -> learn(s, guessView)
	:: else
	fi;
	stored = stored | BIT(tag);
	if :: tag == SECOND || tag == FRESH -> reveal(tag) /* nothing keeps a read from a valid tag */ :: else fi;
	if :: tag == GUESS -> sawGuess = sawGuess | BIT(s); heldGuess = heldGuess | (held[s] < GUESS -> BIT(s) : 0) :: else fi;
	if :: tag != RIVAL -> seen = seen | BIT(s) :: else fi;
	held[s] = MAX(held[s], tag)
}

/* The version may be stored anywhere from now on, whether or not it ever reaches this member's disk. */
#ifdef UNSYNCED
inline accept(s, tag) { unsynced[s] = held[s]; store(s, tag); held[s] = unsynced[s]; unsynced[s] = tag }
#else
inline accept(s, tag) { store(s, tag) }
#endif

/* A request from coordinator c to server s, and its answer. Each tells the other its view. */
inline exchange(c, s) { learn(s, view[c]); learn(c, view[s]) }

#define EACH(step) :: step(0) :: step(1) :: step(2) LAST(step)
#ifdef HANDOVER
#define LAST(step) :: step(3)
#else
#define LAST(step)
#endif
#define MEMBER(s, c) IN(s, MEMBERS(view[c]))

#ifdef NO_CUTOFF
#define CUT(s) false
#else
#define CUT(s) IN(s, cutOff)
#endif

/* A quorum of c's view holds the tag or a higher one. This allows more than collecting the evidence would. */
#ifdef VERDICT_IS_HOLDING
#define HOLDS(s, tag) (MAX(held[s], unsynced[s]) >= tag)
#else
#define HOLDS(s, tag) (held[s] >= tag)
#endif
#define HOLDERS(tag) (HOLDS(0, tag) | HOLDS(1, tag) << 1 | HOLDS(2, tag) << 2 | HOLDS(N - 1, tag) << (N - 1))
#define SETTLED(tag) QUORUM(HOLDERS(tag), view[c], view[c])

proctype first() {
	byte c, tag, base, votes;
	bool lost;

#define BEGIN(s) d_step { s == FIRST && IN(s, MEMBERS(view[s])) && !CUT(s) && !collected -> c = s; base = view[c]; votes = BIT(c); \
		tag = (held[c] < GUESS -> GUESS : SECOND); voted[c] = tag; seen = seen | BIT(c) }
	begun;
end0:	if EACH(BEGIN) fi;

	/* The offer, or queries that carry the proposal, visit one member after another. */
#define VOTE(s) d_step { MEMBER(s, c) && !IN(s, votes) && !CUT(s) && !collected && !QUORUM(votes, base, view[c]) -> exchange(c, s); \
		voted[s] = tag; seen = seen | BIT(s); votes = votes | BIT(s); lost = lost || tag == GUESS && held[s] > GUESS }
#define ACCEPT(s) d_step { MEMBER(s, c) && !IN(s, votes) && !CUT(s) && !collected && !lost && (tag != GUESS || held[s] < GUESS) && \
		QUORUM(votes | BIT(s), base, MAX(view[c], view[s])) -> exchange(c, s); voted[s] = tag; accept(s, tag) }
end1:	do
	EACH(VOTE)
	:: atomic { if EACH(ACCEPT) fi; votes = 0; base = 0; break }
	:: atomic { !lost && QUORUM(votes, base, view[c]) && !CUT(c) && !collected -> store(c, tag); votes = 0; base = 0; break }
#ifdef LATE_VOTES
#ifdef VOUCHES_EARLY
#define PROVED (!lost)
#else
#define PROVED (!lost && QUORUM(votes, base, view[c]))
#endif
	:: atomic { tag == GUESS && PROVED && CUT(c) -> vouches = BIT(c); votes = 0; base = 0; end3: false } /* it gives up */
#endif
	:: d_step { lost && QUORUM(votes, base, view[c]) && !CUT(c) && !collected -> /* refused, so it takes a second tag */
		tag = SECOND; lost = false; base = view[c]; votes = BIT(c); voted[c] = tag;
#ifdef HIDDEN_SECOND_TAG
		voted[c] = GUESS; store(c, tag)
#endif
	}
	od;

end2:	atomic { SETTLED(tag) && !collected ->
#ifdef LATE_ACK
		if :: !ended -> acknowledge(tag) :: else fi
#else
		if :: !retrying -> acknowledge(tag) :: else fi
#endif
	}
}

proctype retry() {
	byte c, tag, base, asked, complete, above, highest, earlier;
	bool valid, departed, inherited;

#define RETRY_AT(s) d_step { RETRIES(s) && begun && !ended && IN(s, MEMBERS(view[s])) -> c = s; base = view[c]; retrying = true }
end0:	if EACH(RETRY_AT) fi;

#ifdef BATCHED /* it shares the rival's tag, and is told a version just below that */
	d_step { held[0] >= RIVAL && held[1] >= RIVAL && !rivalFirst -> acknowledge(RIVAL) }
#endif

#ifdef NO_BAR
#define BAR(s) skip
#else
#define BAR(s) barred = barred || reader == s && held[s] > GUESS
#endif
#ifdef FORGETS
#define COMPLETE(s) BIT(s)
#else
#define COMPLETE(s) (BIT(s) & ~forgot)
#endif
#ifdef NO_DEPARTURES
#define DEPARTED(s) false
#else
#define DEPARTED(s) IN(s, sawDeparture)
#endif
	/* The inquiry starts again in each new view. A member may be asked again once it holds more. */
#define INQUIRE(s) d_step { MEMBER(s, c) && (s == c || asked != 0) && (!IN(s, asked) || IN(s, complete & ~above) && held[s] > GUESS) -> \
		exchange(c, s); cutOff = cutOff | BIT(s); BAR(s); \
		if \
		:: view[c] != base -> base = view[c]; asked = 0; complete = 0; above = 0; highest = 0; earlier = 0; valid = false; departed = false; inherited = false \
		:: else -> highest = (QUORUM(asked, base, base) -> highest : MAX(highest, held[s])); asked = asked | BIT(s); \
			complete = complete | COMPLETE(s); above = above | (held[s] > GUESS -> COMPLETE(s) : 0); \
			earlier = MAX(earlier, voted[s]); valid = valid || IN(s, sawGuess | vouches); departed = departed || DEPARTED(s); inherited = inherited || s == 1 && handedOn \
		fi }
#define MISSING(set) (SIZE(MEMBERS(base) & ~(set)) + (departed && !inherited))
#define INFORMED (view[c] == base && QUORUM(asked, base, base) && MISSING(complete) <= 1)

/* A coordinator that gives up tells the retrier its tag (Attempt.Prior), which makes up for missing reports. */
#define TOLD (vouches && earlier == GUESS && view[c] == base && QUORUM(asked, base, base))

#ifdef SILENT_SECOND_TAG
#define SHORTCUT (highest > earlier)
#else
#define SHORTCUT false
#endif
#ifdef AFTER_COLLECTION
#define FORGOTTEN false
#else
#define FORGOTTEN (collected && earlier == GUESS)
#endif
#if defined(REFUSED_IS_OVERWRITTEN)
#define VALID true
#elif defined(REFUSES_ITSELF)
#define VALID (earlier == SECOND || highest < GUESS)
#else
#define VALID (earlier == SECOND || valid || highest <= GUESS)
#endif
#ifdef REFUSES_ITSELF
#define UNREAD true
#else
#define UNREAD (MISSING(above) <= 1)
#endif
end1:	do
	EACH(INQUIRE)
	:: atomic { INFORMED && (earlier == 0 || !FORGOTTEN && (VALID || UNREAD) || SHORTCUT) || TOLD && !FORGOTTEN && VALID -> if
		:: earlier != 0 && VALID && !SHORTCUT -> tag = earlier
		:: else -> tag = FRESH
		fi;
		/* There is no third attempt, so the votes for the retry's tag can't matter, and are left out. */
		if :: held[c] < tag -> store(c, tag) :: else fi;
		base = 0; asked = 0; complete = 0; above = 0; highest = 0; earlier = 0; valid = false; departed = false; inherited = false; break }
	od;
end2:	atomic { SETTLED(tag) -> acknowledge(tag); c = 0; tag = 0 }
}

/* A read whose query finds nothing above GUESS, and which returns it. No other read can break a property. */
proctype read() {
	byte c, began;

#define KNOWING(v) ((view[0] == v) | (view[1] == v) << 1 | (view[2] == v) << 2 | (view[N - 1] == v) << (N - 1))
#define READ_AT(s) d_step { begun && IN(s, MEMBERS(view[s])) && held[s] <= GUESS && \
		QUORUM(~HOLDERS(RIVAL) & KNOWING(view[s]), view[s], view[s]) -> c = s; reader = s; began = view[s] }
#ifdef UNCONFIRMED_READ
#define CONFIRMED true
#else
#define CONFIRMED (heldGuess & ~BIT(c) & MEMBERS(began) & MEMBERS(view[c]))
#endif
end0:	if EACH(READ_AT) fi;
end1:	atomic { reader != N && SETTLED(GUESS) && MEMBER(c, c) && IN(c, sawGuess) && CONFIRMED && !barred ->
		reveal(GUESS); reader = N; c = 0; began = 0 }
}

init {
	atomic {
		run first(); run retry();
#if !defined(COLLECT) && !defined(NO_READ)
		run read()
#endif
	}

	/* Any stored version may reach any member, however late. The fence stops it after a collection. */
#define ARRIVE(s, tag) d_step { IN(tag, stored) && IN(s, MEMBERS(view[s])) && (!collected || tag > RIVAL) && \
		(held[s] < tag || tag == GUESS && !IN(s, sawGuess)) -> store(s, tag) }
#ifdef HANDOVER /* the valid tags are revealed when first stored, and their copies change no decision */
#define SPREAD(s) ARRIVE(s, GUESS) :: ARRIVE(s, RIVAL)
#else
#define SPREAD(s) ARRIVE(s, GUESS) :: ARRIVE(s, RIVAL) :: ARRIVE(s, SECOND) :: ARRIVE(s, FRESH)
#endif
end:	do
	:: d_step { !begun -> begun = true; rivalFirst = QUORUM(HOLDERS(RIVAL), newest, newest) }
	EACH(SPREAD)
#ifdef UNSYNCED
#define SYNC(s) d_step { unsynced[s] != 0 -> held[s] = MAX(held[s], unsynced[s]); unsynced[s] = 0 }
	EACH(SYNC)
#endif
#ifdef RESTART
	/* The durable time bound tells a restarted server whether it may have had a part in W. */
#define CRASH(s) d_step { !restarted && IN(s, seen) -> restarted = true; forgot = BIT(s); voted[s] = 0; unsynced[s] = 0; sawGuess = sawGuess & ~BIT(s); vouches = vouches & ~BIT(s); \
		if :: reader == s -> reader = N :: else fi }
	EACH(CRASH)
#endif
#ifdef COLLECT
	:: d_step { begun && !retrying && !collected && held[0] == RIVAL && held[1] == RIVAL && held[2] == RIVAL ->
		collected = true; unsynced[0] = 0; unsynced[1] = 0; unsynced[2] = 0; held[0] = 0; held[1] = 0; held[2] = 0 }
#endif
#ifdef HANDOVER
#ifdef NO_INHERITANCE
#define INHERIT(s, set, from) skip
#else
#define INHERIT(s, set, from) set = set | ((set & (from)) != 0) << s
#endif
	/* Servers 0 and 1 are filled, each from itself and one more sealed member: a for 1, and b for 0. Server 3 never is. */
#define FILL(s, a, b) INHERIT(s, cutOff, BIT(a) | BIT(b)); INHERIT(s, seen, BIT(a) | BIT(b)); \
		if :: MAX(held[a], held[b]) > held[s] -> pulled = MAX(held[a], held[b]); store(s, pulled); pulled = 0 :: else fi
#define INSTALL(a, b) d_step { newest == 1 -> newest = 2; learn(a, 1); learn(b, 1); \
		FILL(0, 0, b); FILL(1, 1, a); learn(0, 2); learn(1, 1) }
	:: d_step { newest == 0 -> newest = 1; view[3] = 1 }
	:: INSTALL(0, 1) :: INSTALL(2, 2)
	:: d_step { newest == 2 && view[1] < 2 -> learn(1, 2) }
	:: d_step { newest == 2 && view[2] < 2 -> learn(2, 2) }
	:: d_step { view[2] == 2 && view[1] == 2 && !handedOn -> handedOn = true;
#ifndef EMPTY_LOG
		voted[1] = MAX(voted[1], voted[2]); sawGuess = sawGuess | IN(2, sawGuess) << 1
#endif
	}
#endif
	od
}
