# A far copy's full disk makes the home refuse writes that never wait for it

**Fixed.** Failed calls. Found by an outside tester.

**How it shows.** Under `--survive zone`, the disk of the far region's only server fills. Every put of a new name was refused as `full` for the 45 s watched, though the home and a third region had room.

**Cause.** `lacksRoom` in `node/capacity.go` refuses if any member is full. The copy also stays, as `shed` seeks a successor only in the full server's region.

**Fix.** Under `--survive zone`, only the disks at home can refuse a write. A full far copy is shed to any region but the home. Until it has moved, it uses up its margin, and then lags. Its limit on names still counts, as nothing else bounds its memory.

**Test.** `TestAFullFarCopyStopsNoWriteThatStaysAtHome` in the simulator failed before the fix. Its control fills no disk.
