/*
 * One pull between large copies (internal/core/register/recent.go, internal/core/reconfig/window.go).
 *
 * Both copies begin with any tags, and are written throughout. Either may call any names recent. A sum is the set
 * of its versions, and XOR adds or removes one. The source may be of an earlier release, and answer with a page.
 * A page is one name. The next is asked for while values are under way, and those arrive in any order. The pull
 * may fail once, at any point, and is resumed. The source may drop a name, as tombstone GC does.
 *
 * Checked: when the pull ends, the puller has each version that the source had at the start and has not dropped, or a later one.
 * And if the copies differed only in recent names, nothing more is listed, whatever the puller has taken in meanwhile.
 *
 * -DNO_SUM          recent changes are taken to explain every difference
 * -DEARLY_DIGEST     the source's digest is of an earlier moment than its seal
 * -DNO_FETCH        recent changes are listed but not fetched
 * -DMOVING          the puller puts its present tags into the digest that it sent
 * -DRESUME_LISTED   a pull resumes after what was listed, and not after what was copied
 * -DEARLY_END       a pull ends with its last listing
 */

#define NAMES 3
#define BUCKET(n) ((n) / 2)
#define BIT(n, tag) ((tag) == 0 -> 0 : 1 << (2 * (n) + (tag) - 1))
#define MASK(b) ((b) == 0 -> 15 : 48)
#define SUMS(c) (BIT(0, c[0]) | BIT(1, c[1]) | BIT(2, c[2]))
#define IN(set, i) (((set) >> (i)) & 1)

byte source[NAMES], puller[NAMES];
byte owed[NAMES];   /* the source's tags at the start */
byte before[NAMES]; /* the puller's when it asked */
byte listed[NAMES]; /* the source's, in its answer */
byte wanted;        /* the names whose values are under way */
byte changes;
bool begun;

inline want(n, tag) {
	if
	:: puller[n] < tag -> wanted = wanted | 1 << n
	:: else
	fi
}

inline arrive(n) {
	atomic {
		IN(wanted, n);
		puller[n] = (puller[n] < source[n] -> source[n] : puller[n]);
		wanted = wanted & ~(1 << n)
	}
}

active proctype network() {
end:
	do
	:: arrive(0)
	:: arrive(1)
	:: arrive(2)
	od
}

active proctype clients() {
	byte n;
end:
	do
	:: atomic {
		begun && changes < 2;
		changes++;
		select (n : 0 .. 2);
		if
		:: source[n] < 2 -> source[n]++
		:: puller[n] < 2 -> puller[n]++
		:: source[n] = 0; owed[n] = 0
		fi;
		n = 0
	}
	od
}

active proctype pull() {
	byte n, tag, next, copied, sent, theirs, recent, skipped, stale;
	bool failed, onlyRecent;
	atomic {
		for (n : 0 .. 2) {
			select (tag : 0 .. 2);
			source[n] = tag;
			owed[n] = tag;
			select (tag : 0 .. 2);
			puller[n] = tag
		}
#ifdef EARLY_DIGEST
		select (n : 0 .. 2);
		stale = SUMS(source) ^ BIT(n, source[n]);
#endif
		n = 0; tag = 0; begun = true
	}
ask:
	atomic {
		next = copied; skipped = 0; sent = SUMS(puller);
		before[0] = puller[0]; before[1] = puller[1]; before[2] = puller[2]
	}
	if
	:: skip /* an earlier release */
	:: atomic {
		select (recent : 0 .. 7);
		theirs = (stale == 0 -> SUMS(source) : stale);
		onlyRecent = stale == 0;
		for (n : 0 .. 2) {
			listed[n] = (IN(recent, n) -> source[n] : 0);
			onlyRecent = onlyRecent && (IN(recent, n) || source[n] == before[n])
		}
	   }
	   atomic {
		for (n : 0 .. 2) {
#ifdef MOVING
			before[n] = puller[n];
#endif
			sent = (IN(recent, n) -> sent ^ BIT(n, before[n]) ^ BIT(n, listed[n]) : sent);
#ifndef NO_FETCH
			want(n, listed[n]);
#endif
			listed[n] = 0
		}
		skipped = (((sent ^ theirs) & MASK(0)) == 0) | (((sent ^ theirs) & MASK(1)) == 0) << 1;
#ifdef NO_SUM
		skipped = 3;
#endif
		assert(!onlyRecent || skipped == 3);
		recent = 0; theirs = 0; onlyRecent = false
	   }
	fi;
	d_step { before[0] = 0; before[1] = 0; before[2] = 0; n = 0 }
	do
	:: atomic { next < NAMES -> sent = SUMS(puller) }
	   atomic { tag = (!IN(skipped, BUCKET(next)) && (sent ^ SUMS(source)) & MASK(BUCKET(next)) -> source[next] : 0); sent = 0 }
	   atomic { want(next, tag); next++; tag = 0 }
	:: atomic {
		!failed -> failed = true;
#ifdef RESUME_LISTED
		copied = next;
#else
		do /* the real pull may stop sooner, for a recent change that is still under way */
		:: copied < next && !IN(wanted, copied) -> copied++
		:: break
		od;
#endif
		wanted = 0
	   }
	   goto ask
#ifdef EARLY_END
	:: next == NAMES -> break
#else
	:: next == NAMES && wanted == 0 -> break
#endif
	od;
	assert(puller[0] >= owed[0] && puller[1] >= owed[1] && puller[2] >= owed[2])
}
