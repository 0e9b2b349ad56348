# A transaction that began with a check made a healthy far copy's lag read over a second

**Fixed.** A broken promise. Found by a tester of the fixes.

**How it showed.** With the far copy 40 ms away, the lag read 1.06 to 1.18 s.

**Cause.** The lag waited for the commit's tag on the first step's object, which a check never gives it.

**Fix.** It follows [the objects that were written](far-lag-ignores-rest-of-transaction.md), and no others.

**Cost.** None beyond that fix's.

**Test.** `TestTheFarCopysLagIgnoresAnObjectThatIsOnlyChecked`.
