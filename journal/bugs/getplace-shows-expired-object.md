# With transactions, a place's state showed objects whose time was over

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** While somebody watched a place, states of it that began after 3,000 objects had expired showed up to all of them.

**Cause.** A newcomer was given the server's mirror as soon as that had every commit. The deletes had yet to be made.

**Fix.** The newcomer's probe also gives the cluster clock. If an object of the mirror was due by then, it is read, which deletes it, and the state waits for that. While the clock is in doubt, a mirror with expiring objects gives no state, and sends its newcomers away after 2 s. Those who have their state stay.

**Cost.** A state waits for the deletes of overdue objects, as a read does.

**Test.** `TestANewcomerIsShownNothingThatAReadWouldNotShow`.
