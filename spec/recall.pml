/*
 * Paxos among three members, one of whose disks goes back to any earlier state. The proposers are not
 * members, as newcomers are not, so they may hold a promise or an acceptance that no disk remembers.
 *
 * Before it votes again, member 0 learns the others' promises, has all promise a ballot that is
 * LEAP higher, and adopts the highest acceptance. Only one value is ever chosen.
 *
 * Planted bugs:
 *   NO_LEAP      it only copies the highest promise
 *   NO_ADOPTION  it doesn't adopt the acceptance
 *   ONE_PEER     it asks only one of the others
 */
#ifdef NO_LEAP
#define LEAP 0
#else
#define LEAP 10
#endif
#ifdef ONE_PEER
#define LAST 1
#else
#define LAST 2
#endif
#define majority(s) ((s) == 3 || (s) >= 5)

byte promised[3], accepted[3], value[3];
byte chosen;
bool muted;

#define votes(a, b) ((a != 0 || !muted) && promised[a] <= b)

proctype proposer(byte ballot) {
	byte a, heard, best, v = ballot;
end1:	do
	:: majority(heard) -> break
	:: atomic { select (a : 0 .. 2);
		if
		:: votes(a, ballot) ->
			promised[a] = ballot; heard = heard | (1 << a);
			if
			:: accepted[a] > best -> best = accepted[a]; v = value[a]
			:: else
			fi
		:: else
		fi;
		a = 0 }
	od;
	atomic { heard = 0; best = 0 }
end2:	do
	:: majority(heard) -> break
	:: atomic { select (a : 0 .. 2);
		if
		:: votes(a, ballot) -> promised[a] = ballot; accepted[a] = ballot; value[a] = v; heard = heard | (1 << a)
		:: else
		fi;
		a = 0 }
	od;
	atomic { assert(chosen == 0 || chosen == v); chosen = v }
}

init {
	byte p, b, v, a, high;
	atomic { run proposer(1); run proposer(2) }
	atomic { p = promised[0]; b = accepted[0]; v = value[0] }                /* the snapshot */
	atomic { promised[0] = p; accepted[0] = b; value[0] = v; muted = true; high = p; p = 0 }
	for (a : 1 .. LAST) {
		high = (promised[a] > high -> promised[a] : high)
	}
	atomic { high = high + LEAP; promised[0] = high; run proposer(20) }     /* one that has been outbid by the leap */
	for (a : 1 .. LAST) {
		atomic {
			promised[a] = (promised[a] > high -> promised[a] : high);
			if
			:: accepted[a] > b -> b = accepted[a]; v = value[a]
			:: else
			fi }
	}
	atomic {
#ifndef NO_ADOPTION
		accepted[0] = b; value[0] = v; promised[0] = (b > high -> b : high);
#endif
		muted = false }
}
