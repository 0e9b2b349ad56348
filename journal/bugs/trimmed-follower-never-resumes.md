# A follower that fell behind a busy log's trim never got another entry

**Fixed.** Hang. `test/storm/headsets` showed it, and `TestLogCalls` checks the fix in each client.

The documents said to accept a gap by following again after the error's `Next` less 1. A log that keeps a fixed count drops an entry with each append. So with more than one append in a round trip, that entry had gone too.
A C# follower in the storm was told of a trim 290 times in one run, and was still being told so when the load stopped. Every answer was true, so no check failed.

To start again at the oldest entry works for a count, but repeats entries if a time to live has left a gap in the middle. So a follower can now ask the server to skip gaps, which finds the next entry in the same read.
It is an option because the default must skip nothing. HTTP and the command line lack it, and can start at the oldest.
