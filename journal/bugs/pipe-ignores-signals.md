# `backup -` and `restore -` ignored signals while their pipe blocked

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** With a reader that took nothing, or a writer that sent nothing, neither Ctrl-C nor SIGTERM ended the command.

**Cause.** A signal only ends the command's context, and a read or write of a pipe doesn't look at that.

**Fix.** Those calls are abandoned when the context ends, so a restore still removes its temporary copy. `backup verify -` now removes its copy too, where a signal used to kill it.
For every other command that is stuck on its output, a second signal kills the process.

**Cost.** A goroutine for each call on the pipe.

**Test.** `TestAStalledPipeEndsWithItsContext`, in `internal/ops/backup`.
