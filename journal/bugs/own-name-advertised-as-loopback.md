# Servers that no peer could dial were given seats

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** Two replacements came from an image whose `/etc/hosts` has the machine's own name at 127.0.1.1. Both drains exited 0, and both newcomers were ready. After the third server died, every get failed: 4 runs of 4.

**Cause.** Nothing checked an advertised address. Such a server works over the links that it dials, but two of them never reach each other.

**Fix.** Each server [asks peers to dial it back](../dialling-back.md). Until one has, a server with no copy stays `waiting`. Its log and `status` say why, and `init` refuses it.

**Tests.** `TestAServerThatCannotBeDialledGetsNoSeat`, `TestInitRefusesAServerThatCannotBeDialled` and `TestAMemberThatCannotBeDialledGetsNoFurtherSeat`.
