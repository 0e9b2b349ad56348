/*
 * One client sends up to three puts of one object without waiting for answers (client/chain.go, node/chain.go, register/chain.go).
 * Every tag under which a put is stored must be above every tag of the puts before it.
 *
 * Tags are small numbers, and an attempt may take any that its range allows: clocks and rivals are arbitrary.
 * Any step may be late for ever, which is also a death. The relay and the coordinator may begin the puts in any order.
 * The relay and the client may give an attempt up at any moment, and it still goes on.
 *
 * Taken from write.pml: a retry adopts the last proposed tag or takes one from its own range; once a put has
 * succeeded it gets no higher tag; and a put that begins after another has succeeded is stored above it.
 * Left out: batches with other clients' writes, reads, a third attempt by one retrier.
 *
 * With HAND_BACK, the relay gives a first attempt only part of the client's range, and the client's retry begins where that part ends.
 *
 * Planted bugs:
 *   NO_CEILING    a put that has been followed may take any second tag
 *   NO_INHERIT    a put that has no tag yet doesn't pass on its predecessor's bound
 *   NO_EVIDENCE   the coordinator takes a predecessor that it doesn't know for one that has succeeded
 *   RELAY_RETRY   the relay retries a put of a chain
 *   IN_DOUBT      the relay lets a put follow one that it has already retried
 *   CLIENT_RETRY  the client's retry may take a new tag, although a follower may have been applied
 *   SHORT_RANGE   the client lets a follower's range end before its predecessor's
 *   SHORT_PART    with HAND_BACK: the relay lets a follower's part end before its predecessor's
 *   OVERLAP       is no bug, but shows that all the puts can be stored before any has succeeded
 */
#ifndef N
#define N 3
#endif
#define UNTIL 5 /* where the client's first ranges end */
#ifdef SHORT_RANGE
#define until(v) (UNTIL - v)
#elif defined(HAND_BACK)
#define until(v) (IN(v, partial) -> PART : UNTIL)
#else
#define until(v) UNTIL
#endif
#define PART 3 /* where a relay's part of a range may end */
#define IN(v, set) ((set) >> (v) & 1)
#define max(a, b) ((a) > (b) -> (a) : (b))

mtype = { sent, open, ok, refused, retried };

mtype relay[N];         /* open: its first attempt is under way. refused: the client is told that nothing was done */
mtype coord[N];         /* that attempt */
bool follows[N];        /* it names its predecessor to the coordinator */
bool chained[N];        /* the relay doesn't retry it */
bool broken;            /* the client has retried, and sends no more followers */
byte partial;           /* a bit for each put whose attempts have had only that part */
byte valid[N];          /* what had succeeded when the put began, and so what any query finds */
byte tag[N], notBefore[N], followedAt[N]; /* at the coordinator */
byte settled;           /* the highest tag that has been called a success */
byte top[N], bottom[N]; /* the highest and lowest tag under which each put is stored */

inline store() {
	for (i : 0 .. N - 1) {
		assert(i >= w || top[i] < t);
		assert(i <= w || bottom[i] == 0 || t < bottom[i])
	}
	top[w] = max(top[w], t); bottom[w] = (bottom[w] == 0 || t < bottom[w] -> t : bottom[w]); i = 0
}
#define pick(lo, hi) t = lo; do :: t + 1 < hi -> t++ :: true -> break od; skip

#define before (w > 0 -> w - 1 : 0)
#define lowest max(max(valid[w], tag[w]) + 1, notBefore[w])
#ifdef NO_CEILING
#define ceiling until(w)
#else
#define ceiling (followedAt[w] > 0 && followedAt[w] < until(w) -> followedAt[w] : until(w))
#endif
#define didNothing(v) (v >= N || relay[(v) % N] == 0 || relay[(v) % N] == refused && top[(v) % N] == 0)

