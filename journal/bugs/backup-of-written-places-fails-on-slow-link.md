# A backup of places fails on a slow link if they are written at all

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** Each of 16 places of 600 kB had one write of 10 bytes a second. A backup over 2 Mbit/s failed with "the place changed faster than it could be read". It passed with idle places, or with `--parallel 1`.

**Cause.** A member keeps a place's commits for `timing.ChangeLog`, 5 s, after a page. The 16 readers take turns page by page, so the next page comes too late and the place starts over.

**Fix.** [A page's revision is pinned](backup-livelocks-on-large-place.md) for 40 s.

**Test.** `TestASeldomWrittenPlaceIsReadOverASlowLink`. It runs one `PlaceReader` in the simulator, with late pages.
