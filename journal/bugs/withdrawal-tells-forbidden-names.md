# A token learnt which forbidden names exist, by withdrawing commits that named them

**Fixed.** Security. Found by a tester.

**How it showed.** Eve used up her `new_names_per_s`. She then withdrew 52 commits that she had never sent, each with a name of her own and a card of Ada's. The five cards that existed gave *ok*, and the rest were refused. 3 of 3 runs.

**Cause.** A withdrawal skips its steps' checks if the token may change any one name. The limit on new names then read them all. The servers also read the first step's value, and its size was charged.

**Fix.** The servers read one name, which the token could write by itself, and the withdrawal is made there (`auth/withdraw.go`). The place keeps the outcomes of all its commits, so any of its names will do.
The right to append to a name doesn't count for the object of that name.

**A wrong first try** cut the request down to that one step. But a write's id is a digest of all its steps, so that would have withdrawn another write, and left the real one alive.

**Cost.** None: a withdrawal makes fewer reads.

**Tests.** `TestAWithdrawalReadsNoForbiddenName`, and `TestANarrowedTokensWithdrawalStopsItsCommit` for the id.
