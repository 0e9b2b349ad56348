# A watch showed an object after its owner's put had found it deleted

**Fixed.** Wrong answer. Found by the tester of clients.

**How it showed.** Against scripted servers, in all three clients: an owner's put failed because its object had been deleted. The client's watch then gave a value from before the delete.

**Cause.** That failure became "not the owner" before it reached the place where a failed condition's state is noted.

**Fix.** The owner notes the absence in the client's record.

**Test.** "an owner that finds a delete orders events" in `TestRules`, with a mutant for each client.
