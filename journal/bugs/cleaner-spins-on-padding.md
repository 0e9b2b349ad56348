# A full, idle server rewrote its data without end, to clean up its own padding

**Fixed.** Failed calls. Found by a tester of the core.

**How it showed.** Disks of 256 MiB were filled with values of 64 KiB. With no client at work, each server then wrote 58 MiB a second.

**Cause.** A full server cleans until 1% is garbage. Each of the cleaner's commits had 256 KiB, and up to a page of padding, which is 1.5%. So what it had just written was due again.

**Fix.** On a disk that is filling, its commits have 1 MiB. And a segment with under 0.8% of garbage is never cleaned, nor counted (`store/clean.go`).

**Cost.** On such a disk, a client's write may share its commit with 1 MiB of moved values.

**Test.** `TestCleaningAFullDiskComesToAnEnd` in `internal/store`.
