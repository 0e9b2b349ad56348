# `put-back` didn't say why it had changed nothing

**Fixed.** Nothing was lost.

**How it showed.** For an object that was absent before its damaged write, the command that `status` prints said only "not found", and the object still refused reads. Other refusals said only "condition failed".

**Cause.** The server explained both, but these two errors reach a client without their text. The test looked only at exit statuses.

**Fix.** The client words them, and tells the operator to write or delete the object.

**Test.** `TestStatusNamesAnUnreadableObjectAndPutsItsValueBack`.
