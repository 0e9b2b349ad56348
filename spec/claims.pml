/*
 * What a cluster clock may be set to after outages (internal/core/clock/claim.go, start.go and saved.go).
 *
 * Three members of one shard. Every reading is kept as an error from the true time. Wall clocks are out by 0 or by STEP,
 * an outage is shorter or longer than that, and a suspension is shorter. Any server may hear any others, which stands for
 * cuts and deaths. A save may come late, or never.
 *
 * Checked: once a time has been confirmed, no later one that two clocks share gains on the true time, since that is what
 * expires objects early. Without LEAD and AHEAD, every set clock has the true time. With WORD, a later time also gets no
 * vote from a member that waits. Progress is not checked.
 * Left out: noise and lags, stale readings (a round is atomic), several shards, changes of view, and timers that
 * drift, all of which package clock's simulation has; and sweeps (sweep.pml).
 *
 * The histories:
 *   (none)    one wall clock is wrong at a time
 *   RUNNING   two go wrong while their servers run, and are right whenever those start
 *   LEAD      the cluster clock leads wall clocks that are right
 *   SLOW      with LEAD: any go slow while their servers run, or come slow with a newcomer, and are right after a restart
 *   AHEAD     every wall clock is ahead and believed, and each is set right at any moment
 *   AGAIN     with LEAD or AHEAD: once all are right, one wall clock at a time may go wrong
 *   WORD      with LEAD: an operator confirms the time of any two, while the third may run on
 *   STEPS     with WORD: a wall clock may be set forward by a short outage's length while its server is down, and words are counted
 *   SEEN_FAST two wall clocks go fast, and stay so over restarts, but each server has first saved that
 * Planted bugs:
 *   NO_DENIAL      a clock that waits denies no time
 *   ANY_WORDS      a claim accounts for a time that has missed a word
 *   TRUST_FAST     a wall clock that was fast is sure
 *   TRUST_LEAD     a saved lead is always believed
 *   TRUST_SHORT    it is believed after a short outage
 *   TRUST_STEP     a wall clock that has stepped forward is believed
 *   ANY_PEER       any peer's time is taken
 *   ANY_WALLS      claims and peers count although their wall clocks differ
 *   SOME_WALLS     the election by all members needs only a quorum of the wall clocks to agree
 *   WITHOUT_ALL    it does without a member
 *   UNSAVED        its time is confirmed before a quorum has saved it
 * These must fail too:
 *   TWO_WRONG      two wall clocks are wrong as their servers start, which is not promised
 *   REACHED        proof that the search reaches an election that leaves an outage out
 */

#define N 3
#define STEP 2
#define SHORT 1
#define LONG 3
#define LEAST (-3)
#ifndef FAULTS
#define FAULTS 5 /* restarts, suspensions and wrong steps, in one run */
#endif

#if defined(LEAD) || defined(AHEAD)
#define FIRST STEP
#else
#define FIRST 0
#endif
#if defined(RUNNING) || defined(TWO_WRONG)
#define WRONG 2
#else
#define WRONG 1
#endif

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define wrong ((wall[0] != 0) + (wall[1] != 0) + (wall[2] != 0))
#define j ((i + 1) % N)
#define k ((i + 2) % N)

#ifdef UNSAVED
#define WARY false
#else
#define WARY true
#endif

#define SET 0
#define RESTARTED 1
#define KEPT 2 /* unset by a step or a suspension; time is what the timer says */

#define SURE 0
#define UNSURE 1
#define WAS_FAST 2
#define ANY 9

byte mode[N], faults;
short wall[N], time[N], lead[N], stopped[N], least = FIRST;
bool skipped[N], tentative[N], fresh[N];
short savedTime[N], savedLead[N];
bool savedLed[N], stepped;
byte words[N], savedWords[N];

short claim[N], latest[N]; /* these follow from the rest */
byte is[N];
short walls, used; /* the wall clocks' median, and the latest time that two have reached */

