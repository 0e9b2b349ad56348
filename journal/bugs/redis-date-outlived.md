# A Redis key outlived its date by as long as its write had stalled

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** `SET PXAT`, `PEXPIREAT` and `GETEX PXAT` were answered after a stall of 3 s, well before their date. The keys were then read up to 3 s after it.

**Cause.** The frontend turned the date into a time to live at once, and that counts from when the write takes effect.

**Fix.** The date travels with the write, and the time to live ends by it. `GT` and `LT` compare what is left at the time of their read.

**Cost.** A new field between servers, which older builds ignore. A command with a date is refused at once while its server's clock is in doubt.

**Test.** `TestARedisDateIsKeptThroughAStall`, in `test/faults`.
