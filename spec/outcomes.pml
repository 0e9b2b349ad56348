/*
 * One conditional update that is sent again and again (internal/core/update/outcomes.go, and
 * internal/core/node/update.go), while its object forgets outcomes and plain writes change
 * whether the condition holds. The update takes effect once at most, under all its ids
 * together, and never if its caller was told that it had not.
 *
 * update.pml shows that an object's chosen states form one sequence, and an answer waits until
 * its state is chosen. So here the state is one variable, and to decide an update is one step.
 * Pages, retirement and a lost proposal all come down to forgetting, at any moment.
 *
 * The router makes up to three attempts, of which any may overlap. Each is a member's, which
 * submits it once or twice, and may give up. A submission may be decided at any time, or never.
 * The clock gives any time. A client that retries by itself follows the router's rules.
 *
 * Planted bugs:
 *   FORGET_QUIETLY   forgetting an outcome doesn't raise the time that is forgotten
 *   NO_FAILURES      a failed condition isn't recorded
 *   REDATE_IN_DOUBT  the router dates an update anew though an attempt may have been applied
 *   RESUBMITTED      a member passes on a refusal as certain, though it had submitted twice
 */
#define ATTEMPTS 3

mtype = { applied, failed, void, tooOld, unknown, tooOldInDoubt };

bool holds = true;       /* the update's condition */
mtype outcome[ATTEMPTS + 1]; /* by id */
byte dated[ATTEMPTS + 1], forgotten;
byte effects;
bool denied;             /* the caller has been told that the update did nothing */

/* For each attempt: its id, its submissions so far and those on their way, and its end, once it has one. */
byte idOf[ATTEMPTS], sent[ATTEMPTS], onTheWay[ATTEMPTS];
mtype reply[ATTEMPTS];

inline decide(a, id) {
	onTheWay[a]--;
	if
	:: outcome[id] == failed && holds -> answer = void
	:: outcome[id] == applied || outcome[id] == failed && !holds -> answer = outcome[id]
	:: outcome[id] == 0 && dated[id] < forgotten -> answer = tooOld
	:: outcome[id] == 0 && dated[id] >= forgotten && holds -> outcome[id] = applied; answer = applied; effects++
	:: outcome[id] == 0 && dated[id] >= forgotten && !holds ->
#ifndef NO_FAILURES
		outcome[id] = failed;
#endif
		answer = failed
	fi;
	assert(effects <= 1 && !(effects > 0 && denied));
#ifndef RESUBMITTED
	answer = (answer == tooOld && sent[a] > 1 -> tooOldInDoubt : answer);
#endif
	if
	:: reply[a] == 0 -> reply[a] = answer
	:: skip /* the answer is lost */
	fi;
	answer = 0
}

active [ATTEMPTS] proctype Member() {
	mtype answer;
end:
	do
	:: atomic { sent[_pid] == 1 && reply[_pid] == 0 -> sent[_pid]++; onTheWay[_pid]++ }
	:: atomic { sent[_pid] > 0 && reply[_pid] == 0 -> reply[_pid] = unknown }
	:: atomic { onTheWay[_pid] > 0 -> decide(_pid, idOf[_pid]) }
	od
}

inline forget(id) {
	outcome[id] != 0 ->
	outcome[id] = 0;
#ifndef FORGET_QUIETLY
	forgotten = (dated[id] + 1 > forgotten -> dated[id] + 1 : forgotten)
#endif
}

active proctype World() {
end:
	do
	:: holds = !holds
	:: atomic { forget(0) }
	:: atomic { forget(1) }
	:: atomic { forget(2) }
	:: atomic { forgotten == 0 -> forgotten = 1 } /* some other update's outcome */
	od
}

inline hear(a) {
	(pending >> a) & 1 && reply[a] != 0 ->
	pending = pending & ~(1 << a);
	inDoubt = inDoubt || reply[a] == unknown || reply[a] == tooOldInDoubt;
	refused = refused || reply[a] == tooOld || reply[a] == tooOldInDoubt;
	if
	:: reply[a] == applied -> assert(effects == 1); goto done
	:: reply[a] == failed -> denied = true; goto done
	:: reply[a] == void -> id++; dated[id] = dated[id - 1]; pending = 0; inDoubt = false; refused = false
	:: else
	fi
}

active proctype Router() {
	byte id, attempts, pending;
	bool inDoubt, refused;
end:
	do
	:: atomic { attempts < ATTEMPTS && !refused -> idOf[attempts] = id; sent[attempts] = 1; onTheWay[attempts] = 1; pending = pending | 1 << attempts; attempts++ }
	:: atomic { hear(0) }
	:: atomic { hear(1) }
	:: atomic { hear(2) }
#ifdef REDATE_IN_DOUBT
	:: atomic { refused && pending == 0 ->
#else
	:: atomic { refused && pending == 0 && !inDoubt ->
#endif
		id++; refused = false;
		if
		:: dated[id] = forgotten
		:: dated[id] = forgotten + 1
		:: denied = true; goto done /* or it passes the refusal on */
		fi
	}
	od;
done:
	assert(!(effects > 0 && denied))
}
