# `credentials check` passed while a server had the old keys

**Fixed,** where `--addr` names the server. A retired token still worked.

**How it showed.** In `test/outside`, `TestRotation` started a twin during the step `retire`. The check passed, and a put with the retired token succeeded, 0.2 s before the twin's original read its new keys.

**Cause.** The check asked each address in the status, which has one for each id. The twin had started with the new keys. That the status had its address is inferred from the logs' times.

**Fix.** The check also asks each address of `--addr`, and waits for any that shows another revision. One that doesn't answer in 2 s is passed over, since stable names go stale.

**Test.** `TestACheckWaitsForAServerThatIsOnlyInTheStableName` in `test/security`.
