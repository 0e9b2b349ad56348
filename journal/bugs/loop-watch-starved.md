# A client that kept reading got no watch events

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** A client kept 32 gets of 64 KB under way on a link of 100 Mbit/s. Its watches showed the old state for as long as it did, with no error.

**Cause.** An event was written only while under 64 KB was unsent on the connection. Replies had no such condition, so they always went first.

**Fix.** Only unsent events count towards the 64 KB. A slow watcher still skips to the latest.

**Cost.** Up to 64 KB of events may now wait behind replies.

**Test.** `TestWatchesGoOnBesideReads`, in test/faults.
