# After a token was narrowed, an unknown update undid a later put

**Fixed.** Lost data. Found by a tester.

**How it showed.** A conditional delete ended as unknown. The client's next token could write the name, but not read it. Its put succeeded, and the delete then arrived.

**Cause.** The withdrawal was denied, and all three clients took that to mean that nothing more could be done.

**Fix.** A denied withdrawal settles nothing. The later write is denied too.

**Cost.** That client can't write those names until its token would allow the unknown write. This holds even if no token of its ever did.

**Test.** The rule "a denied withdrawal settles nothing".
