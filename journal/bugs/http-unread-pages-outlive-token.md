# An HTTP connection that didn't read its pages outlived its token

**Fixed.** Security. Found by a tester of security.

**How it showed.** A token's 1,024 connections asked for `/v1/openapi.yaml` 100 times and read nothing. All were still held two minutes after it expired.

**Cause.** Each handler had to set its own write deadline, and several didn't. The review spares a connection with a request under way.

**Fix.** The connection gives 20 s to any write that has no deadline. That covers every page, and net/http's own answers.

**Cost.** None. As on the other ports, an unread answer holds its connection for those 20 s.

**Test.** `TestAPageThatIsNotReadEndsItsConnection`, in internal/frontend/web.
