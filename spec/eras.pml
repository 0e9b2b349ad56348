/*
 * One object, through puts, adds, a flush, a handover, 'forget' and two recoveries. Any copies may sleep through any of those.
 * Each step is atomic, but a call may reach a single member, and an add may leave only its proposal.
 *
 *   - Between recoveries, the value changes only by a call that was made since the last, and has not been flushed.
 *   - A recovery keeps the last value that was answered, if any running copy has had it since the recovery before.
 *     Only a call that was made since then, and never answered, may replace it.
 *
 * Planted bugs:
 *   NO_ERAS    a merge compares tags across a recovery
 *   ADOPTS     a sequencer adopts a version that was proposed before the recovery
 *   NO_CUTOFF  'forget' places what a Store could not
 *   UNLEVEL    only the first heir gets what was merged
 *   PADS       lost servers keep their seats
 */
#define SERVERS 4
#ifndef CALLS
#define CALLS 2
#endif
#define RECOVERIES 2
#define bit(i) (1 << (i))
#define has(i, s) (((s) >> (i)) & 1)
#define count(s) (has(0, s) + has(1, s) + has(2, s) + has(3, s))
#define first(s) (has(0, s) -> 0 : (has(1, s) -> 1 : (has(2, s) -> 2 : 3)))
#define each(s, step) for (i : 0 .. SERVERS - 1) { if :: has(i, s) -> step :: else fi }; i = 0

/* A tag is a put's time, and under that the updates since. Their count leaps at each recovery. */
#define TIME 16
#define LEAP 4
#define updates(t) ((t) % TIME)

/* A value is the number of the call that made it, which is also that call's time and ballot. */
byte tag[SERVERS], value[SERVERS], proposedTag[SERVERS], proposed[SERVERS], recovered[SERVERS];
byte members = 7, copies = 7, era, calls, cutoff;
bool swapped;

/* The oracle. Sets of values. */
byte last;   /* that was answered */
byte open;   /* may be answered next */
byte unsure; /* made since the last recovery, and never answered */

byte i, set, heir, bestTag, best, ballot;

inline choose(from) {
	set = 0;
	each(from, if :: set = set | bit(i) :: true fi)
}

inline keep(to, t, v) {
	if
	:: tag[to] < t -> tag[to] = t; value[to] = v
	:: else
	fi
}

inline query() {
	each(set, if :: bestTag < tag[i] -> bestTag = tag[i]; best = value[i] :: else fi)
}

inline answer() {
	assert(best == last || has(best, open));
	last = best;
	open = open & ~bit(best);
	unsure = unsure & ~bit(best);
	each(set, keep(i, bestTag, best))
}

inline begin() {
	calls++;
	open = open | bit(calls);
	unsure = unsure | bit(calls)
}

inline adopt() {
	each(set, if :: ballot < proposed[i] -> ballot = proposed[i]; heir = i :: else fi);
	if
#ifdef ADOPTS
	:: ballot && bestTag < proposedTag[heir] ->
#else
	:: ballot && bestTag < proposedTag[heir] && updates(proposedTag[heir]) > era * LEAP ->
#endif
		bestTag = proposedTag[heir]; best = ballot
	:: else
	fi
}

inline takeProposal(to, from) {
	if
	:: proposed[to] < proposed[from] -> proposed[to] = proposed[from]; proposedTag[to] = proposedTag[from]
	:: else
	fi
}

inline clear(c) {
	tag[c] = 0; value[c] = 0; proposed[c] = 0; proposedTag[c] = 0
}

/* The gate. What it refuses goes to lost+found/, which is not modelled. */
inline merge(to, from, forced) {
	if
#ifndef NO_ERAS
	:: recovered[from] < recovered[to] || recovered[from] > recovered[to] && !forced
	:: recovered[from] > recovered[to] && forced ->
		clear(to); recovered[to] = recovered[from]; keep(to, tag[from], value[from]); takeProposal(to, from)
#endif
#ifndef NO_CUTOFF
	:: !forced && updates(tag[from]) == 0 && tag[from] / TIME <= cutoff
#endif
	:: else -> keep(to, tag[from], value[from]); takeProposal(to, from)
	fi
}

#define majority(s) (2 * count(s) > count(members))

active proctype world() {
	bool unread; /* since the recovery, which the first read judges */
end:	do
	:: atomic {
		if
		:: !unread && calls < CALLS -> /* a put */
			begin(); choose(members); bestTag = calls * TIME; best = calls;
			if
			:: majority(set) -> answer()
			:: else -> each(set, keep(i, bestTag, best))
			fi
		:: choose(members);
			if
			:: majority(set) -> /* a read */
				query(); answer();
				if
				:: unread -> unread = false; open = 0; unsure = 0
				:: else
				fi
			:: majority(set) && !unread && calls < CALLS -> /* an add */
				query(); adopt(); answer(); begin(); best = calls;
				bestTag = (updates(bestTag) < era * LEAP -> bestTag - updates(bestTag) + era * LEAP : bestTag) + 1;
				if
				:: answer()
				:: set = bit(first(set))
				fi;
				each(set, proposed[i] = best; proposedTag[i] = bestTag)
			:: majority(set) && !unread && !swapped -> /* a server joins, with its old copy dropped, and one may leave */
				swapped = true; query(); answer();
				heir = first(15 & ~members); clear(heir); recovered[heir] = era; keep(heir, bestTag, best);
				each(set, takeProposal(heir, i));
				if
				:: members = members & ~bit(first(members))
				:: count(members) < 3
				fi;
				members = members | bit(heir); copies = copies | members
			:: else
			fi
		:: !unread -> /* a flush, which hears every member */
			set = members; query(); adopt(); answer(); cutoff = calls; open = 0;
			each(copies, open = open | (unsure & bit(proposed[i]))) /* it says nothing of updates */
		:: !unread -> /* 'forget' */
			choose(copies & ~members); heir = first(members);
			each(set, merge(heir, i, false))
		:: !unread && era < RECOVERIES -> /* 'recover', with these copies running */
			choose(copies);
			if
			:: set ->
				open = 255;
				each(set, if :: recovered[i] == era && value[i] == last -> open = unsure :: else fi);
				heir = first(((set & members) -> set & members : set));
				each(set, merge(heir, i, true));
				set = set & members | bit(heir);
#ifndef UNLEVEL
				each(set, merge(i, heir, true));
#endif
				era++; unread = true;
				each(set, recovered[i] = era);
#ifdef PADS
				members = members | set
#else
				members = set
#endif
			:: else
			fi
		fi;
		set = 0; heir = 0; bestTag = 0; best = 0; ballot = 0
	}
	od
}
