# After the clocks stepped back, a held-up copy could follow the Kafka sink's dead letter

**How it showed.** A task sends a record, and the copy is held up on its way. The nodes' clocks step back. The next task asks only nodes that have been restarted or were not asked before, finds the record far ahead,
looks it up, and makes an `in-the-future` dead letter. The copy arrives once the clocks have reached its time again, and counts. That broke P101.

**Found by.** Reading the code, while fixing [sink-dead-letters-counted-after-clocks-step-back](sink-dead-letters-counted-after-clocks-step-back.md). A test on a real cluster showed it.

**Cause.** Only a node's process remembered the latest time that it has given. So "far ahead of every reading" did not prove that no task has sent the record.

**Fix.** A task sends by a reading only after it has committed that reading with the partition's offset, as a `SendLimit`, which never falls. This takes the place of [the commit that fenced it](sink-paused-worker-counts-dead-letters.md).
A record that is far ahead waits until it is ruled out if it is within the limit that the task inherited, or not after one that the task itself has sent without a definite receipt. Any other has no copy on its way, so a fast producer still can't fill the task.

**Test.** `ClockStepsBackTest.aDeadLetterDoesNotCountWhenACopyFromBeforeTheClockSteppedBackFollowsIt`. Its copy once came from nowhere. It is now that of a task which dies just before sending, and the node is then restarted.

**Cost.** A reading took one commit, and now takes one for each poll that brings a partition which does not have it yet. So a task with fresh stamped records of many partitions may wait for two round trips to the group's coordinator in every poll (not measured).
One that is behind does not. Every committed offset has about 80 bytes of metadata. After a step back, such a record's offset waits until the clocks have reached it again.

**What it can't do.** Resetting the offsets removes the limit, and a worker that hides its consumer has none.
