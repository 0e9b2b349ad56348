# After `restore --prefix` into a new cluster, revoked tokens read and wrote again

**Fixed.** Found by a tester of backups, in plain use.

**How it showed.** Ada was revoked, and the backup had that. A prefix of it was restored into a new cluster with the same credentials, and her old token overwrote a restored object.

**Cause.** The part under a prefix got a new manifest, built field by field. The revocations were a later field, and nobody added them there.

**Fix.** The manifest is copied, and only what the prefix changes is changed. A partial restore whose token may not revoke still goes on, as an application's into its own cluster must, but now says that it has left them out.

**Test.** The restore of a prefix in `test/security/revoke_test.go`.
