# A second `recover` preferred a scrap to a whole, earlier copy

**Fixed** before any release. Objects left their names. A tester found it in the first form of [the rules of recovery](../eras.md), on real processes.

**How it showed.** A keeper sleeps through a recovery that loses nothing. The heir is destroyed while a newcomer is copying. After the next recovery, about 350 of 400 objects were only under `lost+found/`.

**Cause.** Any copy from since the recovery outranked the keeper's, though a partial copy's lack of a name says nothing.

**Fix.** Such a value is saved as before, and gets a marker. As the view is forced, an heir that includes no whole copy moves the marked values back to the names that it has no record of.

| option | verdict |
| --- | --- |
| Place the value during the merge | A later source may bring an add with a lower tag, and the majority may return to a stand-in that has it |
| Merge the earlier copies once more, at the end | A drain may have merged the scrap into the keeper's orphan, and then there is no such copy |
| **Markers** | Chosen. They are objects, so they are durable and are handed on |

**Cost.** A value may stay under `lost+found/` as well. An object that was deleted since the first recovery may return.

**Test.** `TestAnEarlierCopyFillsTheGapsOnlyIfNoLaterOneIsWhole`.
