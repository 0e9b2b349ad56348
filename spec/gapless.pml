/*
 * The mark by which a recovery proves that a copy of a sequenced place is whole (core/reconfig/gapless.go, core/rescue/proof.go).
 *
 * Three members, of which member 2 survives. Transaction 1 puts objects 0 and 1, transaction 2 puts 1 and 2,
 * and transaction 3 puts 0 and 2. A version is the revision that made it. Proposal p has the transactions after base[p], up to rev[p].
 *
 * The survivor takes any proposal and copies any one object at any time, and restarts between any two changes to its disk.
 * A recovery may come at any step. If its proof holds, the survivor's objects and proposal must be the state after some transaction.
 *
 * -DIN_STEP keeps each transaction in the proposal until the survivor has it, and copies no object. The proof must then always hold.
 *
 * Planted bugs:
 *   NO_MARK      a restarted copy takes itself for gapless
 *   LATE_UNMARK  the mark is taken off after the proposal that makes the gap is saved
 *   STALE_PULL   a pull that began before the last gap puts the mark back
 *   NO_MAJORITY  a pull that has asked nobody puts it back
 *   ALL_STORED   a restarted copy takes its proposal's transactions for stored
 *   NO_AHEAD     the proof ignores versions that are later than the proposal
 */
#define LAST 4
#define max(a, b) ((a) > (b) -> (a) : (b))
#define raise(a, b) a = max(a, b)
#define at(o, r) ((o) == 0 -> ((r) == 2 -> 1 : (r)) : ((o) == 1 -> ((r) == 3 -> 2 : (r)) : ((r) == 1 -> 0 : (r))))
#define proposed(o, p) (at(o, rev[p]) > base[p] -> at(o, rev[p]) : 0)
#define holds(r) (v[0] >= at(0, r) && v[1] >= at(1, r) && v[2] >= at(2, r))
#define stores(o, p) (v[o] >= proposed(o, p))
#define hasCommit(o, r) (at(o, r) != r || v[o] >= r)
#define isAt(o, r) (max(v[o], proposed(o, accepted)) == at(o, r))
#define isState(r) (isAt(0, r) && isAt(1, r) && isAt(2, r))
#define newest max(v[0], max(v[1], v[2]))

#ifdef IN_STEP
#define mayTrim(r) (holds(r) && peer[0] >= r)
#else
#define mayTrim(r) ((peer[0] >= r) + (peer[1] >= r) + holds(r) >= 2)
#endif
#ifdef NO_AHEAD
#define proved (solid >= base[accepted])
#else
#define proved (base[accepted] == rev[accepted] -> solid >= newest : solid >= base[accepted] && newest <= rev[accepted])
#endif

byte rev[LAST + 1], base[LAST + 1], made, chosen;
byte peer[2];             /* the revision up to which each other member holds the transactions */

byte v[3], accepted;      /* the survivor's disk */
bool mark = true;
byte through, solid;      /* its extent */
bool gapped;
byte pull, wanted;        /* pull is 1 while one is under way, and 2 if there has been a gap since it began */

inline noteGap() {
	gapped = true;
#ifndef LATE_UNMARK
	mark = false;
#endif
#ifndef STALE_PULL
	pull = (pull -> 2 : 0)
#endif
}

#define STORE(o, p) :: d_step { p <= chosen && p <= accepted -> raise(v[o], proposed(o, p)) }
#define PROPOSAL(p) \
	:: d_step { p <= made && accepted < p -> accepted = p; if :: through < base[p] -> through = base[p]; noteGap() :: else fi } \
	STORE(0, p) STORE(1, p) STORE(2, p) \
	:: d_step { p <= chosen && p <= accepted && stores(0, p) && stores(1, p) && stores(2, p) -> \
		raise(through, rev[p]); solid = (solid >= base[p] -> max(solid, rev[p]) : solid) }
#ifdef IN_STEP
#define COPY(m)
#else
#define COPY(m) \
	:: raise(v[0], at(0, peer[m])) :: raise(v[1], at(1, peer[m])) :: raise(v[2], at(2, peer[m])) \
	:: d_step { pull = 1; wanted = peer[m] }
#endif
#ifdef NO_MAJORITY
#define pulled true
#else
#define pulled holds(wanted)
#endif

active proctype Place() {
	do
	:: atomic { made < LAST -> made++; rev[made] = (made > 3 -> 3 : made); base[made] = base[made - 1];
		do
#ifdef IN_STEP
		:: base[made] < rev[chosen] && through > base[made] && mayTrim(base[made] + 1) -> base[made]++
#else
		:: base[made] < rev[chosen] && mayTrim(base[made] + 1) -> base[made]++
#endif
		:: break
		od
	}
	:: d_step { chosen < made -> chosen++ }
	:: peer[0] = rev[chosen]
	:: peer[1] = rev[chosen]
	PROPOSAL(1) PROPOSAL(2) PROPOSAL(3) PROPOSAL(4)
	COPY(0) COPY(1)
	:: d_step { gapped -> mark = false }
	:: d_step { pull == 1 && pulled -> pull = 0; wanted = 0; gapped = false; mark = true; solid = through }
	:: d_step { /* a restart */
#ifdef NO_MARK
		mark = true;
#endif
		pull = 0; wanted = 0; gapped = !mark; through = base[accepted];
		do
#ifdef ALL_STORED
		:: through < rev[accepted] -> through++
#else
		:: through < rev[accepted] && hasCommit(0, (through + 1)) && hasCommit(1, (through + 1)) && hasCommit(2, (through + 1)) -> through++
#endif
		:: else -> break
		od;
		solid = (mark -> through : 0)
	}
	:: assert(!proved || isState(0) || isState(1) || isState(2) || isState(3))
#ifdef IN_STEP
	:: assert(proved)
#endif
	od
}
