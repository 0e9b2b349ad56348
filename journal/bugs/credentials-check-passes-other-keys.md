# `credentials check` passed while servers had other keys

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** A step of a rotation was taken in two copies of the folder, and only one server got the second result. The check passed. After the next step, two servers refused the new token.

**Cause.** It compared revisions, which only count steps.

**Fix.** Each server must show the very certificate that is in the folder's `server/`. Every step issues a new one, in the same file as the other keys.

**Cost.** The check needs `server/` in the folder.

**Test.** `TestACheckFailsWhileServersHaveTheKeysOfAnotherCopy`.
