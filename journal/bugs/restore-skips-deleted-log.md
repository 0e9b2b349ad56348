# `restore --existing keep` skipped a log that had just been deleted, and reported success

**Fixed.** Lost data. `TestARestoreBringsBackALogThatHasJustBeenDeleted` showed it.

A deleted log keeps its head until its entries have been swept, which takes seconds for a long one. The restore's put of the head found that, and counted the log and all its entries as kept.
That is just when somebody who has deleted a log by mistake would run it. `overwrite` already waited for the sweep, and now every mode does.
