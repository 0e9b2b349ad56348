/* A successor S that was installed before it had filled pulls from the members A and B, or from the
 * leaver L (internal/core/reconfig/successor.go). The handover itself is standin.pml's.
 *
 * There are two versions. The acknowledged one is on A, B and L. The stray one is on L alone: a write that
 * never finished, or a value that the members have deleted. A round stands for both tombstone GC and a flush:
 * once every member has taken part, the stray version must be on all of them, or never reach one.
 * S and L may restart at any time, L perhaps with a disk from before an earlier round. Answers may be late without limit.
 *
 * Checked: no member gets the stray version after it has taken part in a round, or one from before an earlier round.
 * And L drops its copy only if S has the acknowledged version, unless either has restarted or L's wait has run out. */

bool acknowledged, stray; /* what S has */
bool behind = true;
bool pullsLeaver, pullsMember, leaverAnswered, answerIsOld, memberAnswered;
bool tookPart;            /* S, in a round */
bool membersLost;

bool kept = true, open = true, oldDisk; /* L's copy */
bool released, saidCaughtUp, heardCaughtUp, excused;

inline caughtUp() {
	behind = false; pullsMember = false;
#ifndef PULL_OUTLASTS
	pullsLeaver = false
#endif
}

active proctype world() {
end:	do
	:: atomic { behind && !pullsMember -> pullsMember = true }
	:: atomic { pullsMember && !membersLost && !memberAnswered -> memberAnswered = true }
	:: atomic { pullsMember && memberAnswered -> acknowledged = true; caughtUp() }

	:: atomic { behind && !pullsLeaver -> pullsLeaver = true }
	:: atomic { pullsLeaver && kept && open && !leaverAnswered -> leaverAnswered = true; answerIsOld = oldDisk }
	:: atomic { pullsLeaver && leaverAnswered ->
		assert(!tookPart && !answerIsOld);
		acknowledged = true; stray = true; pullsLeaver = false; caughtUp() }

#ifdef ROUND_WHILE_BEHIND
	:: atomic { !tookPart && !membersLost -> tookPart = true }
#else
	:: atomic { !tookPart && !membersLost && !behind -> tookPart = true }
#endif

	:: atomic { !membersLost -> membersLost = true }
	:: atomic { behind -> excused = true; caughtUp() } /* S's disk is full */
	:: atomic { excused = true; pullsLeaver = false; pullsMember = false; leaverAnswered = false; /* S restarts */
#ifdef RESUME_AFTER_RESTART
		behind = true
#else
		behind = false
#endif
	}
	:: atomic { kept -> excused = true; /* L restarts */
#ifndef OLD_DISK_ANSWERS
		open = false;
#endif
		if :: oldDisk = true :: skip fi }

	:: atomic { !membersLost && !released -> released = true } /* by A and B */
	:: atomic { !behind && !saidCaughtUp -> saidCaughtUp = true }
	:: atomic { saidCaughtUp && !heardCaughtUp -> heardCaughtUp = true }
	:: atomic { !excused -> excused = true; heardCaughtUp = true } /* the wait runs out */
#ifdef NO_WAIT
	:: atomic { kept && released ->
#else
	:: atomic { kept && released && (heardCaughtUp || !open) ->
#endif
		kept = false; assert(acknowledged || excused) }
	od
}
