# The outside check

[The outside check](../../test/storm/README.md) records what clients send and get back while servers fail under load, and checks the record against [the promises](../../test/storm/PROMISES.md).
**No check failed.** One seed had to be run again, because the checker itself crashed.

| commit | seeds | recorded operations | faults | result |
| --- | --- | --- | --- | --- |
| `b5930c5f` | 7300001 to 7300040, five of each kind, with 45 s of faults | 4,335,939 | 868 | 39 held. 7300031 gave no verdict |
| `fa686ca2` | 7300031 | 100,783 | 20 | held |
| `fa686ca2` | 7300043, 7300051, 7300059 and 7300067, all of wrong clocks, with 35 s of faults | 515,083 | 68 | 4 held |

`fa686ca2` changed how a cluster whose clock has a lead finds the time. Only the last two rows ran on it.
In seed 7300031, the fault `strand` looked for a third server when a wipe had left two. `95fd27b0` mends the checker, and the later rows used that.

The first row was `JOBS=5 test/storm/run 7300001 40`, on 11 cores of a busy machine. Its 39 seeds checked:

| what | count |
| --- | --- |
| calls linearized | 2,137,101 |
| versions in order | 2,018,188 |
| calls on counters | 533,718 |
| failed writes that were never seen | 75,406 |
| reads of expiring values | 64,756 |
| watch events | 129,188 |
| restored objects | 19,528 |
| Go calls beside one fault, of which none may fail | 758,476 |
| drains | 322 |

Its faults included 294 replacements, 119 cuts, 89 kills of all servers, 52 pauses and 33 wrong clocks. Under them, 135,132 calls were refused and 36,537 ended as unknown.
In four seeds the check ran `recover` as an operator would, and allowed for no loss afterwards. None of the 608 servers' logs has a panic or `invariant violated`, and the later rows' 51 have no panic.

**Not checked.** It covers 51 of the 89 promises, and not B10, P7, P13, P15, P29, P37, P39, P40, P44, P46, P48, P50 to P52, P54 to P63, P65, or P67 to P79.
It runs neither `forget` nor `confirm-time`, and its kills keep the page cache. A promise that held here may still be broken by [an open bug](../../docs/known-issues.md) that these faults didn't reach.
