# After a hiccup of its link, a watching client took 5.5 s to leave a frozen server

**Fixed.** A late watch. Found by a tester of the fixes, as a regression of [the fix for congested links](starved-clients-redial.md).

**How it showed.** The link of 20 watchers dropped everything for 2 s, and 35 s later a server froze. Its watchers stood still for 5.5 s, where they had for 1 s.

**Cause.** The connection was taken back, so the ping that had spanned the hiccup counted as the round trip. A ping is given three times that. A client that makes no calls never measured again.

**Fix.** When a ping is answered after an alarm, each client pings once more. The longest gap is 1 s again.

**Not chosen:** to ignore that ping. A link that has become slow for good would then raise an alarm with every ping.

**Cost.** One ping for each false alarm.

**Test.** "a ping that raised an alarm is repeated", in `TestRules`.
