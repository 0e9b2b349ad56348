# The dashboard's Restart button went seconds after Kill

**Fixed.** Broken promise. Found by an outside tester.

**How it showed.** Under `theseus dev`, a killed server's card went after about four seconds.

**Cause.** The status drops a dead server that has no shards. The page kept a card only for a frozen one.

**Fix.** It keeps one for each server that a button can bring back, until that is replaced.

**Cost.** None.

**Test.** "A killed server that the cluster has forgotten can be restarted", in `sdk/typescript/test/pages.test.js`.
