/* A successor S that was installed before it had filled pulls from the members A and B, or from the
 * leaver L (internal/core/reconfig/successor.go). The handover itself is standin.pml's.
 *
 * There are two versions. The acknowledged one is on A, B and L. The stray one is on L alone: a write that
 * never finished, or a value that the members have deleted. A round stands for both tombstone GC and a flush:
 * once every member has taken part, the stray version must be on all of them, or never reach one.
 * S and L may restart at any time, L perhaps with a disk from before an earlier round. Answers may be late without limit.
 *
 * Checked: no member gets the stray version after it has taken part in a round, or one from before an earlier round.
 * And L drops its copy only if S has the acknowledged version, unless either has restarted or L's wait has run out.
 *
 * With LATE it is the last resort instead, which needs no role: see below. */

#ifndef LATE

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

#else

/* A late merge (internal/core/rescue/late.go). L drains, takes the others for lost, rightly or not, and sends S a page.
 *
 * The old version is a write that only L has, or a value that every member has, from a plain write or an update. The
 * members may flush the first, and delete and collect either, before L leaves or after. Either disk may go back to any earlier
 * state. It is then muted until it has caught up, but hears of every view. A page may be late, though it counts only in its own view.
 *
 * Checked: S never has the old version in its place once that has been collected, or flushed unseen.
 * With NEVER_TAKEN, Spin must find a run in which S does take it from a former member. */

#define VIEWS 6

typedef Disk { bool old, tombstone, floor, cutoff; byte fence }
Disk s, l, sBefore, lBefore;
bool sMuted, lMuted, sRetired, lRetired;

bool lone, updated;               /* what the old version is */
bool deleted, collected, flushed; /* flushed: and no member had it */
bool cutoff, floor;               /* what the other members have, with this fence */
byte fence, view = 1;
bool seated = true;               /* L */
byte range = 2;                   /* of L's answers: one past the last view that it knows to name it */

bool inFlight, pageOld, pageVotes;
byte pageAsOf;

inline copy(to, from) {
	to.old = from.old; to.tombstone = from.tombstone; to.floor = from.floor;
	to.cutoff = from.cutoff; to.fence = from.fence
}

inline nextView() {
	view++; inFlight = false;
	if :: seated -> range = view + 1 :: else fi
}

#ifdef TRUST_OLD_TARGET
#define MAY_BE_OLD false
#else
#define MAY_BE_OLD sMuted
#endif
#ifdef NO_FENCE
#define FENCED false
#else
#define FENCED (pageAsOf <= s.fence)
#endif
#ifdef NO_CUTOFF
#define CUT_OFF false
#else
#define CUT_OFF (pageAsOf <= view && s.cutoff && !updated)
#endif
#ifdef TRUST_FORMER
#define PULLABLE pageVotes
#else
#define PULLABLE (pageVotes && seated)
#endif
#define UNDER_FLOOR (s.floor && !updated)

active proctype world() {
	atomic {
		if :: lone = true :: updated = true :: skip fi;
		l.old = true; s.old = !lone; copy(sBefore, s); copy(lBefore, l)
	}
end:	do
	:: atomic { !deleted && !sMuted && !(seated && lMuted) -> deleted = true; s.old = false; s.tombstone = true;
		if :: seated -> l.old = false; l.tombstone = true :: else fi }
	:: atomic { deleted && !collected && !sMuted && !(seated && lMuted) && view < VIEWS -> /* every member has the tombstone */
		collected = true; floor = true; nextView(); fence = view;
		s.old = false; s.tombstone = false; s.floor = true; s.fence = view;
		if :: seated -> l.old = false; l.tombstone = false; l.floor = true; l.fence = view :: else fi }
	:: atomic { lone && !seated && !cutoff && !sMuted -> cutoff = true; s.cutoff = true; flushed = !s.old && !sBefore.old }
	:: atomic { view < VIEWS -> nextView() }
	:: atomic { seated && view < VIEWS -> seated = false; nextView() }

	:: atomic { !sRetired -> copy(sBefore, s) }
	:: atomic { !sRetired -> copy(s, sBefore); sMuted = true }
	:: atomic { sMuted && !sRetired ->
		if
		:: floor && !s.floor -> sRetired = true
		:: else -> s.cutoff = cutoff; s.fence = fence; sMuted = false;
			if :: deleted -> s.old = false; s.tombstone = !collected :: else fi
		fi }
	:: atomic { !lRetired -> copy(l, lBefore); lMuted = true }
	:: atomic { lMuted && !lRetired ->
		if
		:: seated && floor && !l.floor -> lRetired = true
		:: seated && !(floor && !l.floor) -> lMuted = false; if :: deleted -> l.old = false; l.tombstone = true :: else fi
		:: !seated -> lMuted = false /* it pulls nothing, and may not even learn what it has missed */
		fi }

	:: atomic { !inFlight && !lRetired -> inFlight = true; pageOld = l.old; pageVotes = !lMuted;
		if
#if defined(TRUST_HEARSAY)
		:: true -> pageAsOf = range
#elif defined(TRUST_WOKEN)
		:: !lMuted -> pageAsOf = range
#else
		:: seated && !lMuted -> pageAsOf = range
#endif
		:: else -> pageAsOf = l.fence + 1
		fi }
	:: atomic { inFlight && !sRetired -> inFlight = false;
		if
		:: pageOld && !s.old && !s.tombstone && (PULLABLE || !MAY_BE_OLD && !FENCED && !CUT_OFF && !UNDER_FLOOR) ->
			s.old = true; assert(!collected && !flushed)
#ifdef NEVER_TAKEN
			; assert(seated)
#endif
		:: else
		fi }
	od
}

#endif
