/*
 * A time that an operator's word has left behind judges no lock (clock/claim.go, follow.go and voters.go, and update/sequencer.go).
 *
 * Five servers have a lead. Any of them stop, and resume from the earlier time, while the rest run on behind a cut.
 * A shard of the default space is being handed over, and those that ran on may be at any stage of that. The lock is in another
 * space, and one of its members has no seat in the default one. The cut heals link by link, while an update waits at JUDGE.
 *
 * Checked: once the earlier time has dated the lock, the later one decides no update of it.
 * Left out: what the times are (claims.pml), the other shards that make the word's quorum, links that break again, and progress.
 *
 * Planted bugs:
 *   BOTH_CONFIGS   the word waits only for servers that are a majority of both configurations
 *   SEATS_DENY     a waiting server with no seat denies no time
 *   SEATS_DISPUTE  nor does such a server once its clock is set
 *   ON_ARRIVAL     an update is checked for confirmed time only as it arrives
 */

#define BIT(s) (1 << (s))
#define IN(s, set) ((set) >> (s) & 1)
#define SIZE(x) (IN(0, x) + IN(1, x) + IN(2, x) + IN(3, x) + IN(4, x))
#define MOST(set, config) (SIZE((set) & (config)) >= 2)
#define EACH(step) :: step(0) :: step(1) :: step(3) :: step(4)

#define OLD (BIT(0) | BIT(1) | BIT(2))
#define NEW (BIT(0) | BIT(1) | BIT(3))
#define LOCK (BIT(2) | BIT(3) | BIT(4))
#define ALL 31
#define JUDGE 2

byte late = ALL, early, saved; /* sets of servers; one with neither time waits */
byte heard = BIT(JUDGE), current = OLD, next = NEW; /* the judge's links, and its view */
bool granted, arrived;

#ifdef SEATS_DENY
#define DENIERS (OLD | NEW)
#else
#define DENIERS ALL
#endif
#ifdef SEATS_DISPUTE
#define RIVALS (OLD | NEW)
#else
#define RIVALS ALL
#endif
#define contradicted (heard & ~late & (early & RIVALS | ~early & DENIERS))
#define outvotes (SIZE(heard & late) > SIZE(heard & early) && MOST(heard & late, current) && MOST(heard & late, next))
#define confirmed (!contradicted || outvotes)

#ifdef BOTH_CONFIGS
#define settled !(MOST(~saved, OLD) && MOST(~saved, NEW))
#else
#define settled !(MOST(~saved, OLD) || MOST(~saved, NEW))
#endif
#ifdef ON_ARRIVAL
#define mayDecide true
#else
#define mayDecide confirmed
#endif

#define stop(s) late = late & ~BIT(s)
#define resume(s) d_step { !IN(s, late) -> early = early | BIT(s) }
#define save(s) d_step { IN(s, early) -> saved = saved | BIT(s) }
#define restart(s) early = early & ~BIT(s)
#define meet(s) heard = heard | BIT(s) /* the handshake has the reading, and comes before any vote */

init {
	do
	EACH(stop)
	:: break
	od;
	if
	:: next = OLD
	:: current = NEW
	:: skip
	fi;
	do
	EACH(resume)
	EACH(save)
	EACH(restart)
	EACH(meet)
	:: d_step { settled && early & LOCK && MOST(~late, LOCK) -> granted = true }
	:: d_step { confirmed -> arrived = true }
	:: d_step { arrived && MOST(heard, LOCK) && mayDecide -> assert(!granted) }
	od
}
