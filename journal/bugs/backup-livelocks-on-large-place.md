# A backup never finishes a large place that is being written

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** One object of 100 kB, in a place of 3 MB, was rewritten up to 20 times a second. A backup over 10 Mbit/s fetched 50 MB, and failed with "the place changed faster than it could be read".

**Cause.** After each page, `PlaceReader` replays every commit since the page before. Members keep only 2 MB of those, and a reader that falls further behind starts over.

**Fix.** A member pins the revision of each page for 40 s (`update/pins.go`). Commits that leave the history are compacted between pins: it keeps each name's last version. A reader that is behind the history is served from those, so it fetches each changed object once for a page.

| other option | why not |
| --- | --- |
| Keep the place as it was at the first page | A member would have to load each value before overwriting it, and may lack it |
| Read the whole place at the client's server | That server would hold a place of any size for a slow caller |
| Send the latest version of all that has changed | That is a moment of the place only if it fits one reply. With more, the target moves for ever |

**Cost.** Up to 4 MB for 40 s, for a place of several pages that is written while it is read.

**What is left.** A reader still starts over if over 4 MB of different objects change between two of its pages, if a page takes 40 s, or if it changes members. It gives up after four starts.

**Test.** `TestAPlaceIsReadThoughItsWritesOutgrowItsHistory`. It runs a `PlaceReader` in the simulator, with smaller limits.
