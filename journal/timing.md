# Durations, and the support for earlier builds

## Durations

**The problem.** There were 268 named durations in some hundred files. Many had the same value and the same purpose under different names: five gaps between resends were all 500 ms.
Nothing said which would have to change for a wider network.

Package `timing` (`961f19e`) now has those of the core, and most of the mesh's, the server's and the watches'. It begins with five assumptions: the slack beyond the network, a round trip,
a stall, the time that gossip takes, and a notice. The rest are multiples of those or of each other. A program made the move, and refused any constant whose value would have changed.

- **The multiples describe the present values, and were not tuned afresh.** Nobody has run the system with another round trip in that file.
- **Some stayed where they were.** The protocol's limits are in `api` and `client/rules.go`, which clients link. The loop's gap, the pings and clock filter of the mesh, memberlist's settings,
  lifetimes of credentials and the dashboard's steps each belong to one part, and follow from none of the five.
- *Not chosen:* a struct of durations that the simulator could vary, as it does with `limits`. It already varies the delays, which comes to the same thing.

## Earlier builds

No build was ever released, so `d24527b` deleted the code that let wire versions 1 to 3 work together, and clusters without places. `ad56763` did the same for disks.
The version check stays, and refuses an old peer or disk without touching it. The protocol for clients is unchanged, and so is the format of backups.

Two words went as well (`3b1c0c3`). A *lease* granted nothing, and is now an attempt's **tag range**. A *witness* was a full copy, and is now a member that **confirms** a version.
Entries in this journal from before then use the old words.
