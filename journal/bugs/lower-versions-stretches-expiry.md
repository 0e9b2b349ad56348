# With `--allow-lower-versions`, a stall still made restored objects expire late

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

**How it showed.** With that flag, an object whose put was held up for two seconds expired two seconds late.

**Cause.** [A restore dates expiries by the cluster clock](restore-stretches-expiry.md), and read that clock only while it raised the floors.

**Fix.** It now asks for a floor that is still to come, which raises nothing and returns the time.

**Cost.** One call. It needs an administrator's token and a confirmed clock. Without them each put has a plain time to live, which counts from the write as any put's does.
The reading that every answer carries was not used: it may be unconfirmed and behind, and objects would then expire early, which is worse.

**Test.** `TestAStallStretchesNoExpiryThoughVersionsMayFall`, in `test/faults`.
