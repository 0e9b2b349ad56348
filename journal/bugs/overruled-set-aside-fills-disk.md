# A half-full set-aside disk that a recovery left out blocks its own saving

**Open.** Failed calls, until an operator makes room. Found by a tester of the fixes.

**How it shows.** `recover` names a server whose disk is a little over half full. It comes back and sets that disk aside. Only 1,446 of 3,400 values reach `lost+found/`, and every put is refused as full. With a disk of twice the size, all are saved and nothing is refused.

**Cause.** The server takes its seats, so each value that it saves also lands on its own disk. That fills, and the remaining saves are refused as growth.
[The set-aside disk shrinks](set-aside-deleted-early.md) only when no shard of the server has anything left to save, so each side waits for the other.

**What has been done.** The runbook let an operator delete `set-aside` once `status` called the data safe, which would have lost the unsaved values. It now forbids that.
`status` says to keep the answering server's set-aside disk while that is needed, and to delete nothing in the folder of any full server. It still calls the shards' data safe.

**What is left.** Split the disk, and drop a shard's file once that shard has been saved. This has not been tried. The core must first tell which shards those are: `Node.Overruled` only counts them.
And a shard's saved values spread over all shards, so the server's own copies grow before any file can go. That needs a limit, like the one on copies.

**Tests.** `TestAHalfFullSetAsideDiskThatWasLeftOutIsSaved` in `test/security`, an expected failure. `TestStatusSaysToKeepASetAsideDisk` has the advice.
