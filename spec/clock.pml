/*
 * Who may set the cluster clock (internal/core/clock). Three servers are the members of every shard, and a
 * fourth holds none. One member's wall clock is wrong, and the fourth's is wrong in the same way. Servers stop,
 * start, freeze and hear each other in any order, readings outlive their servers, and one timer may leap.
 *
 * A time is only behind, right or ahead. A confirmed clock must be right, and no clock may be ahead.
 * With -DTWO_WRONG a second member's wall clock goes wrong too, in a cluster where one right server keeps running.
 *
 * Left out: the intervals and the small steps, timers that drift, and changes of the members.
 */
#define N 4
#define MEMBER(i) (i < 3)
#define NONE 0
#define BEHIND 1
#define RIGHT 2
#define AHEAD 3

byte wall[N], time[N], kept[N];
bool up[N], set[N];
byte heardWall[N*N], heardTime[N*N]; /* what i last heard from j; heardTime is NONE unless j was set */
byte faults = 3;
bool leapt;
hidden byte k, t, ayes, heard;

#define VOTE(i) (kept[i] != NONE -> kept[i] : wall[i])
#define WALL(i, j) (i == j -> VOTE(i) : heardWall[i*N+j])

inline forgetAll(i) {
	for (k : 0 .. N-1) { heardWall[i*N+k] = NONE; heardTime[i*N+k] = NONE }
}

/* ayes is how many of the wall clocks that count show t. */
inline count(i) {
	ayes = 0; heard = 0;
	for (k : 0 .. N-1) {
#ifdef LINKED
		if :: WALL(i, k) != NONE -> heard++ :: else fi;
		if :: WALL(i, k) == t -> ayes++ :: else fi
#else
		if :: MEMBER(k) && WALL(i, k) == t -> ayes++ :: else fi
#endif
	}
}

#ifdef LINKED
#define QUORUM (heard > 1 && 2*ayes > heard) /* the old rule: a majority of whoever has a link */
#else
#define QUORUM (ayes >= 2)
#endif

inline adjust(i, j) {
	if
	:: !set[i] && heardTime[i*N+j] != NONE -> set[i] = true; time[i] = heardTime[i*N+j]
	:: else ->
		for (t : BEHIND .. AHEAD) {
			count(i);
			if
			:: !set[i] && QUORUM -> set[i] = true; time[i] = t
#ifdef STEP_ON_QUORUM
			:: set[i] && QUORUM && t > time[i] -> time[i] = t
#endif
			:: else
			fi
		};
#ifdef EARLIER_OF_TWO
		if
		:: !set[i] -> set[i] = true; time[i] = (VOTE(i) < heardWall[i*N+j] -> VOTE(i) : heardWall[i*N+j])
		:: else
		fi
#endif
	fi;
	if :: set[i] -> kept[i] = NONE :: else fi
}

/* The timer has a gap. The clock resumes from before it, and the timer's time is only a vote. */
inline gap(i, timer) {
#ifdef BELIEVE_TIMER
	time[i] = timer
#else
#ifndef WALLS_AFTER_FREEZE
	kept[i] = timer;
#endif
	set[i] = false; time[i] = BEHIND; forgetAll(i)
#endif
}

active proctype world() {
	byte i, j;
	atomic {
		wall[0] = RIGHT; wall[1] = RIGHT;
#ifdef TWO_WRONG
		wall[1] = AHEAD; wall[2] = AHEAD;
		for (i : 0 .. N-1) { up[i] = true; set[i] = true; time[i] = RIGHT };
#else
		if :: wall[2] = AHEAD :: wall[2] = BEHIND fi;
#endif
		wall[3] = wall[2]; i = 0
	}
	do
	:: atomic {
		select (i : 0 .. 3);
		if
		:: !up[i] -> up[i] = true; time[i] = BEHIND /* the saved time */
#ifndef TWO_WRONG
		:: up[i] && faults > 0 -> faults--; up[i] = false; set[i] = false; kept[i] = NONE; time[i] = NONE; forgetAll(i)
		:: set[i] && i >= 2 && wall[i] == AHEAD && !leapt -> leapt = true; gap(i, AHEAD)
#endif
		:: set[i] && faults > 0 -> faults--; gap(i, RIGHT) /* a freeze */
		:: up[i] ->
			select (j : 0 .. 3);
			if
			:: j != i && up[j] && (i == 2 || j == 2 || MEMBER(i) && MEMBER(j)) -> /* the fourth links only to its like */
				d_step { heardWall[i*N+j] = VOTE(j); heardTime[i*N+j] = (set[j] -> time[j] : NONE); adjust(i, j); heardTime[i*N+j] = NONE }
			:: else
			fi
		fi;
		assert(time[i] != AHEAD && (!set[i] || time[i] == RIGHT));
		i = 0; j = 0
	}
	od
}
