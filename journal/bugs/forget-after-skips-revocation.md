# In a partition, `revoke --forget-after` revoked nobody, and said that it had

**Fixed.** Security, and a wrong answer. Found by a tester.

**How it showed.** A home was cut off from the default space. `revoke --forget-after 2160h eve` exited 4 with "this server has the revocation". All three of the home's servers still took eve's puts.

**Cause.** The command sent the forgetting as a call of its own, and stopped at its error. The subjects were never sent.

**Fix.** Both go in one call, `Client.ForgetAndRevoke`, and are one change of the list.

**Cost.** None.

**Test.** `TestASubjectIsRevokedWithNoMajorityThoughOthersAreForgotten`.
