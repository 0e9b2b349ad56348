# An unreadable head stopped its log for good, and an unreadable entry hid those before it

**Fixed.** Failed calls. Found by a tester of logs, who damaged one record on all three disks.

**The head.** The log couldn't be read, appended to, trimmed or deleted. `put-back` advised to write or delete the record, which no client may do.
Had an older head been saved, `put-back` would have cut the log short under the same id.

It now makes a head from the entries that the log has, with a new id, so followers are told. The head alone knew the numbering. Unless an older one was saved, the oldest entry or tombstone that is left becomes number 1.
Trimmed entries that weren't yet swept come back. Records that lie over 16 million indexes before the rest are taken for an earlier log's, and left out.

**An entry.** A page failed if any of its entries did, so a follower stopped up to 1,000 entries early. A page now ends before a value that is known to be damaged.

**Test.** `TestLogsOutliveRecordsThatNoServerCanRead`. It has no saved head, and no log that was trimmed before.
