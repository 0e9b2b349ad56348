# Disks in their reserve took no conditional deletes

**Fixed.** Failed calls. Found by a tester of the core.

**How it showed.** Another program filled every server's disk into the store's reserve. Plain deletes worked, but conditional ones, such as the release of a lock, ended unknown. So they did with one disk that full and another server dead.

**Cause.** A server in its reserve [drops the values that peers send](../full-servers.md). It took every message with bytes for one, but a proposal has bytes even if it deletes.

**Fix.** A message is judged by what it leaves on the disk (`update/footprint.go`). A proposal to delete may use the reserve, down to 8 MiB above where the store stops.
A delete whose condition fails needs a proposal too, and frees nothing. When those were let in freely, 3,200 of them took the cleaner's room, and deletes then freed no space. So they share an allowance of 1 MiB, which is renewed when the reserve is whole.

**Cost.** Once some 250 conditions have failed in the reserve, further failures end unknown, as do conditional deletes of objects that have had an update lately. In the last 8 MiB all conditional deletes do. Plain deletes work throughout. That is [an open bug](reserve-allowance-stops-conditions.md).

**Test.** `TestDisksInTheirReserveTakeConditionalDeletes` in `test/security`, with `-full`.

Reads were suspected too, since their values travel as `Store` and are dropped. A read at a full member that lacks the value is answered by the other members, after 1.5 s in one run. It fails only [if one of those is down](full-and-behind-beside-dead-member.md).
