# An object that a rescue had taken as a tag alone never expired

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** With real servers. The last copy of a lease was damaged, and was handed off, or read from a set-aside disk, before a recovery. Reads of the lease still failed 90 s after its time to live of 5 s.

**Cause.** Two fixes crossed. One [sends the expiry with a tag alone](tag-alone-never-expires.md), but the wire format carried it only in an `Unreadable`. The other [names unread versions in a `Page`](bad-sector-stops-rescue.md).
The simulator doesn't encode its messages, so it could not show that. A set-aside disk didn't report the expiry at all.

**Fix.** A `Page` carries the expiry of its entries, and a set-aside disk gives it for a value that it can't read.

**Cost.** None. An older server ignores the field.

**Tests.** `TestALeaseWhoseLastCopyIsDamagedExpires` with real servers, and a sample in `TestEnvelopesSurviveTheWire`.
