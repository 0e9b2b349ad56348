# A call failed when its token lapsed between the server's two checks

**Fixed.** Failed calls. Found by CI, and traced by the outside review.

**How it showed.** In `TestRotation`, one get was answered *unauthenticated* as its key was retired, though its client could have had a good token.

**Cause.** The native frontend checks the token as a request arrives, and again for its object. A lapse at the first check ended the connection with a goodbye, and the client tried again. At the second, it was the call's answer.

**Fix.** A lapse is never a request's answer. The request, which has done nothing, is left unanswered, and the goodbye tells any of the three clients to send it again. It costs nothing.

**Test.** `TestAGetOutlivesTheRetirementOfItsKey` holds the loop between the checks. `TestALapseIsNeverARequestsAnswer` uses real servers.
