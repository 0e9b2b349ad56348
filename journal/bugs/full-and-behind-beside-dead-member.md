# Objects that a full member has missed can't be read while another member is dead

**Open.** Failed calls. Found by a tester of the fixes.

**How it shows.** A server misses writes, and its disk is filled into the store's reserve. Then one of the other two dies. Reads, listings and conditional deletes of those objects fail, until it is back or the disk has room.
Other objects can be read, and plain deletes work. No answer is wrong.

**Cause.** A read may return a version only once a majority has it on disk. The one live copy can't tell whether the dead member has it. If it answered alone, and then died as the other came back, the next read could return the older value.
The full member drops the value, so there is no such majority.

| option | verdict |
| --- | --- |
| Let the values that reads wait for use the reserve | It helps for a few megabytes. [Tried for proposals](reserve-stops-conditional-deletes.md), it took the cleaner's room, and deletes then freed nothing |
| Have the full member store only the tag, as it does for a damaged value | Not tried. It is a change of the protocol: a vote would no longer stand for a copy, and a version that was read could be lost with one disk |

**Test.** `TestAFullServerThatIsBehindReadsBesideADeadOne` in `test/security`, an expected failure.
