/* Package votelog: two of three members have voted for a write. The shard is then handed over again and again.
 * Any server may sleep through any number of views, and a leaver's log may reach any members, late or never.
 * Server n + 3 is the newcomer of handover n. Epoch 2n is configuration n alone, and 2n + 1 is its joint view.
 *
 * Checked: an inquiry that counts only a minority as missing finds the vote. */

/* A third handover fits only if server 0 dies at once and is replaced first, a server
 * always learns the newest view, and a log goes to all who await it at once. */
#ifdef COARSE
#define HANDOVERS 3
#define RUNS(s) (s != 0)
#define MAY_GO(s) (now > 0 || s == 0)
#else
#define HANDOVERS 2
#define RUNS(s) true
#define MAY_GO(s) true
#endif
#define N (3 + HANDOVERS)
#define BIT(s) (1 << (s))
#define HAS(set, s) (((set) >> (s)) & 1)
#define COUNT(x) (HAS(x, 0) + HAS(x, 1) + HAS(x, 2) + HAS(x, 3) + HAS(x, 4) + HAS(x, 5) + HAS(x, 6))
#define VIEW(e) (config[(e) / 2] | config[((e) + 1) / 2])

byte config[HANDOVERS + 1], now, filled;
byte epoch[N];
/* Sets of servers. seen has those whose Log.Seen covers the write, and left those that know that they have left. */
byte voted = 3, seen = 3, left;
byte departed[N]; /* whose departures its log counts for the write */
byte handed[N];   /* those of them whose logs it has, with nothing forgotten */
byte upToDate;    /* the members that know the newest view */
byte gone, covered, i, t;

/* Log.ViewChanged. */
inline learn(s, e) {
	if
	:: e / 2 > epoch[s] / 2 + 1 ->
		if
#ifndef TRUSTS_JOINT
		:: epoch[s] % 2 == 1 && HAS(seen, s) -> departed[s] = departed[s] | (VIEW(epoch[s]) & ~config[(epoch[s] + 1) / 2] & ~BIT(s))
#endif
		:: else /* it was filled in none of the handovers that it missed */
		fi
	:: e / 2 == epoch[s] / 2 + 1 && HAS(seen, s) -> departed[s] = departed[s] | (VIEW(epoch[s]) & ~VIEW(e) & ~BIT(s))
	:: else
	fi;
	epoch[s] = e;
	if :: !HAS(VIEW(e), s) -> left = left | BIT(s) :: else fi
}

/* Log.Final and Log.Inherit. A leaver passes on the departures that it can't make up for. */
inline handOn(s, to) {
	if :: HAS(voted, s) -> voted = voted | BIT(to) :: else fi;
#ifndef DROPS_DEPARTURES
	departed[to] = departed[to] | (departed[s] & ~handed[s]);
#endif
	handed[to] = handed[to] | BIT(s)
}

/* Reports.Missing, for the members that answer. */
inline inquire(answers) {
	gone = 0; covered = 0; i = 0;
	do
	:: i < N && HAS(answers, i) -> gone = gone | departed[i]; covered = covered | handed[i]; i++
	:: i < N && !HAS(answers, i) -> i++
	:: else -> break
	od;
	gone = (gone & ~covered) | (VIEW(now) & ~answers);
	assert(COUNT(gone) >= 2 || (answers & voted));
	gone = 0; covered = 0; i = 0
}

inline findUpToDate() {
	upToDate = 0;
	do :: i < N -> upToDate = upToDate | (epoch[i] == now && HAS(VIEW(now), i) -> BIT(i) : 0); i++ :: else -> break od;
	i = 0
}

#define AWAITS(t) (HAS(departed[t] & ~handed[t], s) && !HAS(left, t))
#define HANDS_ON(t) :: d_step { HAS(left, s) && AWAITS(t) -> handOn(s, t) }

proctype server(byte s) {
end:	do
	:: d_step { RUNS(s) && epoch[s] < now && !HAS(left, s) && s < 3 + (now + 1) / 2 -> learn(s, now); findUpToDate() }
#ifndef COARSE
	:: d_step { epoch[s] + 1 < now && !HAS(left, s) && s < 3 + now / 2 -> learn(s, now - 1) }
#endif
	:: d_step { now % 2 == 1 && epoch[s] == now && HAS(config[(now + 1) / 2], s) -> filled = filled | BIT(s); seen = seen | BIT(s) }
	:: d_step { /* Paxos chooses to replace s */
		MAY_GO(s) && now % 2 == 0 && now / 2 < HANDOVERS && HAS(config[now / 2], s) && COUNT(upToDate) >= 2 ->
		config[now / 2 + 1] = (config[now / 2] & ~BIT(s)) | BIT(3 + now / 2);
		epoch[3 + now / 2] = now; now++; upToDate = 0
	}
	:: d_step { HAS(upToDate, s) -> inquire((upToDate & ~BIT(s))); inquire(upToDate) }
#ifdef COARSE
	:: d_step {
		HAS(left, s) ->
		t = 0;
		do :: t < N -> if :: AWAITS(t) -> handOn(s, t) :: else fi; t++ :: else -> break od;
		t = 0
	}
#else
	HANDS_ON(0) HANDS_ON(1) HANDS_ON(2) HANDS_ON(3) HANDS_ON(4)
#endif
	od
}

init {
	atomic {
		config[0] = 7; upToDate = 7;
		do :: i < N -> run server(i); i++ :: else -> break od;
		i = 0
	}
end:	do :: d_step { COUNT(filled) >= 2 -> now++; filled = 0; upToDate = 0 } od
}
