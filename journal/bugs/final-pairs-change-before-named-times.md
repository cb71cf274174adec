# After an accepted loss, final pairs changed in a window that ends before the named times

**How it showed.** Three nodes, `within=10s`. An authorization is saved on all, and 4 s later one node is cut off. The other two save a signal, give the final pairs 1/1/1, and lose their disks.
After `--accept-loss` all owners gave the final pairs 0/0/0, though the window ended 3 s before the first time that the command named. With windows of a minute it showed even if the survivor had been restarted.
Among six nodes, owners that had been fed the lost signal and one that had not gave different final pairs.

**Found by.** A tester who attacked the fix of [loss-withholds-windows-before-it](loss-withholds-windows-before-it.md), on real processes.

**Cause.** `ForcedChange.windowsOf` named the survivors' frontier to the owners only if they knew of a final window after it. A survivor that was cut off knows of none.
And the pairs of an earlier window may be final long before the frontier's own window ends.

**Fix.** Every loss names that frontier (`LostWindows.unpaired`), whatever is known of finals. A window that ends by then is withheld if its pairs reach that far, unless an owner had computed it.
An owner's running shard leaves such open windows to a recomputation (`Shard.leaveOut`), since it could call a look-up or a list of pairs final before it has judged the window.

**Test.** `GoneDisksTest.norIfTheSurvivorWasOnlyCutOff`, with windows of a second and of a minute.

**Cost.** A survivor can't tell a cut from the death of the others. So such a window now gives 503 for good, in that stamp's partition, also where no signal was lost. Its events survive, and `audit --records` exports them.
At the default settings it is at most the last window before a lane's frontier, and only if that frontier lies in the first 260 ms of the next. With a long `within` it is all the windows that still waited for their pairs.
So the promise check now lets a window be withheld that ends within `max_uncertainty / 2 + within` before a named time (promise 83). No format changes.
