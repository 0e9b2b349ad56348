# A client's watch of a place can keep a second reading of it from ending

**Open.** Failed calls. Found by a tester of the fixes.

**How it shows.** A client watches a place, and calls `GetPlace` on it too. A scripted server gives the watch a new name just before each state, which lacks it. Every state is dropped, in all three clients. No answer is wrong.

**Cause.** An event may be of any age, and an absence has no version. So the client can't tell whether the name was created after the state was read, or deleted before.
By the same reasoning, though no test shows them, these can overtake every state too: a listing, an add that follows an unawaited get of each new name, and renewals while a state takes over a second to arrive.

**Tried.** [Holding back the answers to writes](bug-busy-client-never-gets-place.md), and [keeping the first view](bug-new-counters-starve-place.md). Both cover only the client's own calls.

**To try.** Hold back events and listings as well. That wasn't built, as a loop of `GetPlace` might then starve the watches instead, and a hold of a second bounds nothing on a slow link.
A sure bound needs the server to give each state a version below which all that it lacks is absent.

**Test.** `TestAWatchOfAPlaceDoesNotKeepItFromItsClient` in `test/conformance`, which is expected to fail.
