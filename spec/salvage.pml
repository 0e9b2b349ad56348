/*
 * Copies of a lost shard are merged into orphans, and those into each other, in any order
 * (mergePage in internal/core/rescue/merge.go). A merge may stall after its objects are stored.
 *
 * One object was deleted, and its tombstone was collected under FENCE. The old copy still has its
 * value. A second object was created by an update on top of its own tombstone, just as that was
 * collected. So its tag is as low, and only the new partial copy has it. That copy may be a
 * set-aside disk, which counts as old. But it has raised its floor, and has the update's ballot.
 *
 * The whole copy can't read its proposal for the deleted object. The old copy has an earlier one, which would store
 * the value again. Its ballot is too late for the fence to judge. So the fence must come with the unread tag (needsRecordsTag).
 *
 * Checked: a copy that has taken in all of the whole copy never has the deleted object, nor that proposal. And one that has
 * taken in all of the partial copy keeps the created one. The deleted object has no ballot above the floor.
 */

#define FENCE 2
#define OLD 0
#define PARTIAL 1
#define WHOLE 2
#define COPIES 5 /* the last two are orphans, and start empty */
#define EARLIER 1
#define UNREAD 2

byte age[COPIES], fence[COPIES], proposal[COPIES];
bool deleted[COPIES], created[COPIES];
bool floored[COPIES];
bool informed[COPIES], given[COPIES]; /* for the checks alone */

#define asOf(c) (age[c] > fence[c] -> age[c] : fence[c] + 1)

#ifdef AGE_ALONE
#define createdSince(c) false
#else
#define createdSince(c) floored[c]
#endif

#ifdef FENCE_WITHOUT_TAG
#define needsTag(from, to) false
#else
#define needsTag(from, to) (fence[from] > fence[to] && (proposal[to] == 0 || asOf(to) <= fence[from]))
#endif

inline merge(from, to) {
	if
	:: proposal[from] > proposal[to] && (proposal[from] != UNREAD || needsTag(from, to)) -> proposal[to] = proposal[from]
	:: else
	fi;
	if
	:: to != WHOLE && asOf(to) <= fence[from] -> deleted[to] = deleted[to] && deleted[from]; created[to] = created[to] && (created[from] || createdSince(to))
	:: else
	fi;
	outdated = asOf(from) <= fence[to];
	deleted[to] = deleted[to] || deleted[from] && !outdated;
	created[to] = created[to] || created[from] && (!outdated || createdSince(from));
	if
#ifdef NEWEST_SOURCE
	:: to != WHOLE && asOf(from) > age[to] -> age[to] = asOf(from)
#else
	:: to != WHOLE && asOf(from) < age[to] -> age[to] = asOf(from)
#endif
	:: else
	fi;
	if
	:: fence[to] = (fence[from] > fence[to] -> fence[from] : fence[to]); informed[to] = informed[to] || informed[from];
	   floored[to] = floored[to] || floored[from]; given[to] = given[to] || given[from]
	:: skip /* it stalls */
	fi;
	assert(!informed[to] || !deleted[to] && proposal[to] != EARLIER);
	assert(!given[to] || created[to])
}

active proctype world() {
	byte source, target;
	bool outdated;
	atomic {
		age[OLD] = FENCE; age[WHOLE] = FENCE + 1; age[3] = FENCE + 1; age[4] = FENCE + 1;
		fence[WHOLE] = FENCE; informed[WHOLE] = true; floored[WHOLE] = true; floored[PARTIAL] = true;
		if
		:: age[PARTIAL] = FENCE
		:: age[PARTIAL] = FENCE + 1
		fi;
		proposal[OLD] = EARLIER; proposal[WHOLE] = UNREAD;
		deleted[OLD] = true; created[PARTIAL] = true; given[PARTIAL] = true
	}
	do
	:: atomic {
		select(source : 0 .. COPIES - 1);
		select(target : WHOLE .. COPIES - 1);
		if
		:: source != target -> merge(source, target)
		:: else
		fi }
	od
}
