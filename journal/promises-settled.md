# Contradictions and weak promises in the documents of `a7246072`

A reader who hadn't written the code found 17 places where two documents contradicted each other, and 28 where they promised less than the brief.
Each was checked against the documents, the bugs' entries and [the verdicts](verdicts.md), and where a row says so against the code or a run. No fault test was rerun for this.

A contradiction went to the stronger promise if the code keeps it. Otherwise the stronger sentence was false, and was corrected: those rows say *weaker*.

| | what was said | outcome | today |
| --- | --- | --- | --- |
| C1 | Go's `TTL`: an object can be read until it is deleted. The conditions: never after its time | stronger | All three clients' comments say that no later read shows it. |
| C2 | The README: a wrong clock never gives a wrong answer. Elsewhere: early expiry | weaker | Clocks decide only expiry, and the README says so. [Agreeing wrong clocks can't be told from right ones](clocks.md#what-no-rule-can-do). |
| C3 | An old or damaged disk gives no wrong answer, or does in three cases | weaker | The short form names the faults that can't be detected. See L1. |
| C4 | A member's death fails no write, but a far copy's does | stronger, with a deadline | It fails none that allows 0.7 s and five round trips. Promise 5 says that. |
| C5 | On a full disk reads and deletes always work, or not | weaker | By `node/capacity.go`, a delete of an absent name is refused in the end. The runbook says when, and OpenAPI has the 507. What else fails is a known issue. |
| C6 | TypeScript: unknown only on a timeout or an abort | weaker | It links to the rarer cases: a retry after 10 s, and a write that can't be traced. |
| C7 | An acknowledged put is on a majority, or it or a later write is | the second | The brief asks for "that value or a newer one". The clients, OpenAPI and the short form now agree. |
| C8 | `GetPlace` is never a snapshot, or is one with transactions | stronger | In all three clients' comments. |
| C9 | `help backup`: no snapshot. The guide: one for each place with transactions | stronger | In the help, by `ops/backup/places.go`. |
| C10 | A dead server's seat is taken in under 2 s, 2.5 s, or 10 s | weaker | About 1.5 s with three copies and 2.5 with five, as measured, and 10 s more in a starved region. |
| C11 | A wrong clock fails no update, but a bug said that it does | stronger, in part | [Fixed](bugs/horizon-ahead-refuses-updates.md) while every member is up. After the clock has gone back, some updates need them all. |
| C12 | A put with a time to live needs the right to read and a second round trip, or neither | stronger | Neither, by `IsUpdate` and `permitArguments`. A token that could only write made one on real servers. |
| C13 | Versions are opaque, or rise byte by byte | stronger | Go, TypeScript and OpenAPI say that the newer compares higher. |
| C14 | `ErrFull` matches `ErrInvalid`, which is refused for ever, but room comes back | stronger | `ErrInvalid` lasts until its cause is put right. `ErrFull` says that the write can succeed later. |
| C15 | An empty version takes two failed servers, or a majority | stronger | A majority, or a clock that is wrong by seconds. |
| C16 | Never start a recovered server's old disk, but it saves its writes if you do | stronger | Start it only where it can reach the others. The runbook and `recover` say so. |
| C17 | Theseus has no transactions; 1,024 spaces with or without the default; the 1,025th watch | corrected | It has them within a place. It is 1,024 besides the default, by `space.MaxSpaces`. A connection's limit is *invalid* and a token's *unavailable*, and the protocol lists both. |
| L1 | Three faults can't be detected | stays | No fix is possible: the disks and messages are those of a harmless history. |
| L2 | A cloned twin may share a seat in a new space | ended, in part | A majority checks a founder's disk. A twin cloned with its witness after that is L1's second case. |
| L3 | Under `--survive region`, a value that was read may be lost, and an update applied twice | **ended** | [No answer shows what one region alone holds](shown.md), and a retry counts once. |
| L4 | After `recover`, objects go back, places are torn, and named servers serve on | ended, in part | [A place is proved whole or held back](whole-places.md). The rest follows from losing a majority, or from the operator's word. |
| L5 | An unanswered Redis or HTTP write may land late, and a resend is a second write | ended, in part | Closes and freezes of a second are caught. [No server can tell the rest](bugs/unanswered-write-undoes-later.md). |
| L6 | Several calls are outside a client's order | ended, in part | No unknown write is forgotten, `SnapshotPlace` shows nothing older, and a listing's pages have no time limit. `Unordered` is a choice, and `Update` is several calls. For C#, see the known issues. |
| L7 | A replaced put is acknowledged, though never stored | stays | It is ordered just before its replacement, so the object is still atomic. |
| L8 | A delete ends an owner's fencing, and plain puts ignore it | ended, in part | [A delete ends the ownership](bugs/owner-unfenced-by-delete.md). Plain puts land by design. |
| L9 | A restore undeletes, shows parts of transactions, and can lower versions | ended, in part | [A place is closed while it is written](bugs/restore-shows-torn-transactions.md), except to listings and watches of one object. The rest is what the operator asks for. |
| L10 | A home's last writes under `--survive zone`; a far copy's disk and then the home | stays | The first is a choice. The second needs another far copy, which is a feature. |
| L11 | A set-aside disk counts as lost, and a healthy one may be set aside late | ended, in part | [It usually stays until it can be spared](bugs/caught-up-disk-refused-late.md). A damaged disk has lost data, and can't vote. |
| L12 | A dark region waits 15 minutes, and a starved one 10 s | stays | Both are choices, against copying a region for each cut. Restarts no longer begin the first wait again. |
| L13 | `put-back` may undo a write or a delete | ended, in part | [It undoes no delete](bugs/put-back-undeletes.md), and parity rebuilds most values. It acts only when no disk has the write. |
| L14 | `forget`, the controller and `--upgrade-trusts-disk` rest on someone's word | stays | [No rule can tell a dead member from a paused one](forget.md). The controller now needs proof from its platform. |
| L15 | A killed drainer may lose deletes, and late survivors go to `lost+found/` | ended, in part | [Deletes are placed](bugs/last-copy-deletes-lost.md), except a set-aside disk's or in a place with transactions. A late value can't take its own name without undoing later writes. |
| L16 | An older `backup` skips spaces, and reports success | **ended** | [It fails](bugs/old-backup-skips-spaces.md). |
| L17 | Wrong clocks can expire objects early | ended, in part | Naming a running server as stopped now makes objects late, not early. Slow clocks that are set right in a running cluster now put the time in doubt, and a leap of one machine's clocks ends no life. The known issues have what is left of both. No fix is possible for the rest. |
| L18 | Restored expiry goes by two machines' clocks, and the cluster clock can go back | ended, in part | Updates no longer fail afterwards if every member is up. [The clock can still go back](bugs/lead-clock-goes-back.md), which makes objects late. |
| L19 | Over Redis and HTTP a checksum starts at the server | stays | Those protocols carry none. TLS covers the way. |
| L20 | Calls wait with a majority up | ended, in part | A far copy's full disk, and a set-aside disk's former id, no longer stop calls. Each other wait prevents a wrong answer, or is for want of room. The short form lists them. |
| L21 | Some waits end only on an operator's word | stays | See L14. A server now forgets its own former id. |
| L22 | Nine open bugs fail calls | ended, in part | Seven are fixed, two of them in part (C11, L13). For `given-up-time-stays-in-vote-logs`, `full-and-behind-beside-dead-member` and a slow region's onset, see the known issues. |
| L23 | A watch without a majority is silent | stays | The brief allows a wait. An error would be a new feature. |
| L24 | An upgrade stops all calls, and there is no quota | stays | The first is a choice, so that no code exists only for mixed clusters. The second is a missing feature. |
| L25 | A handover needs gossip, and waits for unreadable values; a drain may miss its notice | ended, in part | [An I/O error holds up only its own server's drain](bugs/handover-waits-for-io-error.md), for clients' objects. The rest stays. |
| L26 | A disk can be wiped later than the install | stays | Each wait keeps a copy or a vote that may be needed. `theseus drain` no longer hangs beside a dark home. |
| L27 | A sleeping server keeps trying retired members | stays | A firewall and a retired server give the same answer, so any bound leaves some healed cluster apart. |
| L28 | No document promises the brief's p99 in a large move | ended, in part | The conditions state it as an aim, since it depends on the machines. [The measurements](runs/cost-of-the-fixes.md). |
