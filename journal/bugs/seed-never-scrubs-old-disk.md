# The simulator never scrubbed damage that came back with an old disk

**Fixed.** Failed calls. Found by a soak of the simulator.

**How it showed.** In seed 1300062840 at `5e4d4095`, a server still had a damaged value after 20 minutes.

**Cause.** The value was damaged at 7.8 s and repaired at 8.9 s. The simulated scrub visits only what the simulator has damaged, and stopped when it found this value sound.
At 9.2 s the disk went back to before the repair. Nobody read the value again, so the server was never told. A real scrub goes through the whole disk, again and again.

**Fix.** A disk that goes back has its damaged values and records scrubbed anew. The system and the check are unchanged.

**Test.** `TestDamageThatComesBackWithAnOldDiskIsScrubbed`.
