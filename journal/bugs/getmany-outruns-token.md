# A wide `GetMany` outran an ordinary token's rate, and then crawled to its deadline

**Fixed.** Failed calls. `TestGetManyKeepsToItsTokensLimits` shows it, in Go and TypeScript.

With 896 reads under way and a round trip of 80 ms, a `GetMany` asks for 11,000 objects a second. An ordinary token allows 2,000. The first refusal narrowed it to 8 reads for good, or 100 a second, and the client's other calls were refused too.
With 128 reads that had needed a shorter round trip, or several calls at once.

The hello now gives the token's rate, and all of a client's such reads keep to nine tenths of it. A refusal of a wide `GetMany` narrows it to 128 first.

| with an ordinary token and 12 s | before | widen only while half the rate is left | **pace every read** |
| --- | --- | --- | --- |
| 2,000 names | 0.35 s | 0.85 s | 0.34 s |
| 5,000 | failed | 2.9 s | 1.9 s |
| 9,000 | failed | 5.6 s | 4.1 s |
| the last of three calls of 1,500 | 11.2 s | 7.4 s | 1.6 s |

Those are single runs of the Go client on a busy machine. A limit is each server's own, so a routing client now keeps to less than it might have had.

## On a thin link

896 values of 1 kB take 7 s at 1 Mbit/s, so a put beside such a `GetMany` timed out. It now has no more reads under way than have been answered in a second, or 128.
`TestGetManyStaysNarrowWhileAnswersAreSlow` checks that.
