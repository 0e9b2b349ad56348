# `Own` reported a denial as *unavailable*, so a player retried for ever

**Fixed.** The wrong kind of error, in all three clients. Found by a tester.

**How it showed.** A backend had written a value that was larger than a headset's token allows. Each `Own` of that object was *unavailable*.

**Cause.** To take an object writes its value again, and every refusal of that write became *unavailable*.

**Fix.** A refusal that trying again can't change, such as *denied* or *full*, keeps its kind once the lock has been given back.

**Cost.** None.

**Test.** "a denied swap makes Own denied" in `TestRules`, with a mutant for each client.
