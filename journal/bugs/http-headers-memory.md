# 16 KB of HTTP header still took about 400 KB

**Fixed.** Security. Found by a tester of security.

**How it showed.** 10,000 callers with no token, each naming 5,300 trailers, cost 390 MB. Eight read-only tokens whose watches had 3,600 headers cost 4 GB.

**Cause.** net/http makes a map entry for each header and each trailer's name. We counted only lines, and only in a connection's first request.

**Fix.** Lines are counted whenever net/http is waiting for a request, and it gets no more bytes after 100. It reads ahead by at most 1 KB. A request that is whole by then, with over 100 headers and trailers, loses them at once and gets 431.

**Cost.** Later requests on a connection have the first one's bound. Small reads of the socket are 1 KB, where they were 4 KB.

**Test.** `TestEveryRequestHasABoundOnItsHeaders`, in internal/frontend/web.
