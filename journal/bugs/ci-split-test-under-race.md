# A test of split disks failed under the race detector

**Fixed.** A misuse of a library that no real disk shows. Found by CI.

**How it showed.** `TestASplitSurvivesAPowerCutAtEveryStep` said that some names couldn't be read. It passed 480 runs of 480 without the race detector, and failed 56 of 60 with it. We don't know how it had passed two whole runs.

**Cause.** A `vfs.File` may change the bytes that it is given, and with the race detector, the one in memory inverts them on purpose. A split writes each frame twice from one buffer, so every second copy was garbage. That showed when a power cut left the summary's draft beside it.

**Fix.** `folder.write` hands over a copy. All 120 runs then passed.

**Test.** That one, with the race detector.
