# A backup of large values over a slow link threw away what it received, and failed

**Fixed.** Failed calls. Found by a tester of the operator's tools.

**How it showed.** With 300 values of 1 MB, a link of 10 Mbit/s and the default flags, the backup exited 3 and blamed the cluster, after hundreds of megabytes had crossed.

**Cause.** It kept 288 reads under way whatever their size, with 20 s for each. They timed out, their answers still crossed the link, and the retries queued behind those.

**Fix.** The reads under way, retries included, share a window (`backup/window.go`). It starts at 8, grows while reads take under 2 s, and shrinks when one takes over 5 s.

**Cost.** Six round trips at the start, and as many after a stall. Large values that follow many small ones may still time out once.

**Test.** `TestABackupFitsItsReadsToASlowLink`.
