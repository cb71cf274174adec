# Two intakes of one name with other topics let a new topic's first records grow late

**How it shows.** The second intake's topic is made while both run, and gets records at once. If its partitions have no task within `tidemark.hold.ms`, those records are `frontier-passed` letters.

**Found by.** An independent tester of the clients and connectors, by reading.

**Cause.** One hold covers the partitions that are yet to come, and goes by the intake's name. The first intake does not know the second's topics, and moves it on.

**Fix.** Each list of topics has a hold of its own, which only tasks with that list move (`TopicsHold`).

That way had been rejected, since such a hold is left behind whenever the list changes, and stalls all finals for a horizon. But the holds of a topic's partitions already cover its new partitions.
So a list has its hold only while one of its topics has none, and a task lifts it when it stops in order. The shared hold still covers the time in which no task runs.

| Other way | Why not |
|---|---|
| A task places a hold for a partition as soon as it sees one | A task that is paused or dead sees nothing |
| A lasting hold for each topic | Up to twice as many holds, and a misspelt topic leaves one behind |
| Refuse other topics in one group | It forbids adding a topic process by process |

**Cost.** One more hold for a pattern, or while a listed topic is missing. If the last such task crashes, and its topics are then changed, finals wait for a horizon or until that hold is lifted.

**Measured.** On a real broker, the second process was killed, its topic was made and got 20 records, and it came back 15 s later. Before, all 20 were letters, and now none is.
A paused process did not show the bug: the new topic starts a rebalance, which waits for it.

[A process that has stopped in order](stopped-intake-leaves-its-topics-uncovered.md) was covered later.

**Tests.** In `MissedHoldsTest`: `aProcessOfTheSameNameWithOtherTopicsLeavesANewTopicCovered`, whose second task now has the other list in its settings too, and `aListHasAHoldOnlyWhileATopicHasNoneAndItsTaskRuns`.

## A second reading

With a real broker, a pattern was widened process by process, and no hold was left behind. `MissedHoldsTest` asserts what it did before. `HoldFailoverTest` now waits until the hold for the topics is gone, which would else have covered for the holds that it takes away. Both are as strict.