active [N] proctype Put() {
	byte w = _pid, t, i;
end:	do
	/* The client. A follower that has done nothing goes back to the queue, and is a later write. */
	:: d_step { relay[w] == 0 && (w == 0 || relay[before] != 0) && !broken -> relay[w] = sent }
	:: d_step {
#ifndef CLIENT_RETRY
		didNothing(w + 1) && didNothing(w + 2) &&
#endif
		relay[w] != 0 && (w == 0 || relay[w] != refused) && top[w] < until(w) ->
		broken = true; t = (IN(w, partial) -> max(PART, valid[w] + 1) : until(w)); store(); t = 0
	}
	:: d_step { tag[w] > 0 && relay[w] != refused && top[w] < tag[w] && !didNothing(w + 1) && relay[w] != ok -> /* a retry with followed set */
		broken = true; t = tag[w]; store(); t = 0
	}

	/* The relay. */
	:: d_step { relay[w] == sent -> relay[w] = refused }
#ifdef HAND_BACK
	:: d_step { relay[w] == sent && top[w] == 0 && (w == 0 || relay[before] == ok) -> relay[w] = open; coord[w] = sent; valid[w] = settled; partial = partial | 1 << w }
	:: d_step {
#ifndef SHORT_PART
		IN(before, partial) &&
#endif
		relay[w] == sent && top[w] == 0 && w > 0 && relay[before] == open ->
		relay[w] = open; coord[w] = sent; follows[w] = true; chained[w] = true; chained[before] = true; valid[w] = settled; partial = partial | 1 << w
	}
#endif
	:: d_step { relay[w] == sent && (w == 0 || relay[before] == ok) -> relay[w] = open; coord[w] = sent; valid[w] = settled }
	:: d_step {
#ifdef IN_DOUBT
		relay[w] == sent && w > 0 && (relay[before] == open || relay[before] == retried) ->
#else
		relay[w] == sent && w > 0 && relay[before] == open ->
#endif
		relay[w] = open; coord[w] = sent; follows[w] = true; chained[w] = true; chained[before] = true
	}
	:: d_step { relay[w] == open && (coord[w] == ok || coord[w] == refused) -> relay[w] = coord[w] }
	:: d_step {
#ifndef RELAY_RETRY
		!chained[w] &&
#endif
		relay[w] == open -> relay[w] = retried
	}
	:: atomic { relay[w] == retried && valid[w] + 1 < until(w) -> /* the retry stores a tag, and may succeed */
		pick(max(valid[w] + 1, tag[w]), until(w)); store();
		if
		:: t == top[w] -> relay[w] = ok; coord[w] = refused; settled = max(settled, t)
		:: true
		fi;
		t = 0
	}

	/* The coordinator. */
	:: d_step { coord[w] == sent -> coord[w] = refused } /* it has moved, restarted, or forgotten */
	:: d_step {
#ifdef NO_EVIDENCE
		coord[w] == sent && (!follows[w] || coord[before] != open) ->
#else
		coord[w] == sent && (!follows[w] || coord[before] == ok) ->
#endif
		coord[w] = open; valid[w] = settled
	}
	:: atomic { coord[w] == sent && follows[w] && coord[before] == open ->
#ifdef NO_INHERIT
		pick(tag[before] + 1, UNTIL);
#else
		pick(max(tag[before] + 1, notBefore[before]), UNTIL);
#endif
		coord[w] = open; valid[w] = settled; followedAt[before] = t; notBefore[w] = t; t = 0
	}
	:: atomic { coord[w] == open && top[w] == 0 && lowest < ceiling -> pick(lowest, ceiling); tag[w] = t; t = 0 } /* a guess, or a second tag */
	:: d_step { coord[w] == open && tag[w] > 0 -> t = tag[w]; store(); t = 0 }
	:: d_step { coord[w] == open && tag[w] > 0 && top[w] == tag[w] -> coord[w] = ok; settled = max(settled, tag[w]) }
	:: d_step { coord[w] == open && top[w] == 0 -> coord[w] = refused }
#ifdef OVERLAP
	:: d_step { top[0] && top[1] && top[N - 1] && !broken && settled == 0 -> assert(false) }
#endif
	od
}
