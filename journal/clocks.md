# The cluster clock is a median

**The problem.** The cluster clock followed whichever server was furthest ahead. That was harmless while it only guessed tags. Once objects
expired by it, one newcomer that was two hours fast deleted 300 of 300 objects that had an hour to live, and the lead outlived that server.

| option | why not |
| --- | --- |
| follow a peer only by a few seconds | The fast server still sweeps by its own clock. A slow newcomer never catches up, and dates expiries too early |
| refuse a server whose clock is far off | In a cluster of three that costs a vote, and the two ends of a link can't tell which of them is wrong |
| the median of the wall clocks, and nothing else | It goes far back when wrong clocks are set right, and objects then refuse updates that are dated before their records. With one of three servers down, it can't tell a slow newcomer from a fast survivor |
| **the later of two medians: of the cluster clocks, and of the wall clocks** | chosen; `internal/mesh/clock.go` |

These were reasoned, and only the last was built. A wall clock enters the cluster clock only as part of a majority. A cluster clock has been through
that test, so a server that has just started may take it from a single peer. The reading travels in the handshake, so a server has the time
before it hears any message. That made the half second in which a restarted server expired nothing needless, and that wait had been a bug of its own.

A reading is an interval, as in NTP, and a clock moves only when it is outside the median's. So clocks that are right never move, where the old rule
crept by 16 ms in a simulated hour at 20 ms of jitter.

**What is left.** A majority of wrong clocks moves the cluster clock forward for good. If every server has stopped, and only two start, one of them slow,
the cluster clock resumes from the time of the stop until a third is heard.

Neither breaks a promise. Objects expire by the majority's clocks, and a time to live counts from the cluster clock, so it still lasts as long as it says after the lead.

The simulator once had a write end unknown with two of five members dead, a third stalled, and clocks an hour apart. Its clocks stay apart, and real servers' cluster clocks don't.
`TestTwoOfFiveDyingWithClocksAnHourApart` gives seven real servers wall clocks an hour from each other, and kills two members at once. No call of the Go client failed in six seeds.
