# A retried write was acknowledged under a version older than the object's last delete

**Fixed.** Wrong answer. Found by the simulator, in seed 4000025810 of the work in `f371c098`.

**Cause.** The retry's query found no record, since the tombstone had been collected. It then waits, as the earlier attempt's guess may lie under that delete. But a member that still had the tombstone sent it back.
The object then had a record, and the empty query was taken to show that the guess was the highest tag.

**Fix.** A query that found nothing proves no guess under the floor valid.

**Test.** `TestARetryAdoptsNoGuessUnderATombstoneThatItsQueryMissed`.
