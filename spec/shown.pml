/* What one member at home may show of one object, in a space that survives a region (internal/core/register/exposure.go,
 * internal/core/update/exposure.go, internal/core/reconfig/exposure.go). regions.pml has the handovers.
 *
 * Versions are numbered. Each reaches the member and the far copy at any time, or never. Either may restart, and the far copy then
 * loses what it hasn't synced. Any version may be the tombstone that an expiry makes of the one before it. Messages may be of any age.
 *
 * Checked: the far copy's disk has each version that is shown, or a later one, or the one whose expiry it is. */

#define VERSIONS 4

byte latest;              /* the member's */
byte farLatest, farHeld;
bool isExpiry[VERSIONS + 1];

bool tracking, known, listed; /* listed: the object is among the exposed */
byte safe;                    /* if it is listed */

byte heard;                   /* in a message that is on its way */
bool comparing, answered, ahead, compared;
byte listing;

#define safeTag (listed || !known -> safe : latest)

inline expose(tag) {
	safe = tag; listed = safe < latest;
	if :: !listed -> safe = 0 :: else fi
}

inline answer(v) { assert(farHeld >= v || isExpiry[v] && farHeld == v - 1) }

active proctype world() {
	byte v;
	atomic { for (v : 2 .. VERSIONS) { if :: !isExpiry[v - 1] -> isExpiry[v] = true :: true fi }; v = 0 }
end:	do
	:: atomic { latest < VERSIONS -> /* the member takes in a version */
		v = safeTag;
		latest++; do :: latest < VERSIONS -> latest++ :: break od;
		if :: tracking -> expose(v) :: else fi; v = 0 }
	:: atomic { farLatest < VERSIONS -> farLatest++ }
	:: atomic { farHeld < farLatest -> farHeld = farLatest }
	:: atomic { farHeld < farLatest -> farLatest = farHeld }
	:: atomic { tracking -> tracking = false; known = false; listed = false; safe = 0; comparing = false; answered = false; compared = false }

	:: atomic { heard = farHeld }
	:: atomic { listed && safe < heard ->
#ifdef ANY_WORD_CLEARS
		expose(latest) }
#else
		expose(heard) }
#endif

	:: atomic { !known && !comparing -> comparing = true; listed = false; safe = 0;
#ifndef TRACK_FROM_THE_END
		tracking = true
#endif
	}
	:: atomic { comparing && !answered ->
#ifndef LIST_UNSYNCED
		farHeld = farLatest;
#endif
		listing = farLatest; answered = true }
	:: atomic { answered && !compared -> ahead = listing < latest; compared = true; listing = 0 }
	:: atomic { compared ->
#ifndef IGNORE_AHEAD
		if :: ahead -> expose(safe) :: else fi;
#endif
		tracking = true; known = true; comparing = false; answered = false; compared = false; ahead = false }

	:: atomic { latest > 0 && safeTag >= latest -> answer(latest) }
#ifdef ANY_EXPIRY_SHOWS
	:: atomic { isExpiry[latest] -> answer(latest) }
#else
	:: atomic { isExpiry[latest] && safeTag == latest - 1 -> answer(latest) }
#endif
#ifdef NEVER_EXPIRES_ALONE /* Spin must find a run in which an expiry is shown that the far copy lacks */
	:: atomic { isExpiry[latest] && safeTag == latest - 1 -> assert(farHeld >= latest) }
#endif
	od
}
