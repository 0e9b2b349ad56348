/*
 * One write, while machines reboot, disks go back in time and servers are destroyed. No ledger notices.
 * The disks that have gone back and those that are destroyed are a minority together.
 *
 * A rebooted copy is muted until it has pulled from every other member, except those of which 'forget' has told it.
 * That news comes to each copy in its own time. Once the write is acknowledged, no majority of members that vote may lack it.
 *
 * Member 0 coordinates the write. Acknowledgements may be late, and count even if their disks have gone since.
 *
 * Planted bugs:
 *   SILENCE        a server is forgotten that is only silent
 *   KEEPS_PULLS    an excuse doesn't restart the catch-up, which needs five copies to show
 *   PROCESS_LIVES  the disk is destroyed, but the process goes on coordinating; five copies too
 * Beyond the promise:
 *   SEPARATELY     a minority is destroyed, and another minority goes back
 */
#ifndef COPIES
#define COPIES 3
#endif
#define REBOOTS (COPIES == 3 -> 3 : 2)
#define ALL ((1 << COPIES) - 1)
#define bit(i) (1 << (i))
#define count(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define minority(s) (count(s) <= COPIES / 2)

/* Sets of members. */
byte has;  /* the write is on its disk */
byte muted;
byte sent; /* it has acknowledged the write to member 0 */
byte wentBack, destroyed;
byte pulled[COPIES], excused[COPIES];

bool begun, acknowledged;
byte reboots;

#define voters (ALL & ~muted & ~destroyed)

#ifdef SILENCE
#define named ALL
#else
#define named destroyed
#endif

#ifdef SEPARATELY
#define mayDestroy(i) minority(destroyed | bit(i))
#define mayGoBack(i) minority(wentBack | bit(i))
#else
#define mayDestroy(i) minority(destroyed | wentBack | bit(i))
#define mayGoBack(i) mayDestroy(i)
#endif

inline stop(i) {
	pulled[i] = 0; excused[i] = 0;
	if
	:: i == 0 -> sent = 0; begun = false /* the write dies with its coordinator, and may be tried again */
	:: else
	fi
}

inline reboot(i) {
	reboots++; muted = muted | bit(i); stop(i);
	for (j : 0 .. COPIES - 1) { /* whoever has yet to pull from i will notice its new start, and begin again */
		pulled[j] = ((pulled[j] & bit(i)) -> pulled[j] : 0)
	}
}

inline destroy(i) {
	destroyed = destroyed | bit(i); has = has & ~bit(i); muted = muted & ~bit(i);
#ifdef PROCESS_LIVES
	pulled[i] = 0; excused[i] = 0
#else
	stop(i)
#endif
}

inline excuse(i, j) {
	excused[i] = excused[i] | bit(j);
#ifndef KEEPS_PULLS
	pulled[i] = 0
#endif
}

active proctype cluster() {
	byte i, j;
end:	do
	:: atomic {
		select (i : 0 .. COPIES - 1);
		if
		:: destroyed & bit(i)
		:: else ->
			if
			:: (voters & bit(i)) && !acknowledged && (begun || i == 0) -> begun = true; has = has | bit(i); sent = sent | bit(i)
			:: !minority(sent) -> acknowledged = true
			:: reboots < REBOOTS -> reboot(i)
			:: reboots < REBOOTS && mayGoBack(i) -> wentBack = wentBack | bit(i); has = has & ~bit(i); reboot(i)
			:: mayDestroy(i) -> destroy(i)
			:: muted & bit(i) ->
				select (j : 0 .. COPIES - 1);
				if
				:: j != i && !(destroyed & bit(j)) -> has = has | ((has & bit(j)) -> bit(i) : 0); pulled[i] = pulled[i] | bit(j)
				:: j != i && (named & ~excused[i] & bit(j)) -> excuse(i, j)
				:: else
				fi
			:: (muted & bit(i)) && (pulled[i] | excused[i] | bit(i)) == ALL -> muted = muted & ~bit(i); pulled[i] = 0; excused[i] = 0
			:: skip
			fi
		fi;
		i = 0; j = 0;
		assert(!acknowledged || minority(voters & ~has)) }
	od
}
