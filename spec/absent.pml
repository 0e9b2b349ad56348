/*
 * The condition IfStillAbsent (core/update/steps.go), which is Redis's WATCH of an absent key.
 *
 * One place, whose commits are one sequence (ledger.pml), and one name in it. A snapshot finds the name absent at some revision.
 * It may then be put and deleted, and its tombstone collected. Other places' collections raise the shard's floor too.
 *
 * The check must fail if the name was written since the snapshot. If it fails otherwise, and nothing more
 * happens, it must hold after the next snapshot.
 *
 * Planted bugs:
 *   NO_FLOOR    a name with no record counts as never written
 *   OLD_BALLOT  a ballot outlasts a floor that is above it, so the place's revision stays under the floor
 */
#define LAST 7
#define raise(a, b) a = ((a) > (b) -> (a) : (b))

byte revision, floor;
byte record; /* the revision of the name's version or tombstone, or 0 */
bool present;

byte seenAt;
bool watching, written, calm; /* calm: nothing has happened since a check failed */

#ifdef NO_FLOOR
#define lastWritten record
#else
#define lastWritten (record == 0 && floor > 0 -> floor - 1 : record)
#endif
#define holds (!present && lastWritten <= seenAt)

active proctype Place() {
end:	do
	:: d_step { revision < LAST -> revision++; record = revision; present = !present; written = true; calm = false }
	:: d_step { revision < LAST -> revision++ }
	:: d_step { floor < LAST -> floor++; calm = false }
	:: d_step { !present && record > 0 && record < floor -> record = 0 }
	:: d_step { !present && !watching -> watching = true; written = false; seenAt = revision }
	:: d_step { watching && holds -> assert(!written); watching = false }
	:: d_step { watching && !holds -> assert(!calm); watching = false; calm = true
#ifndef OLD_BALLOT
		; raise(revision, floor) /* the check was judged in a ballot no earlier than the floor */
#endif
	}
	od
}
