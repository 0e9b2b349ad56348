/*
 * In which views an excuse holds. A shard is handed over from P, Q and R to P, Q and S, and is then written.
 * R is destroyed, and P's disk goes back to the first view, unless that would make two lost disks in a configuration that is active.
 *
 * A census hears every server that isn't destroyed, and excuses R if the newest view names it. The excuse may come at any
 * later time, even after P's next start. P must never be in a quorum of the first view once the write has been acknowledged in the second.
 *
 * Planted bug:
 *   ANY_VIEW        R is excused whether or not that view names it, as by a lasting list of destroyed servers
 * Beyond the promise:
 *   PARTIAL_CENSUS  every server that knows of the handover is out of reach, and unknown to the others
 */
#define P 0
#define Q 1
#define R 2
#define S 3
#define bit(i) (1 << (i))
#define count(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))
#define OLD (bit(P) | bit(Q) | bit(R))

byte knows;  /* the servers that know of the handover; for those, the first view is over */
byte pulled; /* by P */
bool installed, written, destroyed, wentBack, muted, excuseSent, excused;

#define running(i) (i != R || !destroyed)
#define votes(i) (running(i) && (i != P || !muted))

#ifdef PARTIAL_CENSUS
#define heard (bit(P) | bit(Q))
#else
#define heard (bit(P) | bit(Q) | bit(S))
#endif

#ifdef ANY_VIEW
#define censusNamesR true
#else
#define censusNamesR (!(knows & heard))
#endif

active proctype shard() {
	byte i;
end:	do
	:: atomic {
		select (i : P .. R);
		if
		:: votes(i) -> knows = knows | bit(i) | bit(S) /* it is sealed */
		:: count(knows & OLD) >= 2 -> installed = true
		:: installed -> written = true
		:: !destroyed && (installed || !wentBack) -> destroyed = true
		:: !wentBack && (installed || !destroyed) -> wentBack = true; knows = knows & ~bit(P); muted = true; pulled = 0; excused = false
		:: muted = true; pulled = 0; excused = false /* P only reboots */
		:: destroyed && censusNamesR -> excuseSent = true
		:: muted && excuseSent && !excused -> excused = true; pulled = 0
		:: muted && i != P && running(i) -> pulled = pulled | bit(i); knows = knows | ((knows & bit(i)) -> bit(P) : 0)
		:: muted && (pulled & bit(Q)) && ((pulled & bit(R)) || excused) -> muted = false
		fi;
		i = 0;
		assert(!written || (votes(P) && !(knows & bit(P))) + !(knows & bit(Q)) + (votes(R) && !(knows & bit(R))) < 2) }
	od
}
