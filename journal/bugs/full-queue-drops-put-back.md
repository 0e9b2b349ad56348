# A stopped place didn't hear the operator's `put-back`

**Fixed.** A hang. `TestAnOperatorIsHeardByAPlaceWhoseQueueIsFull` shows it.

A place whose proposal nobody can read waits for an operator. Its sequencer's queue fills meanwhile, with clients' retries and expiries, and a full queue dropped the operator's request like any other.
A seed of unreleased work found it. The sequencer now notes the operator's word before it looks for room.
