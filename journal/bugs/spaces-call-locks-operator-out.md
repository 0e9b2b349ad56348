# Any token could keep an operator's commands out

**Fixed.** Security. Found by an outside tester.

**How it showed.** A token limited to one request a second kept asking for the list of spaces. Five of six commands at that server failed.

**Cause.** That call counted against no limit, and took one of the operators' slots.

**Fix.** By the [table of operations](../operations-table.md), calls for the spaces or the status cost 20 requests, and have a pool of their own. So has a Redis `SELECT` of an unknown number. An administrator's go to the operators' pool.

**Cost.** None beyond those 20.

**Test.** `TestSurveysLeaveTheOperatorsSlotsAlone`.
