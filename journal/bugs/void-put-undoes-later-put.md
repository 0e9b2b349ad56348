# A Go client sent an old unknown put again, over its later confirmed one

**Fixed.** Lost data. Found by a tester of the clients.

**How it showed.** In a space with transactions, two puts ended as unknown in a stall, and an add was unavailable. A put of 500 was confirmed. After the client's next update, 20 of 30 objects held the old 100.

**Cause.** The add set out to finish the unknown put, which was void. Its new attempt was refused, so the put stayed on file with no attempt in doubt.
Go forgot such a put only after a write that had needed its time, which was now zero. The next update then sent it as a new write, at any age.

**Fix.** Every write that succeeds in its turn ends the name's unknown ones, as in the other clients. And in all three, an effort to finish a put that fails leaves it in doubt, with its old id and age.
TypeScript had lost its age and time in the same way. C# kept the time with the new id, which a server refuses as invalid, and so would have taken the puts before it for settled.

**Weighed.** To take `void` for settled would forget the earlier unknown puts of its chain, which the last one stands for.

**Test.** "a void put undoes no later one" in `TestRules`, with a mutant for each client.
