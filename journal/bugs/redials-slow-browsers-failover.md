# After a minute without network, one server's death fails a page's calls

**Open.** Failed calls. Found by a tester of browsers. Not rerun since `50514f07`.

**How it shows.** Calls failed in 8 of the 14 pages whose server died. Without the minute offline, the slowest took 0.3 s.

**Cause.** Not proved. Chromium delays a page's new WebSockets by up to 5 s after many failures, and the client dials about 70 times in that minute. It then gives each attempt only 1 or 2 s.

**Proposed fix.** In a browser, wait for `online` or probe with `fetch`, and leave a slow attempt open while others race.
