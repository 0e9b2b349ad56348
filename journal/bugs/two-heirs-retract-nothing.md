# A recovered shard of two members retracted no damaged write

**Fixed.** Hang. Found by a developer, by reading.

**How it showed.** An unfinished write was damaged on the one member that had it. The object and its listings failed until it was written again.

**Cause.** [An earlier fix](two-heirs-retract-acknowledged-write.md) forbade retraction in any such pair. Heirs have since been made equal, which removes its reason.

**Fix.** A pair retracts if its copy has recorded the recovery, as only releases that level their heirs do. The poll of a tentative tag keeps the old rule, since it may be from before that recovery.

**Test.** `TestTwoHeirsRetractADamagedWriteThatOnlyOneHad`.
