/*
 * Timers carry the time, and wall clocks only propose a jump (internal/core/clock/sites.go and leftout.go).
 * Five machines: 0 and 1 are region a, 2 is region b, 3 is region c, and 4 only relays. The default space lists a,
 * and other spaces have shards in b and c. Servers stop, start and hear each other in any order, and readings outlive them.
 *
 * Two wall clocks are ahead: region a's, or b's and the relay's, or c's and one of a's. No clock may be ahead.
 * With -DALL_STEP every server runs on, and every wall clock steps ahead at some moment.
 * With -DLARGE machine 0 has many servers, and is a majority of the default space with machine 2. Those two are ahead.
 *
 * Left out: leads, the intervals, freezes, the operator's word, and changes of the members.
 */
#define N 5
#define NONE 0
#define RIGHT 1
#define AHEAD 2

byte wall[N], time[N]; /* time is NONE while the clock is unset */
bool up[N], ranOn[N];  /* ranOn: it has lost its time to a step of its wall clock */
byte heard[N*N];       /* the wall clock of j, as i last heard it; only machines 0 and 2 gather those */
byte faults = 2;
hidden byte k, t;

#define SAYS(i, j) (i == j -> wall[i] == t : heard[i*N+j] == t)
#ifdef LARGE
#define QUORUM(i) (SAYS(i, 0) && SAYS(i, 2))
#else
#define QUORUM(i) (SAYS(i, 0) && SAYS(i, 1))
#endif
#ifdef BY_SERVERS
#define REGION_A(i) SAYS(i, 0)
#else
#define REGION_A(i) (SAYS(i, 0) && SAYS(i, 1))
#endif
#ifdef DEFAULT_ALONE
#define BORNE_OUT(i) true
#else
#define BORNE_OUT(i) (REGION_A(i) + SAYS(i, 2) + SAYS(i, 3) >= 2)
#endif
#ifdef WALLS_STEP
#define MAY_JUMP(i) true
#else
#define MAY_JUMP(i) (!ranOn[i] || t == RIGHT)
#endif

inline forgetAll(i) {
	for (k : 0 .. N-1) { heard[i*N+k] = NONE }
}

inline hear(i, j) {
	if :: i == 0 || i == 2 -> heard[i*N+j] = wall[j] :: else fi;
	if
	:: time[i] == NONE && time[j] != NONE -> time[i] = time[j]
	:: else ->
		for (t : RIGHT .. AHEAD) {
			if
			:: time[i] == NONE && QUORUM(i) && BORNE_OUT(i) && MAY_JUMP(i) -> time[i] = t
			:: else
			fi
		}
	fi;
	if :: time[i] != NONE -> ranOn[i] = false; forgetAll(i) :: else fi
}

active proctype world() {
	byte i, j;
	atomic {
		for (i : 0 .. N-1) { wall[i] = RIGHT; up[i] = true; time[i] = RIGHT };
#if defined(LARGE)
		wall[0] = AHEAD; wall[2] = AHEAD;
#elif !defined(ALL_STEP)
		if
		:: wall[0] = AHEAD; wall[1] = AHEAD
		:: wall[2] = AHEAD; wall[4] = AHEAD
		:: wall[3] = AHEAD; wall[0] = AHEAD
		fi;
#endif
		i = 0
	}
	do
	:: atomic {
		select (i : 0 .. 4);
		if
		:: !up[i] -> up[i] = true
#ifdef ALL_STEP
		:: wall[i] == RIGHT -> wall[i] = AHEAD; time[i] = NONE; ranOn[i] = true; forgetAll(i)
#else
		:: up[i] && faults > 0 -> faults--; up[i] = false; time[i] = NONE; forgetAll(i)
		:: faults > 0 -> faults--; for (j : 0 .. N-1) { up[j] = false; time[j] = NONE; forgetAll(j) } /* a power cut */
#endif
		:: up[i] && time[i] == NONE ->
			select (j : 0 .. 4);
			if
			:: j != i && up[j] -> d_step { hear(i, j); skip }
			:: else
			fi
		:: else
		fi;
		assert(time[i] != AHEAD);
		i = 0; j = 0
	}
	od
}
