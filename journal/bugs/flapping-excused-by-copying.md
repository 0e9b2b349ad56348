# A flapping server was excused because it was copying

**Fixed.** Found by a tester.

**How it showed.** With 2,048 shards and busy cores, a real link was down for 2 s in every 5. The server was "well again" after each of four outages, and won seats back each time.

**Cause.** A server that is copying shards in is not judged. Stand-ins took this one's seats in each outage, and it was given them back afterwards, so it was always copying. The tests had 16 small shards, which were copied at once.

**Fix.** Copying excuses lateness, but not while the judged samples include a second in which no peer was heard. In the same run, the verdict then came with the second outage, and stayed.

**Tests.** `TestAFlappingServerIsFoundThoughItIsCopying`.
