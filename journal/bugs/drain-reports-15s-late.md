# `theseus drain` ends up to 15 s after the server has exited

**Open.** A broken promise. Found by a tester of the commands.

**How it shows.** Nine drains returned 5 to 15 s after their servers' exit 0. With `--timeout 500ms` it was 3 s.

**Cause.** `StatusAt` keeps dialling a port that refuses it until `--timeout`, up to three times over (`operate/wipe.go`, `follow.go`).

**Proposed fix.** When asking whether one server runs, take a refused connection as the answer.

**Test.** `TestDrainEndsSoonAfterItsServerHasExited` is expected to fail.
