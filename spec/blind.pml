/* Package update, blind.go: one place on four members at home and a far copy. It has an object with a time to live.
 * Three ballots, one after another, each make a proposal that reaches any members. A proposal may renew the object, or expire it.
 *
 * Checked: once an expiry is chosen that needs no second region, the far copy holds no renewal. */

#define FAR 4
#define HAS(set, s) (((set) >> (s)) & 1)
#define COUNT(x) (HAS(x, 0) + HAS(x, 1) + HAS(x, 2) + HAS(x, 3) + HAS(x, 4))

mtype = { live, renewed, expired, marked, seeing, blind, doubtful };

/* Each member's proposal. */
byte ballot[5];
mtype object[5] = live;
mtype sight[5] = seeing;

inline subset(set) {
	i = 0;
	do :: i < 5 -> if :: !HAS(set, i) -> set = set | (1 << i) :: true fi; i++ :: else -> break od
}

active proctype sequencers() {
	byte b, owner, set, top, i;
	mtype next, sees;
	bool stored, shown;
	do
	:: atomic {
		b < 3 -> b++;
		select(owner : 0 .. 3);
		set = 1 << owner; subset(set);
		set = (COUNT(set) >= 3 -> set : 31); /* those that promise */
		top = owner; i = 0;
		do :: i < 5 -> top = (HAS(set, i) && ballot[i] > ballot[top] -> i : top); i++ :: else -> break od;
#ifdef NOT_INHERITED
		sees = seeing;
#else
		sees = sight[top];
#endif
		if
#if defined(NEVER_DOUBTS)
		:: sees == seeing && (set & 15) != 15 -> sees = blind
#elif !defined(NEVER_BLIND)
		:: sees == seeing && (set & 15) != 15 -> sees = (object[top] == marked && !stored -> doubtful : blind)
#endif
		:: else
		fi;
		if
		:: next = object[top]
		:: object[top] == live -> next = renewed
		:: object[top] == live -> next = (sees == seeing -> marked : expired)
		fi;
		set = 1 << owner; owner = 0; top = 0
	};
	atomic {
		subset(set); /* those that accept */
		/* With the far copy's vote the sequencer may propose again, and is no longer blind. */
		if :: HAS(set, FAR) && sees != seeing -> sees = seeing :: true fi;
		d_step {
			i = 0;
			do
			:: i < 5 -> if :: HAS(set, i) -> ballot[i] = b; object[i] = next; sight[i] = sees :: else fi; i++
			:: else -> break
			od;
			stored = stored || next == marked && COUNT(set) >= 3;
			shown = shown || next == marked && sees != doubtful && COUNT(set) >= 3;
			assert(!shown || object[FAR] != renewed);
			set = 0; next = live; sees = seeing
		}
	}
	:: b == 3 -> break
	od
}
