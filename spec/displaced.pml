/*
 * The write-off of a place's proposal that has displaced a readable one (internal/core/update/displaced.go).
 *
 * Member 2 alone has a confirmed put, in its proposal. A later commit may have deleted the object, at the other two.
 * Member 2 takes the unreadable tag at any time, and at the latest when a GC has it compare. Rounds of GC come and go.
 * Once every member is fenced, any one stores what it has of the displaced proposal. The object must then exist, unless it was deleted.
 *
 * Planted bugs:
 *   ANY_ROUND   a round goes on at a member that has got the displaced proposal since the round began
 *   COLLECTS    the place's tombstones are collected beside a displaced proposal
 */
bool deleted, taken;
bool displaced[3], tombstone[3], fenced[3];
bool held[3], compared[3], spoilt[3], stays; /* of the round */

#define all(a) (a[0] && a[1] && a[2])
#define any(a) (a[0] || a[1] || a[2])

inline keep(m) {
	if
	:: !displaced[m] -> displaced[m] = true; fenced[m] = false;
#ifndef ANY_ROUND
		spoilt[m] = true
#endif
	:: else
	fi
}

proctype member(byte m) {
end:	do
	:: atomic { m == 2 && !taken -> taken = true; keep(m) }
	:: atomic { !held[m] && !spoilt[m] -> held[m] = true; tombstone[m] = any(tombstone);
#ifndef COLLECTS
		stays = stays || displaced[m]
#endif
	}
	:: atomic { all(held) && !compared[m] && (m != 2 || taken) ->
		if
		:: any(displaced) -> keep(m)
		:: else
		fi;
		compared[m] = !spoilt[m]
	}
	:: atomic { all(compared) -> fenced[m] = !spoilt[m]; tombstone[m] = tombstone[m] && stays }
	:: atomic { all(fenced) -> assert((displaced[m] && !tombstone[m]) == !deleted) }
	od
}

init {
	byte m;
	atomic {
		if
		:: deleted = true; tombstone[0] = true; tombstone[1] = true
		:: skip
		fi;
		run member(0); run member(1); run member(2)
	}
end:	do
	:: d_step { /* a new round */
		for (m : 0 .. 2) { held[m] = false; compared[m] = false; spoilt[m] = false };
		stays = false; m = 0
	}
	od
}
