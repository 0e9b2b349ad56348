# Parity can't rebuild the first page of a segment

**Fixed.** Lost data. Found by a tester, on real processes.

**How it showed.** A value that only one running server had began a segment, whose first page was zeroed. It couldn't be read, though its parity was whole.

**Cause.** A parity's CRC depends on the log's marker, which `findParity` reads from that page.

**Fix.** If the first header doesn't name its segment, the search takes the first parity whose range lies before it, without that CRC. The rebuilt value must still pass its own checksum.
The marker could be taken from a trailer or an echo instead, but a small frame may have neither.

**Cost.** In such a segment, a value that contains a parity's header can hide the true parity. The damaged value then stays unreadable.

**Test.** `TestTheFirstPageOfASegmentIsRebuilt`.
