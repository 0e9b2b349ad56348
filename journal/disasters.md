# Seeds that lose a majority

**The problem.** Testers, and not the simulator, found most bugs of recovery. No ordinary seed lost a majority. The tests that did had oracles of their own, with plain objects only, and switched the others off.

Now [any seed's mix](../internal/lab/sim/disasters.go) can lose a majority up to three times, and [every oracle starts afresh](../internal/lab/sim/eras.go) from what the heirs have.
