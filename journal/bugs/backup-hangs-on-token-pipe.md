# `backup` hung if its token came through a named pipe

**Fixed.** Hang. Found by a tester of the fixes.

**Cause.** [Another fix](new-space-fails-backups.md) opened `--token-file` a second time, to see which spaces the token names. A pipe that is written once never opens again.

**Fix.** It looks at the token that the client was given.

**Test.** `TestATokensReachIsKnownWithoutOpeningItsFileAgain`.
