/* A slow put beside a tombstone GC and an add that creates the object (missedByGC in register/horizon.go).
 *
 * The object was never written, or server 2 has missed its delete. The put has a valid tag under the GC's floor,
 * which nobody has stored yet. Any member may be the first to store it, at any time: as its offer's acceptor,
 * as its coordinator or as a retry's. An add that finds no record creates the object above the floor.
 *
 * It may also have been stored where the GC doesn't look: by a former member, or by a member that then lost it
 * in a crash. That server's value or verdict may arrive at any time.
 *
 * With REDATE the tombstone may stay, and the update moves it up as if it had found no record (update/redate.go).
 *
 * Checked: the put is not acknowledged if such an add, which is ordered after it, has not seen it. */

/* Tags, in their order. */
#define VALUE     1
#define TOMBSTONE 2
#define PUT       3
#define CREATE    4

#define BIT(s) (1 << (s))
#define IN(s, set) ((set) >> (s) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define EACH(step) :: step(0) :: step(1) :: step(2)
#define PAIRS(step) :: step(0, 1) :: step(1, 0) :: step(0, 2) :: step(2, 0) :: step(1, 2) :: step(2, 1)

byte held[3];
byte floor, collected; /* sets of servers */
byte pulled[3];        /* from whom each has caught up */
bool deleted, stored, acknowledged;

bool promised;   /* a promise has told the add's sequencer of Horizon.Collected */
byte answered;   /* who has answered the add's read */
bool found, created;

#if defined(NO_RULE)
#define MISSED(s) false
#elif defined(ONLY_IF_ABSENT)
#define MISSED(s) (IN(s, floor) && held[s] == 0)
#else
#define MISSED(s) (IN(s, floor) && (held[s] == 0 || held[s] == TOMBSTONE))
#endif
#ifdef CREATE_OVERWRITES
#define SETTLES(tag) ((tag) >= PUT)
#else
#define SETTLES(tag) ((tag) == PUT)
#endif
#ifdef NO_CATCH_UP
#define CAUGHT_UP (floor == 7)
#else
#define CAUGHT_UP ((pulled[0] & pulled[1] & pulled[2]) == 7)
#endif
#ifdef READ_FIRST
#define MAY_READ true
#else
#define MAY_READ promised
#endif

#ifdef TRUSTS_ANY_SENDER
#define LATE(s) d_step { held[s] < PUT -> held[s] = PUT }
#else
#define LATE(s) d_step { held[s] < PUT && !MISSED(s) -> stored = true; held[s] = PUT }
#endif
#define STORE(s) d_step { held[s] < PUT && (stored || !MISSED(s)) -> stored = true; held[s] = PUT }
/* The coordinator may act on old evidence, but the lower of two tags is what it takes to be settled. */
#define ACKNOWLEDGE(s, t) d_step { SETTLES(held[s]) && held[t] >= held[s] -> acknowledged = true; assert(!created) }

#define HOLD(s) d_step { !IN(s, floor) -> floor = floor | BIT(s); held[s] = MAX(held[s], deleted * TOMBSTONE); pulled[s] = BIT(s) }
#define PULL(s, t) d_step { floor == 7 && !IN(t, pulled[s]) -> pulled[s] = pulled[s] | BIT(t); held[s] = MAX(held[s], held[t]) }
#define FORGET(s) d_step { CAUGHT_UP && !IN(s, collected) -> collected = collected | BIT(s); held[s] = (held[s] == TOMBSTONE -> 0 : held[s]) }
#define IN_USE(s) d_step { CAUGHT_UP -> collected = collected | BIT(s) }

#ifdef REDATE
#define NOTHING TOMBSTONE
#else
#define NOTHING 0
#endif
#ifdef EARLY_LEAP
#define MAY_LEAP (floor != 0)
#else
#define MAY_LEAP (collected != 0)
#endif

#define ANSWER(s) d_step { MAY_READ && !IN(s, answered) -> answered = answered | BIT(s); found = found || held[s] > NOTHING }
#define SPREAD(s) d_step { created -> held[s] = CREATE }

init {
	if
	:: d_step { deleted = true; held[0] = TOMBSTONE; held[1] = TOMBSTONE; held[2] = VALUE }
	:: skip /* the GC is of another object's tombstone */
	fi;
end:	do
	EACH(STORE)
	EACH(LATE)
	PAIRS(ACKNOWLEDGE)
	EACH(HOLD)
	PAIRS(PULL)
	EACH(FORGET)
#ifdef REDATE
	EACH(IN_USE)
#endif
	:: d_step { MAY_LEAP -> promised = true }
	EACH(ANSWER)
	:: d_step { promised && !found && (answered & (answered - 1)) != 0 -> created = true; assert(!acknowledged) }
	EACH(SPREAD)
	od
}
