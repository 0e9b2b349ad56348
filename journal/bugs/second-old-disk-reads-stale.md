# A second old disk, beside one that is set aside, served a stale value

**Fixed.** Wrong answer. Found by a second reader.

**How it showed.** Two members alone have a write. Both disks go back to before it. A peer notices one, which is set aside. The other looks like an honest disk after a reboot, and catches up with the third. A read then gave the older value.

**Cause.** A server [forgot its own former id](reboot-beside-death-waits.md) if a catch-up waited for it. It knew that this disk would never vote again, which seemed to be all that an operator could say.
But `forget` is safe only if the named disks and those that have gone back are a minority together, and no server can know that of another's disk.

**Fix.** No server runs `forget` by itself: `node/formerid.go` is deleted. The shard waits, and `status` states the risk beside the command.

| other options | verdict |
| --- | --- |
| Leave it, as two disks of three have gone back | That was the first choice. It gave a wrong answer with no word from anybody, where a wait was possible |
| Tell the two histories apart | Every disk and message is the same as if the write had never been made and the second disk were honest |

**Cost.** An honest reboot beside a disk that has just been set aside needs an operator again. The wait doesn't keep the write, which no running disk has. It lets an operator who still has one of the newer disks bring that back first.
Had neither disk been noticed, [the read would be stale anyway](../../docs/conditions.md#faults-that-cant-be-detected).

**Tests.** `TestTwoOldDisksServeNothingStale` and `TestARebootedServerAwaitsADiskThatIsSetAsideUntilForget`, in the simulator.
