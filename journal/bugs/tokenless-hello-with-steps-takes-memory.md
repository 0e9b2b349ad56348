# Steps in a hello took memory before any token was shown

**Fixed.** Security. Found by an outside tester.

**How it showed.** A thousand callers with no token sent hellos of 16 KB, full of empty steps. The server grew by 370 MB.

**Cause.** A first frame was decoded whole, and each three bytes became a step of over 100.

**Fix.** Only a frame whose [outline](../operations-table.md) is that of a hello is decoded. The same callers now take 49 MB.

**Cost.** None.

**Test.** `TestOnlyAHelloIsDecodedOfAFirstFrame`.
