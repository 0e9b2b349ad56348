# A lost proposal that was dated ahead could not be written off

**Fixed.** Failed calls. Found by a tester of the core.

**How it showed.** In seed 1400280188 at `e948d530`, no member could read a counter's last proposal, whose version a fast clock had dated. The fence was raised, and every member was up, but an add still failed for 30 s.

**Cause.** [A write-off](lost-open-record-stops-listings.md) counts every id up to the lost proposal's date as forgotten, and proposes nothing until an update makes a version.
Each new id was older than that date. Its refusal, which carries a time that would do, waited for a proposal that never came. So no update could make a version until the clock had caught up.

**Fix.** Such a refusal is sent without a proposal, if the update's condition holds (`tellTooOld`). It says only that this attempt did nothing, which needs no agreement. The update then goes on as any that is too old does.
A withdrawal would take that refusal to mean that its update can never be applied, which does need agreement. Its condition never holds, so it still gets no answer.

**Cost.** None.

**Test.** `TestALostProposalThatIsDatedAheadStopsNoUpdate`, which catches two planted bugs.
