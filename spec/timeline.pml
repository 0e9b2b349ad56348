/*
 * Lines of time (internal/mesh/clockline.go). Three servers have right wall clocks, and a cluster clock that leads them.
 * They stop, start, sync and hear each other in any order, and readings outlive their servers.
 *
 * A time is only its lead. A restart may lower it, since nothing tells how long the server was down. A server dates
 * an object when its line is settled and a peer has no newer one. The lead by which that is done must never grow.
 *
 * Left out: wrong wall clocks (clock.pml), lines that continue after a freeze, the intervals, and disputes between set clocks.
 */
#define N 3
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define LAST_LINE 5

byte line[N] = 2, lead[N] = 1, diskLine[N] = 2, diskLead[N] = 1;
bool set[N];
/* What each server last heard from a peer. A quorum is that peer and the server itself. */
mtype = { nothing, wall, saved, savedAndSame }
mtype heard[N] = nothing;
byte restarts = RESTARTS, dated = 1;

#define ODD(l) (l % 2 == 1)
#define SAVED(i) (diskLine[i] == line[i])
#ifdef VOUCH_TWICE
#define VOUCHED(i) false
#else
#define VOUCHED(i) (ODD(line[i]) && SAVED(i))
#endif

inline hear(i, j) {
	if
#ifdef CONTEST_ANY
	:: line[j] > line[i] && ODD(line[j]) && set[i] -> line[i] = line[j]
#else
	:: line[j] == line[i] + 1 && ODD(line[j]) && set[i] -> line[i] = line[j] /* it may become a rival (clockstray.go) */
#endif
	:: line[j] > line[i] && !set[j] -> set[i] = false; line[i] = line[j]; lead[i] = lead[j]
	:: line[j] > line[i] && set[j] && (!set[i] || lead[i] >= lead[j]) -> set[i] = true; line[i] = line[j]; lead[i] = lead[j]
	:: line[j] == line[i] && !set[i] ->
		if
		:: set[j] && !VOUCHED(i) -> set[i] = true; lead[i] = lead[j]
		:: else ->
#ifdef LATEST_RIVAL
			if :: lead[j] > lead[i] -> lead[i] = lead[j] :: else fi
#else
			if :: ODD(line[i]) && lead[j] < lead[i] || !ODD(line[i]) && lead[j] > lead[i] -> lead[i] = lead[j] :: else fi
#endif
		fi
	:: else
	fi;
	if
	:: ODD(line[i]) && line[j] == line[i] && SAVED(j) && set[i] && set[j] && lead[j] == lead[i] -> heard[i] = savedAndSame
	:: ODD(line[i]) && line[j] == line[i] && SAVED(j) && !set[i] -> heard[i] = saved
	:: !ODD(line[i]) && !set[i] -> heard[i] = wall
	:: else -> heard[i] = nothing
	fi
}

inline begin(i) {
	set[i] = true; heard[i] = nothing;
#if defined(UNSETTLED)
	line[i] = line[i] + 2
#elif !defined(ONE_LINE)
	line[i] = (line[i] + 1) | 1
#endif
}

active proctype world() {
	byte i, j;
	atomic { /* two have stopped, and the third may have too */
		if :: lead[0] = 0; diskLead[0] = 0 :: true fi;
		if :: lead[1] = 0; diskLead[1] = 0 :: true fi;
		if :: set[2] = true :: true fi
	}
	do
	:: atomic {
		select (i : 0 .. 2);
		if
		:: restarts > 0 ->
			restarts--; set[i] = false; line[i] = diskLine[i]; lead[i] = diskLead[i];
			heard[i] = nothing;
			if :: lead[i] > 0 -> lead[i]--; diskLead[i]-- :: true fi
		:: !SAVED(i) || !set[i] || !ODD(line[i]) -> diskLine[i] = line[i]; diskLead[i] = lead[i]
		:: line[i] < LAST_LINE && (heard[i] == wall || heard[i] == saved && SAVED(i)) -> begin(i)
		:: heard[i] == savedAndSame && SAVED(i) -> line[i]++; heard[i] = nothing
		:: true ->
			if :: j = (i + 1) % N :: j = (i + 2) % N fi;
			d_step { hear(i, j) };
			if
			:: set[i] && !ODD(line[i]) && line[j] <= line[i] && (lead[j] == lead[i] || line[j] < line[i]) ->
				assert(lead[i] <= dated); dated = lead[i]
			:: else
			fi
		fi;
		i = 0; j = 0
	}
	od
}
