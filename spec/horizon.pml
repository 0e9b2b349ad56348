/* Tombstone GC beside a stand-in and a server that returns: one object, which was
 * written and then deleted.
 *
 * A and B are members that stay. X is the member that is voted out, and S stands in
 * for it. A reconfiguration is one step, since standin.pml checks those. The network
 * may deliver the old value to anyone at any time, stamped with the last
 * configuration in which some copy had it.
 *
 * Checked: once a tombstone has been dropped, no member has the deleted value, and
 * every member has the floor that keeps its new tags above the tombstone's. */

#define A 0
#define B 1
#define X 2
#define S 3
#define ABSENT 0
#define VALUE 1
#define TOMBSTONE 2
#define IN(s, set) ((set) >> (s) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte number = 1, members = 7; /* the configuration */
byte has[4], fence[4], floor; /* floor is a set of servers */
byte holding;                 /* members that have taken step 1 of a GC in this configuration */
byte forgetIn;                /* the configuration in which step 3 may be taken */
byte sentIn = 1;              /* the stamp on the old value in the network */
byte joined;                  /* the configuration from which S was invited */
bool partial, kept, dropped;

#ifdef NO_OWN_FENCE /* the stand-in relies on its inviter's fence */
#define FENCE(s) fence[s]
#else
#define FENCE(s) (s == S && partial -> MAX(fence[s], joined) : fence[s])
#endif
#ifdef NO_HORIZON
#define INVITED(from) skip
#else
#define INVITED(from) fence[S] = MAX(fence[S], fence[from]); floor = floor | IN(from, floor) << S
#endif
#ifdef NO_FENCE_CHECK /* a kept copy may rejoin, whatever was collected without it */
#define UP_TO_DATE(from) true
#else
#define UP_TO_DATE(from) (fence[from] <= joined + 1) /* X was last a member of that configuration */
#endif

#ifdef WARMED_EARLIER /* a stand-in keeps what it warmed in an earlier view */
#define END_WARM_UP skip
#else
#define END_WARM_UP if :: joined == 0 -> has[S] = ABSENT; fence[S] = 0; floor = floor & ~(1 << S) :: else fi
#endif

#define PULL(to, from) has[to] = MAX(has[to], has[from]); fence[to] = MAX(fence[to], fence[from]); \
	floor = floor | IN(from, floor) << to
#define RECONFIGURE(to) members = to; number++; holding = 0

proctype server(byte me) {
end:	do
	:: d_step { IN(me, members) && has[me] == ABSENT && sentIn >= FENCE(me) -> has[me] = VALUE }
	:: d_step { IN(me, members) && has[me] == VALUE && sentIn < number -> sentIn = number }
	:: d_step { IN(me, members & ~holding) && !(me == S && partial) && forgetIn == 0 -> /* GC step 1 */
		has[me] = TOMBSTONE; floor = floor | 1 << me; holding = holding | 1 << me }
	:: d_step { holding == members -> END_WARM_UP; RECONFIGURE(members); forgetIn = number } /* step 2 */
	:: d_step { IN(me, members) && number == forgetIn && has[me] == TOMBSTONE -> /* step 3 */
		fence[me] = number; has[me] = ABSENT; dropped = true }

	:: d_step { IN(me, members) && joined == 0 -> PULL(S, me) } /* S warms, and keeps that if it is invited */
	:: d_step { me < X && joined == 0 -> /* I invite S to stand in for X */
		INVITED(me); joined = number; partial = true; kept = true; RECONFIGURE(11) }
	:: d_step { me < X && partial && IN(S, members) -> PULL(S, me); partial = false } /* backfill */
	/* X returns. Its copy is kept for as long as it likes, as if it never heard of the backfill. */
	:: d_step { me < X && kept && UP_TO_DATE(me) -> PULL(X, me); kept = false; RECONFIGURE(7) }
	od
}

#define HAUNTED(s) (IN(s, members) && (has[s] == VALUE || !IN(s, floor)))

init {
	atomic { has[A] = TOMBSTONE; has[B] = TOMBSTONE; has[X] = VALUE; /* X missed the delete */
		run server(A); run server(B); run server(X); run server(S) }
end:	atomic { dropped && (HAUNTED(A) || HAUNTED(B) || HAUNTED(X) || HAUNTED(S)) -> assert(false) }
}
