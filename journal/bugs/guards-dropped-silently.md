# Two mistaken guards left a write with none

**Fixed.** Wrong answer. Found by a tester of the frontends.

- In the JSON of HTTP and `theseus commit`, `"if_present": false` or `"if_absent": false` was no condition. Someone who meant the opposite condition got a blind put or delete. It is now refused, unless the step has another condition.
- `WATCH a ""` was refused whole, since no name is empty or over 1,024 bytes. Redis has no such limit, and a piped `redis-cli` went on to commit with `a` unwatched. `EXEC` now reports it, like every other failure of `WATCH` that Redis lacks.

**Tests.** The refusals in `transactionjson_test.go`, and `TestAWatchOfAnImpossibleKeyStopsItsTransaction`.
