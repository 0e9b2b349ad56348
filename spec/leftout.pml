/*
 * The wait for an operator's word after slow wall clocks are set right (internal/core/clock/leftout.go).
 *
 * Three members, whose wall clocks are slow. Their time has left an outage out. Each wall clock is set right at any moment.
 * Servers restart, are replaced, and hear any others. All may be down at once.
 *
 * Checked: no server has the later time before an operator's word.
 * Left out: the sizes of steps, stale readings, and who may take a time (claims.pml).
 *
 * Planted bugs:
 *   FOLLOW    the wall clocks take the time forward
 *   FORGET    a newcomer takes a time without what it has left out
 *   COLD      a step at a cold start is taken for the outage
 *   ALL       an election waits only if every wall clock has stepped
 * This must fail too:
 *   REACHED   proof that the search reaches a word that the others take
 */
#define N 3
#define UNSET 0
#define BEHIND 1
#define RIGHT 2
#define j ((i + 1) % N)
#define k ((i + 2) % N)
#define any(a) (a[0] || a[1] || a[2])
#define allRight (right[0] && right[1] && right[2])
#define noneSet (time[0] == UNSET && time[1] == UNSET && time[2] == UNSET)

byte time[N], faults;
bool right[N], leftOut[N], stepped[N], savedStepped[N], word;

#if defined(FOLLOW)
#define holds false
#elif defined(COLD)
#define holds (any(leftOut) && (any(stepped) || time[i] == BEHIND))
#elif defined(ALL)
#define holds (any(leftOut) && allRight)
#else
#define holds any(leftOut)
#endif

inline take(p) {
	time[i] = time[p]; stepped[i] = false;
#ifdef FORGET
	leftOut[i] = leftOut[i] && leftOut[p]
#else
	leftOut[i] = leftOut[p]
#endif
}

proctype server(byte i) {
end:
	do :: atomic { if
	:: !right[i] -> right[i] = true
	:: faults < 4 -> faults++; time[i] = UNSET; stepped[i] = savedStepped[i]
	:: faults < 4 && time[j] != UNSET && time[k] != UNSET && !allRight -> /* a newcomer */
		faults++; leftOut[i] = false; take(j)

	:: stepped[i] -> savedStepped[i] = true

	:: time[i] == UNSET && (time[j] == RIGHT || time[j] == BEHIND && !stepped[i] && !allRight) -> take(j)
	:: time[i] == UNSET && (time[k] == RIGHT || time[k] == BEHIND && !stepped[i] && !allRight) -> take(k)

	/* Every member is heard, and each has its say before the time moves. */
	:: allRight && time[i] != RIGHT && time[j] != RIGHT && time[k] != RIGHT && !stepped[i] ->
		if
		:: holds -> time[i] = UNSET; stepped[i] = true; leftOut[i] = true
		:: else ->
			if
			:: time[i] == BEHIND || i == 0 && noneSet -> time[i] = RIGHT
			:: else
			fi
		fi
	/* A quorum elects the time of its wall clocks. */
	:: right[i] && right[j] && time[i] == UNSET && time[j] == UNSET && !stepped[i] && !stepped[j] && !word ->
		if
		:: holds && (leftOut[i] || leftOut[j]) -> stepped[i] = true; leftOut[i] = true
		:: else -> time[i] = RIGHT
		fi
	:: stepped[i] -> word = true; time[i] = RIGHT; stepped[i] = false; leftOut[i] = false
	fi;
	assert(word || time[i] != RIGHT);
#ifdef REACHED
	assert(time[0] != RIGHT || time[1] != RIGHT || time[2] != RIGHT)
#endif
	} od
}

init {
	byte i;
	atomic {
		for (i : 0 .. N - 1) { time[i] = BEHIND; leftOut[i] = true }
		for (i : 0 .. N - 1) { run server(i) }
	}
}
