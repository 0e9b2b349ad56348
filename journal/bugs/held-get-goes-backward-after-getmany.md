# A held get returned an older value than a finished `GetMany`

**Fixed.** Wrong answer. Found by a tester who attacked the fix that caused it, before any release.

**How it showed.** In TypeScript, a counter fell many times a run, beside a watch of its sequenced place. Go had the same steps.

**Cause.** A get gave its answer to an earlier `GetMany`, and then waited behind [a barrier](own-adds-starve-whole-batches.md). A second get gave a newer one, which the `GetMany` showed first.

**Fix.** A get, or a later `GetMany`, shares its answer only as it returns.

**Cost.** None.

**Test.** The rule "a held get gives a GetMany nothing", for TypeScript alone.
