# A former owner wrote an object 15 s after another had taken it

**Fixed, but for a second's window.** Found by a tester of tokens, over Redis.

**How it showed.** A backend deleted Ada's lock, and Bob took it but didn't write. 15 s later Ada's swap succeeded.

**Cause.** A server trusted its reading of a lock until the lock's expiry. An old reading started a new one, but the write didn't wait for that.

**Fix.** A Redis or HTTP write always waits for a reading of the lock that began after the write arrived. So it lands only if its caller was the owner at some moment of the call.
Our own clients' swaps come in every frame, and go on without waiting, but only within a second of a reading that found the lock.

| option | verdict |
| --- | --- |
| wait only if the reading is old, for everybody | Leaves the same bug for a second, on every interface |
| wait always, for everybody | A third round trip in each frame; see [the rights' entry](../rights-by-verb.md) |
| the server rewrites the object when a lock is taken, as `Own` does | Not built. Taking a lock would go from two round trips to six. A program that reads the object, takes the lock and then swaps would fail every time. And it can't cover a taker whose token may write, for whom a lock is an ordinary name |

**Cost.** One more round trip for an owner's write over Redis or HTTP, and for a put of our clients' after a pause.

**What is left.** If a lock is deleted under one of our clients, and a Redis or HTTP caller takes it, the former can write for up to a second, or until the latter has written once. That is [still open](former-owner-has-a-second.md).

**Test.** `TestAFormerOwnersSwapIsDeniedThoughNobodyHasFencedIt`. The older tests' swaps now carry an id, as our clients' do, so that they still take the path that doesn't wait.
