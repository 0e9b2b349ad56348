# A power cut made a tentative tag final

**Fixed.** Failed calls. Found by the simulator.

**How it showed.** A write that never finished was damaged, and a handover took its tag alone while a member was away. The power then failed. The member returned without the write, but the object stayed unreadable. Its last value was under `lost+found/`.

**Cause.** `keepTags` wrote the tag, and then the record that calls it tentative. A crash between the two kept the tag for good. An existing scene met that once an unrelated change had shifted its random choices.

**Fix.** The record goes first. Without the tag, it is that of a copy which has gone back.

**Test.** `TestAPowerCutLeavesADisplacementTentative` tries each point.
