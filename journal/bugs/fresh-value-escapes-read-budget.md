# Tiny commits behind a large put took over 1.5 GB

**Fixed.** Security. Found by a tester of the fixes.

**How it showed.** A default token sent a conditional put of 1 MiB and, without awaiting it, 1,000 commits that failed on that value. A change of expiry behind such a put was not billed either.

**Cause.** A coordinator took the sizes for [its budgets](failed-commits-copy-large-value.md) from its copy's index, which didn't have the value yet. So each commit claimed nothing, and each failure had its own copy.

**Fix.** A subject's update says how many bytes its coordinator has room for. Only the sequencer knows the true sizes. If they are over a quarter and 8 KiB more, it decides nothing, records nothing, and answers with the size. The router asks again with the same id, and that attempt claims the size.

**Not built.** To count the coordinator's own puts under way would miss a put through another server. To bound a batch's answers would bound one place, and not a subject.

**Cost.** A new field between peers. Such an update takes its round trips twice, and a chain behind it is sent again. If its time then runs out, its outcome is unknown. The refusal changes no agreed state, like a sequencer's other refusals, so no model changed.

**Test.** `TestUpdatesBehindALargePutClaimItsValue`, and a planted bug.
