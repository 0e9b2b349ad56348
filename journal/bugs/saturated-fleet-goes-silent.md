# Sixty servers on four saturated cores stop hearing each other after a death

**Open.** Failed calls. Found by [a long fault test](../runs/sixty-servers.md#an-hour-of-deaths-on-four-cores), in both of its runs.

**Cause.** Not traced. Repair may take the last of the CPU, and retries may then keep it.

**Not tried.** It has not been run again, nor on a smaller scale. It took 5 and 49 minutes to show, and the simulator doesn't count CPU.

**Test.** None is marked as expected to fail. `taskset -c 0-3 go test ./test/faults -run Fleet -fleet 1h -timeout 2h` is the run that showed it.
