# GetMany was overtaken by its client's later writes

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** A TypeScript client read 300 objects with `getMany`, and deleted them without awaiting the read. Many were read as absent. Go did the same under `client.Go`. C# has no such call.

**Cause.** Only 128 reads were made at a time. The others, and any that were tried again, took their places in the order after the deletes.

**Fix.** Every read takes its place at once, and waits for room with that place held.

**Cost.** Memory for every name at once: in Go a goroutine, though only under `client.Go`. A later write waits for the read of its name.

**Test.** `TestGetManyKeepsItsPlaceInTheOrder` in `test/conformance`.
