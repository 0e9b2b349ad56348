# A server that dies during a cut gets no stand-in after the heal

**Open.** Failed calls. Found by a tester of the fixes.

**How it showed.** A region was cut off for 20 s, and one of its servers died before the heal. Another died elsewhere 4 s after it, and over half the gets failed. With no cut, none did.

**Cause.** `Detector.BehindCut` ends the hold only for a server that has been heard again. A dead one keeps it for four times the cut's length, up to a minute, though its neighbour is back.

**Known fix.** None has been tried. The hold is deliberate: links heal one by one, and the first server to return must not convict its neighbours. That server could vouch for their silence itself.

**Test.** `TestAServerThatDiesDuringACutGetsAStandInAfterTheHeal`, which is expected to fail. It is a scene of the simulator, and doesn't show the bug once the hold is taken out.
