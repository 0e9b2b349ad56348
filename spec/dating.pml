/* register/dating.go: member 0 guesses a tag for a put with a time to live, and its clocks may just have stopped. It offers the tag
 * to member 1, and may ask either member for a vote. Any message may be lost or late. A retry hears any members.
 *
 * Checked: a tag with a wrong date is never stored, and the retry takes a new tag only if the guess is never stored. */

bool stopped;
bool unchecked = true, gaveUp; /* the coordinator's */
bool voted[3], cutOff[3];
bool answered, declined; /* on their way to the coordinator, behind a stamp */
bool stored, newTag;

inline store() { stored = true; assert(!stopped && !newTag) }

/* A message that was sent while the date was unchecked may arrive at any time. It looks old if it is late, or if the clocks stopped. */
inline consider(member, isOffer) {
	if
	:: cutOff[member] -> declined = true
#ifdef VOTES_FOR_OLD
	:: !cutOff[member]
#else
	:: !cutOff[member] && (!stopped || !unchecked)
#endif
	   -> voted[member] = true; answered = true; if :: isOffer -> store() :: else fi
	:: declined = true
	fi
}

inline report(member) {
	cutOff[member] = true;
	if
#ifndef REPORTS_UNCHECKED
	:: member == 0 && unchecked ->
#ifdef HIDES_QUIETLY
		complete++
#else
		skip
#endif
#endif
	:: else -> complete++; found = found || voted[member]
	fi
}

active proctype world() {
	bool offered, found, retried;
	byte complete;
	atomic { if :: stopped = true :: skip fi; voted[0] = true }
end:	do
	:: atomic { !offered -> offered = true; consider(1, true) }
	:: atomic { consider(1, false) }
	:: atomic { consider(2, false) }
	:: atomic { (answered || declined) && unchecked && !gaveUp ->
#ifdef IGNORES_STAMP
		unchecked = false
#else
		if :: stopped -> gaveUp = true :: else -> unchecked = false fi
#endif
	}
	:: atomic { answered && !unchecked && !cutOff[0] -> store() }
	:: atomic { !cutOff[0] -> report(0) }
	:: atomic { !cutOff[1] -> report(1) }
	:: atomic { !cutOff[2] -> report(2) }
	:: atomic { complete >= 2 && !retried -> retried = true; if :: found -> store() :: else -> assert(!stored); newTag = true fi }
	od
}
