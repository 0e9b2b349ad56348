# After a failed renewal, C#'s `ReleaseAsync` slept

**Fixed.** Hang. Found by an outside tester.

**How it showed.** With locks of four minutes, releases took up to 18 s once the network was back.

**Cause.** The pause after a failed renewal didn't end with the ownership.

**Fix.** It does, as in the other two clients.

**Cost.** None.

**Test.** `TestAReleaseEndsThePauseAfterAFailedRenewal`.
