/*
 * A sequenced place above Paxos: trimming, snapshots, expiry, collected tombstones and recovery (core/update/doc.go).
 *
 * Three members. Transaction 1 puts x and y. Transaction 2 deletes x, as an expiry does, and transaction 3, which only the smaller searches have, puts y.
 * A version is the revision that made it. Proposal p has the transactions after base[p], up to rev[p].
 * update.pml shows that rival sequencers choose one sequence, so there is one sequencer here.
 *
 * Any member accepts or learns any proposal at any time, and copies any one object from another. Member 0 takes snapshots:
 * it asks a quorum for their proposals, and reads x and y from quorums of their own, in any order.
 *
 * -DCOLLECT has no y, and collects x's tombstone.
 * -DRECOVER has no snapshots. It checks that any one member's objects and proposal are the state after some transaction.
 * That holds only for a member which is in step. -DBEHIND shows a known limit: one that copies single objects can be torn.
 *
 * Planted bugs:
 *   NO_BARRIER   a snapshot doesn't wait for the proposals that a quorum has
 *   NO_GAP       it goes on although its member has missed transactions meanwhile
 *   TORN         it may include a version beyond those that its member has learned
 *   EARLY_TRIM   a transaction leaves the proposal once it is chosen
 *   SWEEP        x is deleted on expiry without the sequencer
 *   LATE_VOTES   (with COLLECT) a member learns a proposal by votes from before a collection
 *   QUORUM_TRIM  (with RECOVER) a transaction leaves the proposal before every member has stored it
 *   NO_PROPOSAL  (with RECOVER) a recovery ignores the survivor's proposal
 */
#if defined(RECOVER) || defined(COLLECT)
#define LAST 3
#else
#define LAST 2
#endif
#define max(a, b) ((a) > (b) -> (a) : (b))
#define raise(a, b) a = max(a, b)
#define two(v, t) ((v[0] >= t) + (v[1] >= t) + (v[2] >= t) >= 2)
#define all(v, t) (v[0] >= t && v[1] >= t && v[2] >= t)
#define xAt(r) ((r) > 2 -> 2 : (r))
#ifdef COLLECT
#define yAt(r) 0
#else
#define yAt(r) ((r) == 2 -> 1 : (r))
#endif
#define xIn(p) (xAt(rev[p]) > base[p] -> xAt(rev[p]) : 0)
#define yIn(p) (yAt(rev[p]) > base[p] -> yAt(rev[p]) : 0)
#define isState(a, b, r) (((a) == xAt(r) || (a) == 0 && xAt(r) == 2) && (b) == yAt(r))

#if defined(EARLY_TRIM)
#define mayTrim(r) (rev[chosen] >= r)
#elif defined(RECOVER) && !defined(QUORUM_TRIM)
#define mayTrim(r) (all(x, xAt(r)) && all(y, yAt(r)))
#else
#define mayTrim(r) (rev[chosen] >= r && two(x, xAt(r)) && two(y, yAt(r)))
#endif

byte rev[4], base[4], made, chosen;
byte accepted[3], x[3], y[3];
byte fence; /* the proposals up to this one were made before x's tombstone was collected */

byte learned;                       /* member 0's memory */
bool reading;                       /* its snapshot */
byte floor, overX, overY;
byte heard[3], found[3];            /* of the proposals, x and y; heard is 7 after a quorum */

inline endRead() {
	reading = false; floor = 0; overX = 0; overY = 0;
	heard[0] = 0; heard[1] = 0; heard[2] = 0; found[0] = 0; found[1] = 0; found[2] = 0
}

#ifdef LATE_VOTES
#define mayLearn(m, p) (p <= chosen && p <= accepted[m])
#else
#define mayLearn(m, p) (p <= chosen && p <= accepted[m] && p > fence)
#endif
#ifdef NO_GAP
#define skips(p) false
#else
#define skips(p) (base[p] > rev[learned])
#endif

inline learn(m, p) {
	raise(x[m], xIn(p)); raise(y[m], yIn(p));
	if
	:: m == 0 && p > learned ->
		if
		:: reading && !skips(p) -> raise(overX, xIn(p)); raise(overY, yIn(p))
		:: else -> endRead()
		fi;
		learned = p
	:: else
	fi
}

#define HEAR(i, m, v) :: d_step { reading && !(heard[i] & 1 << m) -> heard[i] = (heard[i] -> 7 : 1 << m); raise(found[i], v[m]) }
/* The second is a crash between the two stores. */
#define PROPOSAL(m, p) \
	:: d_step { p <= made && accepted[m] < p -> accepted[m] = p; \
		chosen = (two(accepted, 3) -> 3 : (two(accepted, 2) -> 2 : two(accepted, 1))) } \
	:: d_step { mayLearn(m, p) -> raise(x[m], xIn(p)) } \
	:: d_step { mayLearn(m, p) -> learn(m, p) }
#if defined(RECOVER) && !defined(BEHIND)
#define COPY(m, n)
#else
#define COPY(m, n) :: d_step { x[m] < x[n] -> x[m] = x[n] } :: d_step { y[m] < y[n] -> y[m] = y[n] }
#endif
#define MEMBER(m) \
	PROPOSAL(m, 1) PROPOSAL(m, 2) PROPOSAL(m, 3) COPY(m, (m + 1) % 3) COPY(m, (m + 2) % 3) \
	HEAR(0, m, accepted) HEAR(1, m, x) HEAR(2, m, y) \
	:: d_step { fence > 0 && x[m] == 2 -> x[m] = 0 }

#ifdef NO_BARRIER
#define caughtUp true
#else
#define caughtUp (learned >= found[0])
#endif
#ifdef TORN
#define whole true
#else
#define whole (max(found[1], found[2]) <= rev[learned])
#endif
#ifdef NO_PROPOSAL
#define survives(m, r) isState(x[m], y[m], r)
#else
#define survives(m, r) (r >= rev[accepted[m]] && isState(max(x[m], xIn(accepted[m])), max(y[m], yIn(accepted[m])), r))
#endif

active proctype Place() {
	do
	:: atomic { made < LAST -> made++; rev[made] = made; base[made] = base[made - 1];
		do
		:: mayTrim(base[made] + 1) -> base[made]++
		:: break
		od
	}
	MEMBER(0) MEMBER(1) MEMBER(2)
#ifdef COLLECT
	/* A collection changes the view twice. That voids earlier votes, and a snapshot starts again. */
	:: d_step { fence == 0 && all(x, 2) -> fence = made; endRead() }
#endif
#ifdef SWEEP
	:: d_step { two(x, 1) && x[1] == 1 -> x[1] = 2 }
#endif
#ifdef RECOVER
	:: assert(survives(2, 0) || survives(2, 1) || survives(2, 2) || survives(2, 3))
#else
	:: d_step { !reading -> reading = true; floor = rev[chosen]; overX = xIn(learned); overY = yIn(learned) }
	:: d_step { all(heard, 7) && caughtUp && whole ->
		assert(floor <= rev[learned] && isState(max(overX, found[1]), max(overY, found[2]), rev[learned]));
		endRead()
	}
#endif
	:: assert(x[1] <= xAt(rev[chosen])) /* only what is chosen is stored */
	od
}
