/*
 * The write-off of a proposal that no member can read (internal/core/update/lost.go).
 *
 * The proposal is chosen. Any member may be about to learn that, and so to take in its version, and a
 * former member may have sent the version already. Members pass it on before they have synced it, and may crash.
 * A message can be delayed for ever. It is old if its sender had not heard of the successor that the GC chose.
 *
 * A sequencer that goes on without the version must be sure that no member will ever have it, for a read could return it.
 *
 * With -DSWEEP the version is a sweep's tombstone (internal/core/update/swept.go). Word of an earlier view's sweep may come at
 * any time, and another sweep may run in the GC's view. A majority has promised the sequencer's ballot before it asks, and objects from then on.
 *
 * Planted bugs:
 *   NO_FENCE        old messages are taken in
 *   ANY_START       a member that has restarted since the GC began says that it is fenced
 *   MAJORITY        two members' promises are enough
 *   STILL_LEARNING  a member promises while it may yet learn of the proposal
 *   OLD_SWEEP       a member takes the word of an earlier view's sweep
 *   NEW_SWEEP       a member doesn't say that it has agreed to a sweep in this view
 */
bool learning[3], has[3], synced[3];
bool tookPart[3], knows[3], fenced[3]; /* in the GC, since its last start; of the successor; durably */
bool chosen, oldMessage, newMessage;
bool promised[3], revealed, writtenOff;
bool objects[3], agreed[3], remembers[3]; /* to the later sweep; the last is only in memory */

#define mostOf(a) (a[0] + a[1] + a[2] >= 2)

#ifdef MAJORITY
#define enough (promised[0] + promised[1] + promised[2] >= 2)
#else
#define enough (promised[0] && promised[1] && promised[2])
#endif
#ifdef ANY_START
#define sameStart true
#else
#define sameStart tookPart[m]
#endif
#if defined(STILL_LEARNING) || defined(SWEEP)
#define learnsNothing true
#else
#define learnsNothing !learning[m]
#endif
#ifdef NO_FENCE
#define takesOld true
#else
#define takesOld !fenced[m]
#endif

proctype member(byte m) {
end:	do
#ifdef SWEEP
#define asked mostOf(objects)
#ifdef OLD_SWEEP
	:: has[m] = true
#endif
	:: atomic { !knows[m] || mostOf(agreed) -> has[m] = true }
	:: objects[m] = true
	:: atomic { knows[m] && !objects[m] -> agreed[m] = true;
#ifndef NEW_SWEEP
		remembers[m] = true
#endif
	}
#else
#define asked true
	:: atomic { learning[m] -> learning[m] = false; has[m] = true }
	:: atomic { learning[m] -> learning[m] = false }
#endif
	:: atomic { has[m] && !synced[m] -> synced[m] = true }
	:: atomic { has[m] && knows[m] -> newMessage = true }
	:: atomic { has[m] && !knows[m] -> oldMessage = true }
	:: atomic { newMessage || oldMessage && takesOld -> has[m] = true }
	:: atomic { has[m] = synced[m]; learning[m] = false; remembers[m] = false; tookPart[m] = false; knows[m] = fenced[m] } /* a crash */
	:: atomic { !chosen -> tookPart[m] = true }
	:: atomic { chosen -> knows[m] = true }
	:: atomic { knows[m] -> fenced[m] = true }
	:: atomic { asked && fenced[m] && sameStart && learnsNothing && has[m] == synced[m] -> promised[m] = true; revealed = revealed || has[m] || remembers[m] }
	od
}

init {
	byte m;
	atomic {
		for (m : 0 .. 2) {
			if
#ifndef SWEEP
			:: learning[m] = true
#endif
			:: skip
			fi;
			run member(m)
		}
		if
		:: oldMessage = true
		:: skip
		fi
	}
end1:	atomic { tookPart[0] && tookPart[1] && tookPart[2] -> chosen = true }
end2:	atomic { enough && !revealed -> writtenOff = true }
	assert(!has[0] && !has[1] && !has[2])
}
