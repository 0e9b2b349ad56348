# In a space, a Redis pattern that the token could use was denied

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** With the right to read all of its space, a `SCAN` whose pattern had a class after a star gave `NOPERM`. Such a subscription was cut off at its first change.

**Cause.** A costly match is charged as an event, which checks the right to read. It was given the plain name, so it looked in the default space.

**Fix.** It gets the qualified name.

**Cost.** None.

**Test.** `TestRedisPatternsKeepToTheSelectedSpace`.
