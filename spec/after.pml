/*
 * An owner has a chain of three swaps under way (update/after.go, client/chain.go). Each is applied at most once, only
 * after the one before it, never after its client was told otherwise, and never after a rival's swap or its client's next write.
 *
 * One step is one decision in the object's chosen sequence, which is update.pml's result. Any swap that has been sent may be
 * decided at any moment, any number of times: that covers retries, hedges and new sequencers. Outcomes are forgotten oldest first.
 * With ADDS the chain has no conditions.
 *
 * Planted bugs:
 *   ANY_OUTCOME    a predecessor that has failed will do
 *   NO_RECORD      an update is called void without a failure on record
 *   NO_FENCE       a follower's swap doesn't compare versions
 *   VOID_FORGOTTEN an update is called void although its own outcome may have been forgotten
 *   LAST_WITHDRAWN the client withdraws only the last of its unknown updates
 */
#define N 3

mtype = { applied, failed };

mtype outcome[N]; /* on record */
byte made[N];     /* the version that an applied update made */
byte forgotten;   /* updates below this one are refused */
byte version;
byte sent;
bool done[N];     /* it has been applied */
bool told[N];     /* its client has been told that it never will be */
bool taken;       /* by a rival */
bool movedOn;     /* the client has made a later write */
bool withdrawn[N];

#define before (u > 0 -> u - 1 : 0)
#ifdef ANY_OUTCOME
#define broken (u > 0 && outcome[before] == 0)
#else
#define broken (u > 0 && outcome[before] != applied)
#endif
#if defined(ADDS)
#define holds true
#elif defined(NO_FENCE)
#define holds (u > 0 || version == 0)
#else
#define holds (version == (u > 0 -> made[before] : 0))
#endif

active [N] proctype Update() {
	byte u = _pid;
end:	do
	:: d_step { sent == u && !movedOn -> sent++ }
	:: d_step { sent > u && outcome[u] == 0 ->
		if
#ifdef VOID_FORGOTTEN
		:: u < forgotten -> told[u] = broken
#else
		:: u < forgotten -> skip
#endif
#ifdef NO_RECORD
		:: u >= forgotten && broken -> told[u] = true
#else
		:: u >= forgotten && broken -> outcome[u] = failed; told[u] = true
#endif
		:: u >= forgotten && !broken && !holds -> outcome[u] = failed; told[u] = true
		:: else ->
			assert(!done[u] && (u == 0 || done[before]) && !movedOn);
#ifndef ADDS
			assert(!taken);
#endif
			version++; outcome[u] = applied; made[u] = version; done[u] = true
		fi;
		assert(!(done[u] && told[u]))
	}
	:: d_step { sent > u && !withdrawn[u] -> withdrawn[u] = true; outcome[u] = (outcome[u] == 0 && u >= forgotten -> failed : outcome[u]) }
	:: d_step { forgotten == u -> forgotten++; outcome[u] = 0; made[u] = 0 }
	od
}

#define isSettled(v) (sent <= v || withdrawn[v])

active proctype Others() {
end:	do
	:: d_step { !taken -> taken = true; version++ }
#ifdef LAST_WITHDRAWN
	:: d_step { !movedOn && sent > 0 && withdrawn[sent - 1] -> movedOn = true; version++ }
#else
	:: d_step { !movedOn && isSettled(0) && isSettled(1) && isSettled(2) -> movedOn = true; version++ }
#endif
	od
}
