# A disk that went back to a joint view could break a promise that it gave after the install

**Fixed.** Lost data. Found by a soak of the simulator.

**How it showed.** In seed 1400007552 at `92d48491`, one member installed a configuration, and its disk went back before any other had heard of that. It caught up in the joint view and voted there, which failed the simulator's check.
Nothing was lost in that seed, and to vote in the joint view is safe. The harm below was found by reasoning from it.

**Cause.** A newcomer can hear of the install from that one member, and get its promise for the next configuration. A [catch-up](../old-disks.md) makes forgotten promises harmless by having all members promise a far higher ballot.
In a joint view it skipped that, and the install cleared every promise. So the member could go on to accept a lower ballot, while the newcomer still counted its promise. Two successors could then be chosen.

**Fix.** Members make that promise in a joint view too, and keep it through the install. No acceptance can have been forgotten in this way: it follows the promises of a majority, so another member would have known of the install.

**The check** asked for what no member can give, that the disk learn of an install which only it had known. It now allows exactly that case, and requires the higher promise there.

**Cost.** The first handover after such a catch-up may be outbid once. No format changes. An older build drops the promise, so the rule holds once the upgrade has ended.

**Tests.** `TestAForgottenPromiseFromAfterAnInstallCannotCompleteABallot`, with a planted bug, and the simulator's `TestAnOldDiskMayForgetAnInstallThatNoOtherMemberKnew`. `spec/recall.pml` has the rule, which now also applies here.
