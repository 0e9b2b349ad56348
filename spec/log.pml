/*
 * A log in a sequenced place (core/logs, core/update/log.go, api/logreader.go).
 *
 * The place's commits are one sequence, which ledger.pml shows. Clients append, trim and delete. The sequencer sweeps, commits leave
 * its proposal, and it may be replaced at any time. A reader takes the head and an entry at different moments.
 *
 * The reader never goes from one log to the next, or over a gap, without being told. No entry is left that nothing will delete.
 *
 * Planted bugs:
 *   SAME_INDEXES  a new log starts at the indexes of the one before
 *   LAZY_SWEEP    a proposal may be made without the head of a log that isn't swept
 *   NO_ID         the reader doesn't say which log it has been reading
 */
#define APPENDS 4

bool hasHead;
byte base, swept, trimmed, last;
byte logOf[APPENDS + 1], numberOf[APPENDS + 1]; /* by index; zero if there is no entry */
byte appends, log = 1;

bool proposed, known; /* the head is in the proposal; the sequencer knows that it isn't swept */

byte after, id, readLog; /* the reader's position, and the log that it is truly in */
byte wanted, wantedID;   /* the index that it is about to read, and the id from that head */

inline commit() {
	known = swept < trimmed; proposed = true;
	hasHead = last > base || swept < trimmed
}

inline sweep() { swept++; logOf[swept] = 0; numberOf[swept] = 0; commit() }

#ifdef SAME_INDEXES
#define firstIndex 0
#else
#define firstIndex appends
#endif

#ifdef NO_ID
#define continues true
#else
#define continues (id == 0 || last > base && id == base + 1 && after <= last - base)
#endif

active proctype Log() {
	do
	:: d_step { appends < APPENDS ->
		if
		:: !hasHead -> base = firstIndex; swept = base; trimmed = base; last = base
		:: else
		fi;
		appends++; last++; logOf[last] = log; numberOf[last] = last - base; commit() }
	:: d_step { trimmed < last -> trimmed++; commit() }
	:: d_step { last > base -> base = last; trimmed = last; log++; commit() }
	:: d_step { known -> sweep() }
#ifdef LAZY_SWEEP
	:: proposed = false
#else
	:: d_step { !known -> proposed = false }
#endif
	:: d_step { known = proposed && swept < trimmed; assert(known == (swept < trimmed)) }

	:: d_step { wanted == 0 ->
		if
		:: !continues -> after = 0; id = 0; readLog = 0                                 /* told that the log is gone */
		:: continues && after < trimmed - base -> after = trimmed - base; id = 0; readLog = 0 /* told of the trim */
		:: continues && after >= trimmed - base && after < last - base -> wanted = base + after + 1; wantedID = base + 1
		:: else
		fi }
	:: d_step { wanted != 0 ->
		if
		:: logOf[wanted] != 0 ->
			assert(numberOf[wanted] == after + 1 && (readLog == 0 || readLog == logOf[wanted]));
			after++; id = wantedID; readLog = logOf[wanted]
		:: else
		fi;
		wanted = 0; wantedID = 0 }
	od
}
