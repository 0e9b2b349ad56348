# One cut upload ended a backup, if the storage answered it with 400, 499 or 524

**Fixed.** Found by a tester of the operator's tools, against a mock. No real provider was tried.

**How it showed.** One answer of `IncompleteBody`, `BadDigest`, 499 or 524 ended the backup, where a 503 is repeated for five minutes.

**Cause.** The list of answers that may pass had only the library's, and three more.

**Fix.** It has those two codes, and every status from 499 up but 501.

**Cost.** A link that damages every upload now takes five minutes to fail a backup.

**Not fixed.** A download with no `Content-Length` that is cut short is taken for a damaged backup. Running the command again cures that.

**Test.** Four cases of `TestABackupSurvivesWhatStorageOrdinarilyDoes`.
