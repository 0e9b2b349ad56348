/* The hard case of a retry, with five copies: a guess that may have been stored and read lies below a
 * rival's tag. Any members may be silent, since a death is a server that takes no more steps.
 * write.pml has the rest of the write path, with three copies.
 *
 * Checked: the guess is not read if the retry takes a new tag, and three reports always let the retry decide.
 *
 *   -DGROW   the shard has three copies at first, and gets two more at any moment */

#define GUESS 1
#define RIVAL 2
#define BIT(s) (1 << (s))
#define IN(s, set) ((set) >> (s) & 1)
#define SIZE(x) (IN(0, x) + IN(1, x) + IN(2, x) + IN(3, x) + IN(4, x))
#define MAJORITY (SIZE(members) / 2 + 1)
#define EACH(step) :: step(0) :: step(1) :: step(2) :: step(3) :: step(4)

#ifdef GROW
byte members = 7;
#else
byte members = 31;
#endif
byte held[5];
byte logged;    /* who has the guess in its log, as stored */
byte confirmers; /* who has said so, as its newest version or in a list */
byte cutOff;
bool grew;      /* since the guess was stored: the departure of nobody */

byte began;     /* the members when the read began; server 0 is its coordinator */
bool barred, revealed;

byte unseen;    /* who has reported that it holds the rival, and has not seen the guess */
bool valid, newTag;

#ifdef TWO_CONFIRM
#define ENOUGH 2
#else
#define ENOUGH MAJORITY
#endif
#ifdef LATE_CONFIRM
#define MAY_CONFIRM(s) true
#else
#define MAY_CONFIRM(s) !IN(s, cutOff)
#endif
#ifdef NO_BAR
#define BAR(s) skip
#else
#define BAR(s) barred = barred || s == 0 && began != 0
#endif
#ifdef FORGETS_GROWTH
#define MISSING SIZE(members & ~unseen)
#else
#define MISSING (SIZE(members & ~unseen) + grew)
#endif
#ifdef ONLY_ONE_MISSING /* the rule before this one */
#define UNREAD (MISSING <= 1)
#else
#define UNREAD (MISSING < MAJORITY)
#endif
#define LOW ((held[0] < RIVAL) | (held[1] < RIVAL) << 1 | (held[2] < RIVAL) << 2 | (held[3] < RIVAL) << 3 | (held[4] < RIVAL) << 4)

/* A member accepts the guess while a quorum is not cut off. After that it may arrive anywhere, however late. */
#define GUESS_AT(s) d_step { IN(s, members) && (logged != 0 || !IN(s, cutOff) && held[s] == 0 && SIZE(members & ~cutOff) >= MAJORITY) -> \
	logged = logged | BIT(s); \
	if :: held[s] < GUESS -> held[s] = GUESS; confirmers = confirmers | BIT(s) :: else -> confirmers = confirmers | (MAY_CONFIRM(s) -> BIT(s) : 0) fi }
#define RIVAL_AT(s) d_step { IN(s, members) -> held[s] = RIVAL }
#define REPORT(s) d_step { IN(s, members) && !newTag && !valid -> cutOff = cutOff | BIT(s); valid = IN(s, logged); \
	if :: held[s] == RIVAL -> BAR(s); unseen = unseen | (valid -> 0 : BIT(s)) :: else fi }

init {
end:	do
	EACH(GUESS_AT)
	EACH(RIVAL_AT)
	EACH(REPORT)
	:: d_step { began == 0 && held[0] < RIVAL && SIZE(members & LOW) >= MAJORITY -> began = members }
	:: d_step { began != 0 && IN(0, logged) && !barred && SIZE((confirmers | BIT(0)) & began) >= ENOUGH -> revealed = true; assert(!newTag) }
	:: d_step { !valid && UNREAD -> newTag = true; assert(!revealed) }
	:: d_step { !grew && SIZE(unseen) >= MAJORITY -> assert(UNREAD) }
	/* The fill gives the newcomers what a majority held and had promised, and the inquiry starts again. */
	:: d_step { members == 7 -> grew = logged != 0; unseen = 0;
		if :: SIZE(7 & ~LOW) >= 2 -> held[3] = RIVAL; held[4] = RIVAL :: else fi;
		if :: SIZE(cutOff) >= 2 -> cutOff = cutOff | 24 :: else fi;
		members = 31 }
	od
}
