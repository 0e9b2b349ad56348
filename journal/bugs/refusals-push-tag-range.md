# Refusals pushed a write's tag range far ahead of the clock

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** It was suspected from reading, and a simulated scene showed it. Members refused a write that was in doubt, and after six refusals its range ended 2.2 s ahead of the clock. Each refusal, 20 ms after the last, added 400 ms or more.

**Cause.** Each attempt's range began where the last had ended, even if that one had stored nothing. Had such an attempt been given up too, the next tag would have been as far ahead, and its object would have outlived its time by as much.

**Fix.** An attempt that stored nothing uses up only its `Until`. The next range begins now, and ends at least a microsecond later than the last.

**Cost.** None.

**Test.** `TestRefusalsDoNotPushATagRangeAheadOfTheClock`.
