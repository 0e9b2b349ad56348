# An admitted HTTP connection could have any number of forged tokens checked

**Fixed.** Security. Found by a tester of security.

**How it showed.** A token with no rights opened 1,024 connections, and then showed forged tokens on them. 518 of 622 honest rounds failed.

**Cause.** A check of a signature costs more than a read. The other ports allow a subject 100 a second, and HTTP had no bound once a connection was admitted.

**Fix.** A refused token ends its connection, so each further one needs a handshake, and those are paced.

**Cost.** A client whose token is refused must connect again. So must a proxy that passed it on.

**Test.** `TestAttacks/forged_on_HTTP`, in test/security.
