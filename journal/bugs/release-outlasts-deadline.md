# `Release` waited for the whole time to live

**Fixed.** Hang. Found by the tester of clients.

**How it showed.** Without a network, the release of an object that was owned for a minute took a minute, in Go and in TypeScript.

**Cause.** Its only deadline was the lock's expiry.

**Fix.** It ends as *unknown* after a call's usual time. The client still tries to remove the lock until that expires.

**Test.** The rule "a release ends in time".
