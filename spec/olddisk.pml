/*
 * One write, while processes are killed, machines reboot, and a minority of the disks go back in time. No ledger notices.
 *
 * A witness sees each commit. A start whose witness doesn't vouch for its disk is muted until it has pulled from
 * every other member, muted or not. Once the write is acknowledged, no majority of members that vote may lack it.
 *
 * Member 0 coordinates the write. Acknowledgements may be late, and count even if their disks have gone back since.
 *
 * Planted bugs:
 *   VOTES_FIRST   a copy votes while it catches up
 *   GIVES_UP      it stops waiting for a member that is silent
 *   MAJORITY      it is content with so many others as meet every majority, which needs five copies to show
 *   KEEPS_PULLS   it doesn't begin again when a member restarts; five copies too
 *   TRUSTS_MATCH  a disk that matches its witness counts as proven
 *   NOTES_LATE    a commit is acknowledged before the witness has seen it
 */
#ifndef COPIES
#define COPIES 3
#endif
#define STARTS (COPIES == 3 -> 4 : 2) /* five copies pass with three as well, in five minutes */
#define ALL ((1 << COPIES) - 1)
#define bit(i) (1 << (i))
#define count(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))

/* Sets of members. */
byte has;           /* the write is on its disk */
byte noted;         /* its witness has seen that commit */
byte vouched = ALL; /* its witness vouches for it */
byte muted;
byte sent;          /* it has acknowledged the write to member 0 */
byte wentBack;
byte pulled[COPIES];

bool begun, acknowledged;
byte starts;

#ifdef VOTES_FIRST
#define voters ALL
#else
#define voters (ALL & ~muted)
#endif

#if defined(GIVES_UP)
#define enough(i) (count(pulled[i]) >= COPIES - 2)
#elif defined(MAJORITY)
#define enough(i) (count(pulled[i]) > COPIES / 2)
#else
#define enough(i) ((pulled[i] | bit(i)) == ALL)
#endif

inline start(i, rebooted) {
	starts++;
	if
	:: rebooted || (noted & ~has & bit(i)) -> vouched = vouched & ~bit(i); muted = muted | bit(i)
#ifdef TRUSTS_MATCH
	:: else -> muted = muted & ~bit(i)
#else
	:: else -> muted = muted & ~bit(i) | ~vouched & bit(i)
#endif
	fi;
	noted = noted & ~bit(i) | has & bit(i);
	pulled[i] = 0;
#ifndef KEEPS_PULLS
	for (j : 0 .. COPIES - 1) { /* whoever has yet to pull from i will notice its new start, and begin again */
		pulled[j] = ((pulled[j] & bit(i)) -> pulled[j] : 0)
	}
#endif
	if
	:: i == 0 && begun -> sent = 0; begun = false /* the write dies with its coordinator, and may be tried again */
	:: else
	fi
}

inline keep(i) {
	has = has | bit(i);
#ifdef NOTES_LATE
	skip
#else
	noted = noted | bit(i)
#endif
}

active proctype cluster() {
	byte i, j;
end:	do
	:: atomic {
		select (i : 0 .. COPIES - 1);
		if
		:: (voters & bit(i)) && !acknowledged && (begun || i == 0) -> begun = true; keep(i); sent = sent | bit(i)
		:: count(sent) > COPIES / 2 -> acknowledged = true
		:: has & bit(i) -> noted = noted | bit(i)
		:: starts < STARTS -> start(i, false)
		:: starts < STARTS -> start(i, true)
		:: starts < STARTS && count(wentBack | bit(i)) <= COPIES / 2 ->
			wentBack = wentBack | bit(i); has = has & ~bit(i);
			if
			:: start(i, false)
			:: start(i, true)
			fi
		:: muted & bit(i) ->
			select (j : 0 .. COPIES - 1);
			if
			:: j != i && (has & bit(j)) -> keep(i); pulled[i] = pulled[i] | bit(j)
			:: j != i && !(has & bit(j)) -> pulled[i] = pulled[i] | bit(j)
			:: else
			fi
		:: (muted & bit(i)) && enough(i) -> muted = muted & ~bit(i); vouched = vouched | bit(i); pulled[i] = 0
		:: skip
		fi;
		i = 0; j = 0;
		assert(!acknowledged || count(voters & ~has) <= COPIES / 2) }
	od
}
