# Two intakes of one name with other topics can let a new topic's first records grow late

**How it shows.** The second intake's topic is made while both run, and gets records at once. If its partitions have no task within `tidemark.hold.ms`, those records are `frontier-passed` letters.

**Found by.** An independent tester of the clients and connectors, by reading.

**Cause.** One hold covers the partitions that are yet to come, and goes by the intake's name. The first intake does not know the second's topics, and moves it on.

**What was weighed.** A hold for each list of topics would be left behind whenever that list changes, and stall all finals for a horizon. So would a hold that any task places for a partition as soon as it sees one, if the topic is deleted before it has a task.
Refusing other topics in one group would forbid adding a topic process by process. Each harms a commoner case, so none was built.

**What to do.** Give each list of topics a `--name` of its own.

**Test.** `MissedHoldsTest.aProcessOfTheSameNameWithOtherTopicsLeavesANewTopicCovered`, which is expected to fail.
