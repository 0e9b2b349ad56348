# A page's burst of writes ends in 504s, with no fault

**Open.** Failed calls. Found by a tester of HTTP.

**How it shows.** Chromium put 1,000 objects of a room, 80 ms from a majority. 54 to 86 got 504 and were missing, in 3 of 3 runs. Release 0.4 serves them all.

**Cause.** By reading: a ticket is dated at the redirect (`web/ticket.go`), and the browser queues the redirected request behind the whole burst. Once the object has forgotten a later id, after 10 s, it refuses this one. In the test, tickets that were used in order were all served.

**Proposed fix.** Start an id's window when its write can first be applied, as a key's does.

**Test.** `TestATicketThatWaitedInABrowsersQueueStillCounts` is expected to fail.
