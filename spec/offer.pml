/* update/dating.go: member 0 sequences a place, and its clocks may just have stopped. Its proposal 1 depends on them. Proposal 2 doesn't,
 * but includes the first. Member 1 takes offers. Member 2 does too, or else gets a proposal only with the sequencer's vote, as a far copy
 * or an earlier release does. Any message may be lost or late, and the clock may be set right at any time. A rival prepares and adopts.
 *
 * Checked: no member stores what a stopped clock has decided, and the rival adopts whatever any member takes as chosen. */

bool stopped, overtaken, follows;
byte made;              /* the latest proposal, which has been offered */
bool checked;           /* an answer has borne the date out */
bool secondLooksRecent; /* the date on the second offer */
byte accepted[3], promised[3];
byte learned, adopted;
bool rival;

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define CHOSEN(p) ((accepted[0] >= p) + (accepted[1] >= p) + (accepted[2] >= p) >= 2)

inline store(member, p) { assert(!stopped); accepted[member] = MAX(accepted[member], p) }

#ifdef TAKES_OLD
#define RECENT(p) true
#else
#define RECENT(p) (!stopped || p == 2 && secondLooksRecent)
#endif
#ifdef OFFER_IS_VOTE
#define LEARNS(p) (CHOSEN(p) || accepted[1] >= p)
#else
#define LEARNS(p) CHOSEN(p)
#endif
#ifdef BREAKS_PROMISE
#define MAY_VOTE true
#else
#define MAY_VOTE (!promised[0])
#endif
#ifdef IGNORES_STAMP
#define BORNE_OUT true
#else
#define BORNE_OUT (!overtaken)
#endif

/* An offer that is late stays in memory. With the sequencer's vote it is a Propose. */
#define PROPOSAL(p) \
	:: atomic { made >= p && !promised[1] && RECENT(p) -> store(1, p) } \
	:: atomic { made >= p && !promised[2] && RECENT(p) && !follows -> store(2, p) } \
	:: atomic { accepted[0] >= p && !promised[1] -> store(1, p) } \
	:: atomic { accepted[0] >= p && !promised[2] -> store(2, p) } \
	:: atomic { made >= p && checked && MAY_VOTE -> store(0, p) } \
	:: atomic { LEARNS(p) -> learned = MAX(learned, p) }

/* A promise has the member's proposal, plus one. */
#define PROMISE(m) :: atomic { !promised[m] -> promised[m] = accepted[m] + 1 }

active proctype world() {
	atomic { if :: stopped = true :: skip fi; if :: follows = true :: skip fi; made = 1 }
end:	do
	:: atomic { made == 1 -> made = 2;
#ifdef OWN_DATE
		secondLooksRecent = overtaken;
#endif
#ifdef FOLLOWER_VOTES
		if :: !promised[0] -> store(0, 2) :: else fi
#endif
	}
	:: stopped -> overtaken = true /* by a pong */
	:: atomic { !checked -> overtaken = stopped; if :: BORNE_OUT -> checked = true :: else fi } /* an answer, behind its stamp */
	PROPOSAL(1) PROPOSAL(2)
	PROMISE(0) PROMISE(1) PROMISE(2)
	:: atomic { !rival && (promised[0] > 0) + (promised[1] > 0) + (promised[2] > 0) >= 2 ->
		rival = true; adopted = MAX(promised[0], MAX(promised[1], promised[2])) - 1 }
	:: assert(!rival || adopted >= learned)
	:: assert(!follows || accepted[2] <= accepted[0]) /* what blind.pml assumes */
	od
}
