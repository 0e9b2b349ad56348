# One path for every call of a client

Outside testers showed twenty bugs in the clients. Most had one root: a newer call, `Unordered` or a space went its own way past a rule that the older calls keep.
So each rule now has one place in the Go client.

| rule | where |
| --- | --- |
| A call states all the names that it may touch | `footprint`. Turns, pins and the unknown writes go by it |
| A prefix covers only its own space | `scope`, and `isUnder` in TypeScript |
| A call on several names asks, and notes its answer, while it has all their turns | `exclusively` |
| A request of a chain ends in its turn | `do` has one way out |
| A call that has a turn waits for no later call | Renewals take no turn |

The options below were weighed by reading the code. None but the chosen ones was built or measured.

## An append's entries

Their names aren't known until the answer comes.

| option | verdict |
| --- | --- |
| One queue for all names that end in 19 digits after one prefix | Names that end in a timestamp would wait for each other, in programs that never append |
| One queue for each place | Calls on different objects would wait for each other |
| **The append joins the entries' queues that exist, and is put first in any that is made while it lasts** | Built, at first [without an index](bugs/appends-never-recover-from-stall.md) |

## A type for names

We meant to give every name a type with its space in it. But equal qualified strings are already equal names: only comparing with a prefix was wrong. So prefixes got the type, and names stayed strings.

## An overtaken `SnapshotPlace`

| option | verdict |
| --- | --- |
| Put the newer states into it | It would no longer be one moment |
| Read again until nothing overtakes it | A busy client always does |
| Always hold the place's turns | A large place would stop its client's writes for seconds |
| **Read freely. If overtaken, take the turns and replay what has happened since** | Built. The others wait two round trips, unless the servers have dropped those transactions |

## Knowing one's own lock

After an unanswered renewal, an owner finds a lock with its label and a new version. That may be a namesake's.

| option | verdict |
| --- | --- |
| Take it, if the old lock can't have expired yet | A restarted process may have deleted the lock and taken it again. The old one would then write through the new one's lock |
| A random id in the lock's value | Applications read that value as the label |
| Learn the version when the renewal is withdrawn | Servers forget an outcome after ten seconds, and the outage that showed the bug lasted fifteen |
| Go by the object's version instead | An owner that puts in every frame has unknown puts too |
| **A renewal's version names the version that it renews** | Built. In a sequenced place, the lower half of a tag's RMW was always 1, and orders nothing |

The mark has 30 bits of the old revision. So a namesake is mistaken for the owner only if its lock's revision is the owner's plus an exact multiple of 2^30 microseconds.
No message, format or order of versions changes, so the models in `spec/` are as they were.
