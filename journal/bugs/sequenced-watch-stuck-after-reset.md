# In a space with transactions, a server's watchers of a place could stop for good

**Fixed.** Hang. `TestASequencedPlaceIsReadAgainAfterAReset` shows it.

A server follows such a place by replaying its commits. A member that no longer has them answers with a reset, as it may after a handover, a restart or a recovery. The server must then take a new snapshot.
It knew a reset by its empty cursor. But the router had meanwhile learned to put the answering server's id into every cursor, so none was empty, and the server asked for the same replay for ever.

Its watchers kept an old state, with no error. `GetPlace` timed out there for as long as any of them stayed. The outside check met it in two of its first five seeds with transactions.
The simulator follows places with code of its own. The test on real processes added up the batches of three watchers, so one that worked was enough.

The server now goes by the reset's own flag.
