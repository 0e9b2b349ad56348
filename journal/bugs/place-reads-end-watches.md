# A client's reads of places ended its watches for good

**Fixed.** Failed calls. Found by the tester of clients.

**How it showed.** A client had 1,000 watches, and read 100 places a second. Its server froze. After the move, 61 Go watches and 4 C# watches ended as *invalid*, and up to 98 reads failed so in each client.

**Cause.** On the wire, a read of a place is a watch that ends at its first state. The reads that had piled up raced the watches for the new connection's 1,024 places. The losers were refused as *invalid*, which is final.

**Fix.** The server says *unavailable* while any of the connection's watches may still be a read: until 2 s after its first state. All clients already try that again. Counting in the clients would have taken three changes, and not helped older ones.

**Cost.** Beside new watches of places, a true 1,025th watch is refused up to 2 s later. It waits for as long as one of them has no state.

**What is left.** By reading, a read whose unwatch takes over 2 s to come counts as a watch. And a client with all 1,024 watches can read no place.

**Test.** `TestAReadOfAPlaceEndsNoWatch`.