#define median(m, a) \
	if \
	:: (a[0] - a[1]) * (a[0] - a[2]) <= 0 -> m = a[0] \
	:: (a[1] - a[0]) * (a[1] - a[2]) <= 0 -> m = a[1] \
	:: else -> m = a[2] \
	fi

#define says(c, l, s) claim[i] = c; latest[i] = l; is[i] = s

#ifdef TRUST_FAST
#define wasFast false
#else
#define wasFast (savedLead[i] < 0)
#endif
#define offset (wall[i] + lead[i])
inline update() {
	median(walls, wall); median(used, stopped);
	if
	:: mode[i] == SET -> says(time[i], time[i], SURE)
	:: mode[i] == KEPT && !tentative[i] && (offset == time[i] || offset < time[i] && !skipped[i]) -> says(time[i], time[i], SURE)
#ifdef TRUST_STEP
	:: mode[i] == KEPT && offset > time[i] -> says(offset, offset, SURE)
#endif
	:: mode[i] == RESTARTED ->
		if
		:: offset < stopped[i] -> says(offset, (savedLed[i] || savedLead[i] < 0 -> stopped[i] : ANY), UNSURE)
		:: offset >= stopped[i] && wasFast -> says(wall[i], MAX(wall[i] + savedLead[i], stopped[i]), WAS_FAST)
#ifdef TRUST_LEAD
		:: else -> says(offset, offset, SURE)
#else
#ifdef TRUST_SHORT
		:: offset >= stopped[i] && wall[i] < stopped[i] -> says(offset, offset, SURE)
#endif
		:: wall[i] >= stopped[i] && !savedLed[i] && !wasFast -> says(wall[i], wall[i], SURE)
		:: else -> says(offset, MAX(wall[i], stopped[i]), UNSURE)
#endif
		fi
	:: else -> says(offset, MAX(wall[i], time[i]), UNSURE)
	fi
}

/* One confirmed clock can date an object, if another member stores it. A later time that nobody shares is only a wrong clock. */
#define DATES (mode[j] == SET && time[j] == time[i] || mode[k] == SET && time[k] == time[i] || time[i] < least)
#define confirmed(a) (mode[a] == SET && !tentative[a])
inline setTo(t, wary) {
	fresh[i] = false; time[i] = t; tentative[i] = wary; mode[i] = SET; lead[i] = 0; skipped[i] = false;
#ifdef STEPS
	if :: mode[j] == SET && time[j] == time[i] -> words[i] = MAX(words[i], words[j]) :: else fi;
	if :: mode[k] == SET && time[k] == time[i] -> words[i] = MAX(words[i], words[k]) :: else fi;
#endif
	assert(FIRST != 0 || time[i] == 0);
	if
	:: confirmed(i) && DATES ->
		assert(time[i] <= least);
		least = time[i]
	:: else
	fi
}

inline unset() {
	if
	:: mode[i] == SET -> mode[i] = KEPT; lead[i] = time[i] - wall[i]; stopped[i] = time[i]
	:: else
	fi
}

inline stepTo(w) {
	unset();
	skipped[i] = mode[i] == KEPT && (skipped[i] || w > wall[i]);
	wall[i] = w
}

inline restart(outage) {
	faults++;
	savedTime[i] = MAX(savedTime[i] - outage, LEAST); words[i] = savedWords[i];
	mode[i] = RESTARTED; time[i] = 0; tentative[i] = false; skipped[i] = false; lead[i] = MAX(savedLead[i], 0); stopped[i] = savedTime[i];
#if defined(RUNNING) || defined(SLOW)
	wall[i] = 0;
#endif
}

