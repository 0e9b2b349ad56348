# Rival recoveries wait for an operator

**The problem.** A recovery leaps by a random amount above the view that its heir knows. If a snapshot has forgotten an earlier recovery, [that one may have the higher number](bugs/earlier-recovery-outranks-later.md).
Its servers then undid confirmed writes, or served beside the later one: in 5 runs of 10 with one forgotten recovery, and in 5 of 6 with three. Both descend from one disk, so only a clock could order them, and that was tried and lost.

**The choice.** Don't order them. Each server saves the recoveries that it follows in its cluster config, and tells them in each handshake (`node/rivals.go`, `rollback/recoveries.go`).

- A server takes over what it lacks, and shakes hands again on its open links, before it passes on any view. A newcomer gets the list with the cluster config.
- If in some space each has a recovery that the other lacks, they are rivals. The link is refused before either checks the other's disk, so nobody sets a disk aside.
- A server that has just started yields to a rival that is serving, and then halts nobody. In any other meeting both halt. A rival's silence ends no halt.
- A recovery leaps above every other that its server follows.
- An operator starts one side with `--give-way`. In the spaces of [the recoveries that the other side lacks](bugs/give-way-empties-kept-space.md) it forgets its recoveries, and the records of its recovered shards (`node/giveway.go`). That is amnesia, for which every rule exists already: it takes the other side's views, and its copies are overruled.
  They are marked as such, since [no number shows it](bugs/give-way-drops-values.md) in a shard that the chosen side never recovered.
  If each side has made a space, [its catalogue loses too](bugs/give-way-ignores-new-spaces.md).
  The flag names a recovery, so it acts once, and does nothing on the other side.

| option | verdict |
| --- | --- |
| A leap that rises with the wall clock | Built earlier. [A wrong clock is worse than chance](bugs/earlier-recovery-outranks-later.md) |
| A random id for each command | A repeat that forces the very same views would be a rival. The id is a hash of the forced numbers instead |
| One list, with no spaces | Two sides of a cut that each recover another space merge without loss. They would have had to give one side up |
| Compare only the recoveries of one heir | It has no false alarms. But the forgotten recovery may have had other heirs. A disaster seed then made rivals with no snapshot at all: a server that had slept through the first recovery was the only survivor of the next loss |
| Refuse the link, and halt only a server that has just started | The first design. Two sides that both serve would then go on for good, where one used to win |
| Let the higher number win if both serve | As before. A put of the loser is not even saved if the winner's tag is higher |
| Halt both sides in every meeting | Simpler, but one forgotten machine that boots would stop the cluster |
| Exit, and not halt | Both sides would restart in a loop, and each would at some time find the other down, and serve |
| A record of its own on the disk | `423a2fdf` refuses a disk with a record that it doesn't know |
| Let `recover` leap above the rival, so that its values reach `lost+found/` | It would force views on shards that are serving, which no recovery does today. Not built |
| The operator wipes one side | Built first, and wrong. A tester had both sides of a cut recover only the default space. The wipe then cost a space whose home was on that side all of its 50 puts. With `--give-way` on either side all 50 were left, calls worked after 0.4 s, and that side's 4 puts in the default space were under `lost+found/` |

The first design also took the list to be enough. But a server can follow a recovery and never hear its views, and its own recovery would then include one with higher numbers. `NO_FLOOR` in `spec/rivals.pml` shows that. Hence the last rule.

**Cost.**

- Any two rivals need an operator, and until then a halted server takes no call in any space. That includes a server that died as it forced views, and returns after the heir has restarted and been recovered again. It used to rejoin by itself.
- Each recovery makes every open link shake hands once more.
- A space's shards now all leap from its highest number, so a number rises by up to 65,538 leaps with each recovery of the space. It used to rise by half of that on average, and only with its own shard's. A tag's bump tells eras apart up to 2^23 leaps: about 128 recoveries, and not 256.

**What is left.** A release up to `423a2fdf` keeps no list. Its recoveries, and views that it passes on, are ranked by number as before. So are those before the last 64.
