# `restore --existing keep` overwrote confirmed writes, after an interrupted restore of a prefix

**Fixed.** Found by a tester of backups.

**How it showed.** `restore --prefix '{room}/ada/' --existing overwrite` was interrupted, and the operator opened the place with `--existing keep` and no prefix. Bob's gold, which nobody had asked to overwrite, went from 5000 back to 10.

**Cause.** The mark for the second run took its mode from the first, and its prefix from the second.

**Fix.** No mark is made of two. A restore that overwrites all of what was begun goes on under its own. Any other must have the same backup and prefix, and goes on under the first. Otherwise it changes nothing, and names the flags that finish the place.
That also keeps a wider `keep` from adding deleted objects to a place that a narrower one began.

We weighed finishing the place as begun and then judging the rest, in one run. It saves the operator a command, but needs two passes over a place with one count of its objects, and has `keep` overwrite a prefix that nobody typed this time.

**Test.** `TestWhichRestoreMayFinishAPlace`.
