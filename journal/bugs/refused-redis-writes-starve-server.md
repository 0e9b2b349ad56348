# In an overload of large Redis writes, servers do a tenth of what they can

**Open.** Failed calls. Found by a tester of overloads. Not rerun since `50514f07`.

**How it shows.** 600 connections sent values of 64 KB at about four times capacity. Writes fell from about 2,000 a second to between 140 and 210, in 3 of 3 runs.

**Cause.** A profile shows half of the CPU in copying and allocation: a value is read, cloned, summed and copied again before the limiter refuses it. A prompt refusal brings the caller's next pipeline at once. [The design](../overload.md#large-writes-that-cost-too-much-to-refuse) has what was tried.

**Proposed fix.** Ask the limiter before copying, and stop reading a connection that has been refused, so that TCP slows its caller.
