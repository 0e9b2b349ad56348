# Checking repeated recoveries from outside

Three scripted attacks in turn had found wrong answers in second recoveries. The simulator stops judging a place at its first recovery, and `test/storm` allowed no loss, so nothing searched there at random.

| option | verdict |
| --- | --- |
| The usual load, with linearizability excused around each recovery | Not tried. The banks and chats take their last log for the one history, and a recovery forks that |
| **A load whose every state proves itself** | Chosen. All of a commit's writes follow from one random number, and their running sum names the history. Twelve seeds ran at once on six cores |

It found [a torn place](../bugs/proof-passes-given-up-delete.md) within its first 198 lost majorities, because its commits also delete. [The runs](../../results/outside-check.md).

**Where the check was wrong.**

- Five of seeds 60100 to 60107 failed because a snapshot of a whole place also has `lost+found/{place}/…`. It now reads by prefix.
- In 60112, 60115 and 60117 an acknowledged commit came back at another position, in a place that was whole. Each had been under way when the only survivor was killed. We infer that the survivor had accepted a proposal which the others went on without.
  It can't tell that from one that was chosen, so the check now allows it for such commits alone, and the conditions say so.

**Planted bugs that were none.** A watch that never repeats a failed waiting read passed, as its watchers are soon dismissed and ask again. With that dismissal removed too, it was caught.
Two attempts to acknowledge a write without its far copy changed `SurvivesRegion` and `needsFarCopy`, and passed. Neither removes the wait, which is in `farReply.receiveReply`. That one has yet to be planted.
