# Requests for one damaged value used up a source's copying rate

**Fixed.** A shard had no quorum for a minute. Found by seed 1900006168 of `c008a149`, and first put down to its rate of 200 bytes a second.

**Cause.** A value that the source can't read goes back to the puller, which asks again. The source paid for its bytes each time, though it sent none. With three pullers, a request then waited longer than a pull's timeout. Each pull began again, and asked for the same value.
A real server has a far higher rate, but a lost file can hold thousands of large values.

**Fix.** A source pays only for what it can send. With that line alone on the old commit, the seed's catch-ups take 24 s instead of 105 s, and it passes. Sparing the puller its second payment as well made that 23 s, and was left out.

**Test.** `TestASourceDoesNotPayForAValueThatItCannotSend`.
