/*
 * Recoveries that may know nothing of each other. Any server may be recovered alone, with a random leap, and server 0's disk may go back
 * to a snapshot. A handshake passes on the recoveries that a server follows. Views follow later on the open link, or never.
 *
 * No server leaves a recovery's view for an earlier recovery's. Two rivals that have met don't both serve, until one of them restarts.
 *
 * Planted bugs:
 *   BY_NUMBER   rivals open a link, and the higher number wins
 *   NO_FLOOR    a recovery leaps only above the view that its server has heard
 *   NO_REGREET  a link stays open without a new handshake when a server follows a further recovery
 *   NO_HALT     a server that is serving goes on beside any rival
 */
#define N 3
#ifndef RECOVERIES
#define RECOVERIES 2
#endif
#define bit(i) (1 << (i))
#define STARTING 0
#define SERVING 1
#define YIELDED 2

byte made;                /* recoveries, which are numbered in the order of time */
byte top[RECOVERIES + 1]; /* the number that each forced */
byte follows[N], era[N];  /* on the disk: a set of recoveries, and the one whose view it has */
byte oldFollows, oldEra;  /* server 0's snapshot */
byte heard[N];            /* the peers whose messages it takes */
byte standing[N];
byte halters[N];          /* the rivals for which it has halted */
byte met[N];              /* all its rivals, for the assertion */

#define rivals(a, b) ((follows[a] & ~follows[b]) && (follows[b] & ~follows[a]))
#define halted(a) (halters[a] || standing[a] == YIELDED)
#define serves(a) (standing[a] == SERVING && !halted(a))
#ifdef NO_HALT
#define halts(theirs, mine) (theirs != YIELDED && mine != SERVING)
#else
#define halts(theirs, mine) (theirs == SERVING || theirs == STARTING && mine != SERVING)
#endif
#ifdef BY_NUMBER
#define refuses(a, b) false
#else
#define refuses(a, b) rivals(a, b)
#endif

inline closeLinks(a) {
	for (k : 0 .. N - 1) { heard[k] = heard[k] & ~bit(a) }
}

inline follow(a, more) {
	if
	:: more & ~follows[a] ->
		follows[a] = follows[a] | more;
#ifndef NO_REGREET
		closeLinks(a)
#endif
	:: else
	fi
}

inline meet(a, b) {
	met[a] = met[a] & ~bit(b);
	halters[a] = halters[a] & ~bit(b);
	if
	:: refuses(a, b) ->
		met[a] = met[a] | bit(b);
		if
		:: standing[b] == SERVING && standing[a] == STARTING -> standing[a] = YIELDED
		:: else
		fi;
		halters[a] = halters[a] | (halts(standing[b], standing[a]) -> bit(b) : 0)
	:: else
	fi
}

inline restart(a) {
	closeLinks(a);
	heard[a] = 0; standing[a] = STARTING; halters[a] = 0; met[a] = 0
}

active proctype fleet() {
	byte i, j, k, number;
end:	do
	:: atomic {
		select (i : 0 .. N - 1);
		select (j : 0 .. N - 1);
		if
		:: made < RECOVERIES && !halted(i) ->
			number = top[era[i]];
#ifndef NO_FLOOR
			for (k : 1 .. RECOVERIES) { number = ((follows[i] & bit(k)) && top[k] > number -> top[k] : number) }
#endif
			select (k : 1 .. RECOVERIES);
			made++; top[made] = number + k; era[i] = made;
			follow(i, bit(made))
		:: i != j -> /* a handshake, which i answers */
			meet(i, j); meet(j, i);
			if
			:: !refuses(i, j) && !halted(i) && !halted(j) ->
				follow(i, follows[j]); follow(j, follows[i]);
				heard[i] = heard[i] | bit(j); heard[j] = heard[j] | bit(i)
			:: else
			fi
		:: (heard[i] & bit(j)) && !halted(i) && top[era[j]] > top[era[i]] ->
			assert(era[j] > era[i]);
			era[i] = era[j]
		:: standing[i] == STARTING && !halted(i) -> standing[i] = SERVING
		:: restart(i)
		:: oldFollows = follows[0]; oldEra = era[0]
		:: restart(0); follows[0] = oldFollows; era[0] = oldEra
		fi;
		assert(!((met[i] & bit(j)) && (met[j] & bit(i)) && serves(i) && serves(j)));
		i = 0; j = 0; k = 0; number = 0 }
	od
}