#ifdef ANY_WORDS
#define claims(a, p) (time[p] == claim[a])
#else
#define claims(a, p) (time[p] == claim[a] && words[a] <= words[p])
#endif
#define denies(a, p) (mode[a] != SET && time[p] > latest[a] && (is[a] != UNSURE || !claims(a, p)))
#define accounted(p) (time[p] <= latest[i] || time[p] <= heard || mode[i] == RESTARTED && is[i] == UNSURE && (claims(i, p) || tentative[p] && time[p] < claim[i]))
#ifdef ANY_PEER
#define mayTake(p) true
#else
#ifdef ANY_WALLS
#define borneOut(p) true
#else
#define borneOut(p) (wall[p] >= time[p] || wall[p] == wall[i] || mode[i] == KEPT && is[i] == SURE && claim[i] == time[p])
#endif
#define mayTake(p) (borneOut(p) && accounted(p) && (is[i] == UNSURE || time[p] >= stopped[i]))
#endif
#ifdef ANY_WALLS
#define alike(a, b) true
#else
#define alike(a, b) (wall[a] == wall[b] || mode[a] == KEPT && mode[b] == KEPT)
#endif
#define agrees(a, b) (mode[a] != SET && mode[b] != SET && is[a] != UNSURE && is[b] != UNSURE && (is[a] == SURE || is[b] == SURE) && claim[a] == claim[b] && alike(a, b))
#define noneSet (mode[0] != SET && mode[1] != SET && mode[2] != SET)
#ifdef SOME_WALLS
#define wallsAgree (wall[0] == wall[1] || wall[1] == wall[2] || wall[0] == wall[2])
#else
#define wallsAgree (wall[0] == wall[1] && wall[1] == wall[2])
#endif

/* With one other heard, or both. If the median wall clock is behind too, the lead is no more than over that one. */
inline save() {
	fresh[i] = tentative[i]; savedTime[i] = time[i]; savedLead[i] = time[i] - wall[i]; savedWords[i] = words[i];
	if
	:: walls = MAX(wall[i], wall[j])
	:: walls = MAX(wall[i], wall[k])
	:: median(walls, wall)
	fi;
	savedLed[i] = savedLead[i] > 0 && walls < time[i];
	if
	:: savedLed[i] -> savedLead[i] = MIN(savedLead[i], time[i] - walls)
	:: else
	fi
}

/* A machine with an empty disk takes the time from j, and the seat of i. */
inline newcomer() {
	faults++; wall[i] = -STEP; stopped[i] = LEAST;
	setTo(time[j], false); save()
}

/* The outage is left out, though only p is heard. */
inline word(p) {
#ifdef STEPS
	words[i] = MAX(words[i], words[p]) + 1;
#endif
	time[i] = (mode[p] == SET -> stopped[i] : MIN(stopped[i], stopped[p])); time[i] = MAX(time[i], wall[i]);
	setTo(time[i], WARY)
}
#ifdef NO_DENIAL
#define votes(p) (mode[p] != SET)
#else
#define votes(p) (mode[p] != SET && !denies(p, i))
#endif

