# `Own` succeeded after a rival had taken the object

**Fixed.** Wrong answer. Found by a tester.

**How it showed.** In TypeScript, the answer to the swap took 2 s, and the lock lasted one. Go had the same mistake.

**Cause.** Only the call's deadline bounded the swap.

**Fix.** Every swap ends when its lock may have gone, as it did in C#. `Own` is then unknown.

**Cost.** A time to live must cover taking the lock and the swap.

**Test.** The rule "Own ends with its lock".
