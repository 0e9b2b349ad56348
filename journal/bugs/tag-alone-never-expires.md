# An object whose tag had travelled alone never expired

**Fixed.** Wrong answer. Found by a tester of the fixes, by reading.

**How it showed.** In a scripted test. A copy that took a tag without its value didn't know the version's time to live. While the damaged copy was a member, it had the object swept.
Once that was replaced, nobody would: listings would show the object after its time, and a lock would never be free.

**Cause.** The expiry travelled only with the value.

**Fix.** An `Unreadable` carries the expiry of each version, and the copy keeps it with the tag (`KeepTagUntil`).

**Cost.** One field that the message had room for. An older server leaves it out or ignores it, and a tag that was taken alone earlier stays without it.
A write that never finished can now expire on copies that doubt it, as it could on the damaged one. It has then taken effect, and the version before it is only under `lost+found/`.

**Tests.** `TestATagThatTravelsAloneKeepsItsExpiry`, and a sample in `TestEnvelopesSurviveTheWire`.
