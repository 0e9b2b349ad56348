/*
 * What a copy may tell watchers without a read (internal/core/feed/agree.go).
 *
 * Members 0, 1 and 2 hand over to 0, 2 and 3. One object has two versions: a guess, which a member
 * has accepted, and a higher one. Either may reach any copy at any time, and each copy's view may lag. Every message
 * says what its sender holds and in which view, and may arrive at any later time. A retry writes the guess again under a new tag
 * if a majority reports that it holds the higher version and has not seen the guess. The newcomer has no record to report from.
 *
 * A version is agreed if each member of a quorum has said, in one view, that it held that very version. Then:
 *   - every later read finds it, or a higher one;
 *   - if it is the guess, no retry writes it again, before or after.
 *
 * Bugs:
 *   HIGHER_COUNTS     a member counts if it holds a higher version
 *   ANY_VIEW          a member counts whatever view it spoke in
 *   OLD_MEMBERS_ONLY  a joint view needs only the old majority
 */
#define GUESS 1
#define HIGHER 2
#define OLD 0
#define JOINT 1
#define NEW 2

byte held[4], view[4];
byte said[12]; /* for each member and view, a bit for each version */
bool saw[4], filled[4], installed, retagged;

#ifdef ANY_VIEW
#define words(m, v) (said[3*m] | said[3*m+1] | said[3*m+2])
#else
#define words(m, v) said[3*m+v]
#endif
#ifdef HIGHER_COUNTS
#define vote(m, v, t) (words(m, v) >> t != 0)
#else
#define vote(m, v, t) (words(m, v) >> t & 1)
#endif
#define oldVotes(v, t) (vote(0, v, t) + vote(1, v, t) + vote(2, v, t) >= 2)
#define newVotes(v, t) (vote(0, v, t) + vote(3, v, t) + vote(2, v, t) >= 2)
#ifdef OLD_MEMBERS_ONLY
#define jointVotes(t) oldVotes(JOINT, t)
#else
#define jointVotes(t) (oldVotes(JOINT, t) && newVotes(JOINT, t))
#endif
#define agreed(t) (oldVotes(OLD, t) || jointVotes(t) || installed && newVotes(NEW, t))
#define found(t) ((held[0] >= t) + (held[(installed -> 3 : 1)] >= t) + (held[2] >= t) >= 2)
#define passed(m, v) (view[m] == v && held[m] == HIGHER && !saw[m])

inline speak(m) { said[3*m+view[m]] = said[3*m+view[m]] | (1 << held[m]) & 6 }

inline store(m, t) {
	if
	:: t > held[m] -> held[m] = t; saw[m] = saw[m] || t == GUESS; speak(m)
	:: else
	fi
}

inline fill(m, a, b) { view[a] >= JOINT && view[b] >= JOINT -> store(m, held[a]); store(m, held[b]); filled[m] = true }

active [4] proctype member() {
end:	do
	:: d_step { store(_pid, GUESS) }
	:: d_step { store(_pid, HIGHER) }
	:: d_step { view[_pid] == OLD || view[_pid] == JOINT && installed -> view[_pid]++; speak(_pid) }
	:: d_step { fill(_pid, 0, 1) }
	:: d_step { fill(_pid, 0, 2) }
	:: d_step { fill(_pid, 1, 2) }
	od
}

active proctype world() {
end:	do
	:: d_step { filled[0] + filled[2] + filled[3] >= 2 -> installed = true }
	:: d_step { passed(0, OLD) + passed(1, OLD) + passed(2, OLD) >= 2 || passed(0, NEW) && passed(2, NEW) -> retagged = true }
	:: d_step {
		assert(!agreed(GUESS) || found(GUESS) && !retagged);
		assert(!agreed(HIGHER) || found(HIGHER))
	}
	od
}
