# A read error that passed could cost the last copies of an acknowledged value

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** In the simulator. One disk had a write that never finished, and could never read it again. The other two refused the acknowledged version for three minutes, and all rebooted. Afterwards no disk had that version, under any name.

**Cause.** To end [a wait](two-bad-sectors-stop-catch-up.md), a catch-up replaced its own version by the newer tag without saving it, once its disk had refused it for 10 s.

**Fix.** That change is undone. The catch-up waits until it has saved the older version under `lost+found/`.

**Cost.** The wait was back, until the store could [save a version unread](two-bad-sectors-stop-catch-up.md).

**Test.** `TestAnOlderVersionOutlastsARefusalInACatchUp`.
