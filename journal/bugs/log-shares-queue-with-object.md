# Puts and appends at frame rate fail if the log has the object's name

**Open.** Failed calls. Found by a tester of logs. The run on real servers has not been repeated since `50514f07`.

**How it shows.** With 30 puts and 30 appends a second, about 300 of 600 calls failed, in 3 of 3 runs of Go and TypeScript.

**Cause.** By reading: an append queues under the object's name (`client/log.go`). The two kinds alternate there, so none is merged or chained, and each takes a round trip.

**Proposed fix.** Give a log its own key in the clients' queues, footprints and unknown writes.

**Test.** `TestAPutDoesNotWaitForAnAppendToTheLogOfItsName` is expected to fail.
