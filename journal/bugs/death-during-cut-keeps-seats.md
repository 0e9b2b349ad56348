# A server that dies during a cut gets no stand-in after the heal

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** A region was cut off for 20 s, and one of its servers died before the heal. Another died elsewhere 4 s after it, and over half the gets failed. With no cut, none did.

**Cause.** `Detector.BehindCut` ends the hold only for a server that has been heard again. A dead one keeps it for four times the cut's length, up to a minute, though its neighbour is back.

**Fix.** The hold is deliberate: links heal one by one, and the first server to return must not convict its neighbours. So that server is now asked. A probe already names those that its sender finds silent. The receiver probes the ones of its own region, and reports any that has not answered for four timeouts, or 3.2 s. That ends the hold.
It reports nothing while it is catching up after a start, or while it misses more of its region than is there. The old limit of a minute then applies.

One timeout would have been too few: `TestStandInsLeaveACutOffRegionAlone` has a server return 3 s after its neighbour.

**Test.** `TestAServerThatDiesDuringACutGetsAStandInAfterTheHeal` and `TestStandInsLeaveARegionAloneWhileMostOfItIsMissing`, with planted bugs.
