# After `--accept-loss`, nodes were `whole` without the finals of those times

**How it showed.** After an accepted loss, three disks were replaced in turn, each once all nodes were `whole`. The stored finals of the lost times, their only record, were then on no node.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The windows of lost times were taken off what a node lacks, whether or not another node had them. They are the oldest, so they were copied last, long after `whole`.

**Fix.** Such a window is excused only once every member that is not declared gone has answered, and none has it or may have it (`History.recoverable`).

**Tests.** `HarmedHistoryTest.theFinalsOfLostTimesOutliveDisksThatAreReplacedInTurn` fails without the fix. `HistoryTest.anAcceptedLossExcusesOnlyWindowsThatEveryDiskSaysItLacks` has the rule.

**Cost.** A node that lacks such windows asks all members again after each start, and is not `whole` until each has answered or been declared gone.
An owner that starts empty is also not `whole` before it has stored a window, since only then does its archive see the gap and ask for it. If a lane has lost all of its entries,
that is about two horizons after the lane went on. With the default settings, simulated nodes were `whole` 40 s to a little over 60 s after finals had resumed.
