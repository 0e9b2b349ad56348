# `forget`: ending a rebooted server's wait without a person

**The problem.** A rebooted server [catches up from every other member](old-disks.md) before it votes. If one of those was reclaimed meanwhile, their shards refuse until somebody types `recover --accept-data-loss`.
With nine servers, one reboot beside one death stopped 240 to 272 shards of 2,048 for good.

Nothing in the cluster can end that wait. P has rebooted, Q is up, and R is silent. Either R is dead, or R is paused and P has forgotten a write that they shared. P and Q hold the same bytes in both cases.
But the platform knows when a machine is gone, so a program can say so.

## The command

`forget` is `recover` without the last step. It takes the same census and makes the same merges, and then only excuses the named servers (`node/forget.go`). Each condition has a search in `spec/` that fails without it:

| condition | without it |
| --- | --- |
| The server is destroyed, and not just silent | a quorum lacks a write, with three copies (`SILENCE`) |
| Its process is dead, and not just its disk | with five copies, it finishes a write on a forgotten acknowledgement (`PROCESS_LIVES`) |
| An excuse restarts the catch-up | the same, before it dies (`KEEPS_PULLS`) |
| An excuse holds only where the census's view names the server | an old disk forms a quorum in a retired view (`ANY_VIEW`) |

The last two [were bugs of `recover`](bugs/excuse-outlives-its-view.md). Two more searches show limits that remain: the destroyed and the rolled-back disks must be a minority together (`SEPARATELY`), and the census must reach somebody who knows the newest view (`PARTIAL_CENSUS`).

### It forces no view

The plan was to keep `recover`'s leap in the configuration's number. By that, a server that was named by mistake knows on its return to [save what only it has](bugs/ended-wait-drops-named-servers-write.md). We built it, and took it out.

1. *The server that took the census leaps,* as in `recover`. By reasoning this is unsafe in a command that a program runs. If that server is cut off before it has spread the view, and the waiter finishes after all, the shard goes on. Hours later the forced view overrules all that.
2. *The waiter leaps,* to the same members, and only if every quorum needs it or an excused server. Then nobody can choose a successor meanwhile. It was a few lines, in `excuse`:

   ```go
   others := func(id quorum.ServerID) bool { return id != c.id && !c.excused[s.id].Has(id) }
   if view.Epoch() == given && !view.Joint() && len(view.Current.StandIns) == 0 && !view.Quorum(others) {
   	s.Leap(view.Members())
   }
   ```

   In 3,000 seeds in which only destroyed servers were named, 453 leapt. In 23 of those, a copy without a seat took itself for overruled, and wrote values to `lost+found/`, though the command had accepted no loss.
   (That was before [merged copies were released](bugs/merged-copy-saves-deleted-values.md), which would spare some.) A leap also changes how updates number their versions, for which 14 seeds in 3,000 failed an oracle that didn't expect it.
   And by reading, it turns off one of the checks that keep an old disk from bringing deleted values back (`predates`), and makes `status` refuse to clear drained disks for wiping.
3. *No leap.* The simulator's checks of views, durability and histories hold across the command unchanged.

The leap helps only after two faults together: a false statement, and a disk that has really gone back. It costs something at every ordinary reboot beside a death. So it stays in `recover`, which is the command for a disk that may still exist.

## The controller

A dead server can't say where it ran, and after a power cut no peer knows. Its address may be another's. So `theseus controller` notes each server's machine while the server answers, in a ConfigMap or a file.

- A label in gossip was the other way. It would need saving on every peer, and a flag on every server.
- The status may be seconds old, so the server itself must answer between two looks at its address. A first draft dropped a note when no pod was at the address. That is just how a server looks in the seconds after its death.
- A pod that has gone proves nothing, since it can be deleted by force from a node that is cut off. `Ready` may be stale too. So the node must have been deleted, or its lease renewed since.
- A 404 counts only if it is a Status that names the object.
- It makes its few requests with `net/http`, since Kubernetes' client would be the largest part of the program.

**It is off in the chart,** because it needs a Secret that existing releases lack, and roles outside the namespace.

**Left open.** Controllers don't share verdicts, so two destroyed holders under different controllers need a person. While any holder of shards is down and not destroyed, the command is refused. The controller has met only mocks.

## How soon shards serve

Times are from the rebooted server's start, on four shared cores, with 2,048 shards and round trips of 40 to 120 ms.

| | at first | now |
| --- | --- | --- |
| a reboot beside a silent death, the command given at once | 7.1 s, one run | 4.0 to 4.2 s, four times |
| the same, with the command sent to the rebooted server itself | 8.8 s, one run | 4.1 s, one run |
| a power cut that one of six servers doesn't survive, with the controller | 7.8 s, one run | 4.5 to 4.7 s, five runs |

- The first gain: a copy waited for a search of the dead server's address, which takes 5 s if that is silent, even once the server was excused.
- The second: a server refused the command until it was ready, and it was not ready because of the wait.

Two of the four seconds are `timing.DiskCheck`, one is the catch-up, and one is the spreading of the news.

The runs at first had six servers, and the second row's new one had three. The first row's new figures are from three runs of the workload `reboots`, with 12 servers but a fifth of its load and objects. Of nine reboots, four shared shards with the dead server. No run needed a person or broke a promise.
Calls to those shards fail from the death until the reboot is over, as two copies of three are down: 2,473 to 5,794 of about 240,000 in a run.

## The simulator

A fault reboots a server while one that shares a shard is destroyed. Throughout each storm a controller runs the command at random servers, often several at once (`sim/forget.go`). It succeeded in 460 seeds of 3,000, and was refused in 495.
It found that a refused command left its census in memory for good. One check had to learn of it: a stale twin need not wait for a member that has been named. Five bugs are planted, and scenes catch them.
