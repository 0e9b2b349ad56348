/*
 * A tag that was taken alone, and is given up when the absent member returns (internal/core/reconfig/tentative.go).
 *
 * The members are A, B and C, and D replaces C. A has the write DAMAGED and can't read it. C may have it too,
 * and then it may have been acknowledged. A slow write with the lower tag SLOW may be stored anywhere at any
 * time, and counts whoever vouches for its tag or a higher one. B and D take the tag alone.
 *
 * Checked: a majority of the new members always holds what has been acknowledged, and once those copies have gone
 * back, the highest of their versions is no lower. That is the one to which A then retracts.
 *
 * Planted bugs:
 *   VOUCHES      an operation counts a tentative tag
 *   NO_WITNESS   a copy goes back without C's word
 *   OWN_FALLBACK it ignores C's version
 */
#define OLD     1
#define SLOW    2
#define DAMAGED 3
#define A 0
#define B 1
#define C 2
#define D 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte held[4], fallback[4], acknowledged = OLD;
bool tentative[4], polled[4], filled[4], wentBack[4];
bool sealed, installed;

#ifdef VOUCHES
#define vouches(s) (held[s] >= SLOW)
#else
#define vouches(s) (held[s] >= SLOW && !tentative[s])
#endif
#define oldMajority (vouches(A) + vouches(B) + vouches(C) >= 2)
#define newMajority (vouches(A) + vouches(B) + vouches(D) >= 2)

#define STORE(s) d_step { held[s] < SLOW -> held[s] = SLOW }
/* D pulls from B first, and so has B's version or B's tentative tag. */
#define FILL(s) d_step { sealed && !filled[s] -> filled[s] = true; tentative[s] = true; \
	fallback[s] = MAX(held[s], (tentative[B] && held[B] == DAMAGED -> fallback[B] : held[B])); held[s] = DAMAGED }
#ifdef OWN_FALLBACK
#define TESTIFY(s) d_step { tentative[s] && !polled[s] && held[C] < DAMAGED -> polled[s] = true }
#else
#define TESTIFY(s) d_step { tentative[s] && !polled[s] && held[C] < DAMAGED -> polled[s] = true; fallback[s] = MAX(fallback[s], held[C]) }
#endif
#ifdef NO_WITNESS
#define PROVEN(s) tentative[s]
#else
#define PROVEN(s) (tentative[s] && polled[s])
#endif
#define GO_BACK(s) d_step { PROVEN(s) -> tentative[s] = false; wentBack[s] = true; held[s] = fallback[s] }

init {
	atomic {
		held[A] = DAMAGED; held[B] = OLD; held[C] = OLD;
		if
		:: held[C] = DAMAGED; acknowledged = DAMAGED
		:: skip
		fi
	}
end:	do
	:: STORE(B) :: STORE(C) :: STORE(D)
	:: d_step { (installed -> newMajority : oldMajority && (!sealed || newMajority)) -> acknowledged = MAX(acknowledged, SLOW) }
	:: sealed = true
	:: FILL(B) :: FILL(D)
	:: d_step { filled[B] || filled[D] -> installed = true } /* A is filled too */
	:: TESTIFY(B) :: TESTIFY(D)
	:: GO_BACK(B) :: GO_BACK(D)
	:: installed -> assert(MAX(held[B], held[D]) >= acknowledged)
	od
}
