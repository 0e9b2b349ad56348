/* Package node, catalogue.go: two rivals make a space, each with a swap that may land at any later time. One founder
 * pledges, founds, votes, crashes and drains, and its disk may go back once, to any state that it had.
 *
 * Checked: one space gets the number. The founder never votes without a write that it has acknowledged,
 * never has the space without its record, and doesn't leave a seat unfounded unless its disk has gone back. */

/* The catalogue's object. entry is the rival whose space it has. */
byte version, entry;
bool named; /* the founder is a first member */

typedef Saved { byte version, entry, pledge; bool record, data }
Saved mem, disk, copy;

bool proven = true, checked, caughtUp;
bool acknowledged, leaving, left, wentBack;
bool pledged[4]; /* by version: the answer has been sent */
byte crashes;

#ifndef PROVEN_UNREAD
#define PROVEN_UNREAD 0
#endif
#ifndef FOUNDS_AWAKE
#define FOUNDS_AWAKE 0
#endif
#ifndef LEAVES_PLEDGED
#define LEAVES_PLEDGED 0
#endif

#define SEATED (mem.entry && named) /* a drain hands such a seat over, which is left out */

inline assign(to, from) {
	to.version = from.version; to.entry = from.entry; to.pledge = from.pledge; to.record = from.record; to.data = from.data
}

inline adopt() {
	assert(mem.entry == 0 || mem.entry == entry);
	if :: entry && !mem.entry && named -> mem.record = true; mem.data = false; caughtUp = false :: else fi;
	mem.version = version; mem.entry = entry
}

inline restart() { assign(mem, disk); checked = false; caughtUp = false }

active [2] proctype rival() {
	byte base;
	bool names;
	atomic { if :: entry -> goto done :: else -> base = version fi };
	if :: pledged[base + 1] -> names = true :: true fi;
	atomic {
#ifndef NO_COMPARE
		if :: version != base -> goto done :: else fi;
#endif
		version = base + 1; entry = _pid + 1; named = names
	}
done:
}

active proctype founder() {
end:	do
	:: d_step { !left -> adopt() } /* by gossip */
	:: d_step { !left -> adopt(); checked = true }
	:: d_step { !leaving && !mem.entry && mem.version < 2 -> mem.pledge = mem.version + 1 }
#ifdef UNSYNCED_PLEDGE
	:: d_step { !left -> pledged[mem.pledge] = true }
#else
	:: d_step { !left -> pledged[disk.pledge] = true }
#endif
	:: d_step { !left && mem.pledge > version -> version++ } /* it closes its pledge */
	:: d_step { !left -> assign(disk, mem) }
#ifdef CATALOGUE_FIRST
	:: d_step { !left -> disk.version = mem.version; disk.entry = mem.entry }
#else
	:: d_step { !left -> disk.record = mem.record } /* a sync that ends between the two */
#endif
	:: d_step { !left && !proven && SEATED -> mem.data = acknowledged; assign(disk, mem); caughtUp = true }
	:: d_step { !left && !proven && (caughtUp || !SEATED) && (checked || PROVEN_UNREAD) -> assign(disk, mem); proven = true }
	:: d_step { !left && SEATED && (proven || caughtUp || FOUNDS_AWAKE) ->
		assert(mem.record && mem.data == acknowledged); mem.data = true; assign(disk, mem); acknowledged = true }
	:: d_step { !left && crashes < 2 -> crashes++; restart() }
	:: d_step { !left && !wentBack -> assign(copy, disk) }
	:: d_step { !left && !wentBack -> wentBack = true; proven = false; assign(disk, copy); restart() }
	:: d_step { !left -> leaving = true }
	:: d_step { !left && leaving && !SEATED && (mem.pledge <= mem.version || LEAVES_PLEDGED) -> left = true }
	:: left && named -> assert(wentBack)
	od
}