proctype server(byte i) {
end:
	do :: atomic { if
	/* Faults. */
	:: { faults < FAULTS -> restart(SHORT) }
	:: { faults < FAULTS -> restart(LONG) }
#ifdef STEPS
	:: { faults < FAULTS && !stepped -> stepped = true; savedLead[i] = savedLead[i] + SHORT; restart(SHORT) }
#endif
	:: { faults < FAULTS && mode[i] == SET -> /* a suspension */
		faults++; unset(); time[i]--; stopped[i]--; skipped[i] = true
	}
#ifdef SEEN_FAST
	:: { faults < FAULTS && wall[i] == 0 && wrong < 2 && confirmed(i) -> faults++; wall[i] = STEP; save() }
#elif FIRST == 0 || defined(AGAIN)
#ifdef RUNNING
#define mayStep (faults < FAULTS && wall[i] == 0 && wrong < WRONG && mode[i] != RESTARTED)
#else
#define mayStep (faults < FAULTS && wall[i] == 0 && wrong < WRONG)
#endif
	:: { mayStep -> faults++; stepTo(STEP) }
	:: { mayStep -> faults++; stepTo(-STEP) }
#endif
#ifdef SLOW
	:: { faults < FAULTS && wall[i] == 0 && confirmed(i) -> faults++; stepTo(-STEP) }
	:: { faults < FAULTS && confirmed(j) && confirmed(k) && time[j] == time[k] -> newcomer() }
#endif
	:: { wall[i] != 0 -> stepTo(0) }

	:: { mode[i] == SET && (mode[j] != SET || time[j] == time[i] || mode[k] != SET || time[k] == time[i]) -> save() }

	/* A peer's time, with the third heard or not. */
#define heard MIN(stopped[i], stopped[j])
	:: { mode[i] != SET && mode[j] == SET && mayTake(j) -> setTo(time[j], tentative[j]) }
#undef heard
#define heard MIN(stopped[i], stopped[k])
	:: { mode[i] != SET && mode[k] == SET && mayTake(k) -> setTo(time[k], tentative[k]) }
#undef heard
#define heard used
	:: { mode[i] != SET && mode[j] == SET && mode[k] != SET && mayTake(j) -> setTo(time[j], tentative[j]) }
	:: { mode[i] != SET && mode[k] == SET && mode[j] != SET && mayTake(k) -> setTo(time[k], tentative[k]) }

	/* Every member's claim, sure or not, bears a set clock out. */
	:: { mode[i] != SET && mode[j] == SET && claim[i] == time[j] && claim[k] == time[j] -> setTo(time[j], tentative[j]) }
	:: { mode[i] != SET && mode[k] == SET && claim[i] == time[k] && claim[j] == time[k] -> setTo(time[k], tentative[k]) }

	/* A quorum of set clocks sets a clock, or moves one that is set. */
	:: { mode[j] == SET && mode[k] == SET && time[j] == time[k] -> setTo(time[j], tentative[j] && tentative[k]) }

	/* A quorum of sure claims. */
	:: { agrees(i, j) || agrees(i, k) -> setTo(claim[i], false) }
	:: { mode[i] != SET && agrees(j, k) -> setTo(claim[j], false) }

	/* Every member. */
	:: { i == 0 && noneSet && !agrees(0, 1) && !agrees(1, 2) && !agrees(0, 2) && wallsAgree ->
		time[i] = MAX(walls, used);
		setTo(time[i], WARY);
#ifdef REACHED
		assert(time[i] == FIRST)
#endif
	}
#define hasSaved(a) (mode[a] == SET && time[a] == time[i] && fresh[a])
#define settles(a) (hasSaved(i) && hasSaved(a) || confirmed(a) && time[a] == time[i])
	:: { mode[i] == SET && tentative[i] && (settles(j) || settles(k)) -> setTo(time[i], false) }
#ifdef WORD
	:: { mode[i] != SET && wall[i] == 0 && (mode[j] != SET || denies(i, j)) -> word(j) }
	:: { mode[i] != SET && wall[i] == 0 && (mode[k] != SET || denies(i, k)) -> word(k) }
	:: { confirmed(i) && (votes(j) || votes(k)) -> assert(time[i] <= least) }
#endif
#ifdef WITHOUT_ALL
	:: { mode[i] != SET && mode[j] != SET && wall[i] == wall[j] ->
		time[i] = MAX(stopped[i], stopped[j]); time[i] = MAX(time[i], wall[i]);
		setTo(time[i], WARY)
	}
#endif
	fi; update() } od
}

init {
	byte i;
	atomic {
		for (i : 0 .. N - 1) {
#ifdef AHEAD
			wall[i] = STEP;
#endif
#ifdef LEAD
			savedLead[i] = STEP; savedLed[i] = true;
#endif
			time[i] = FIRST; savedTime[i] = FIRST; stopped[i] = LEAST;
			update()
		}
		for (i : 0 .. N - 1) { run server(i) }
	}
}
