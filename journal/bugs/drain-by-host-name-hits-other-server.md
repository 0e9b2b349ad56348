# `theseus drain a2` drained another machine

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** The operator gave a host's name without its port. Another server's id began with `a2`, so that one was drained, and the command said that the disk could be wiped.

**Cause.** `FindServer` took any start of an id, even one digit.

**Fix.** It needs six digits, which a name matches by chance once in 16 million for each server. Every command that names a server uses that function. `drain` also prints the address and the region that it chose.

**Cost.** A script that gave fewer digits is now refused.

**Test.** `TestAHostsNameIsNotTheStartOfAnID`.
