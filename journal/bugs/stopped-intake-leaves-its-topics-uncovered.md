# A topic that is made while its own intake is stopped has no hold

**How it shows.** Two processes of one name have different topics. One is stopped in order, and one of its topics is then made and gets records. The other moves the shared hold on, so those records are `frontier-passed` letters when the first comes back.

**Found by.** The author of [the fix for a process that runs or has crashed](intakes-of-one-name-share-a-hold.md), by reading.

**Cause.** A task lifts the hold for its topics as it stops, since it can't know whether the next one will have the same.

**What was weighed.** If the hold stayed, each change of a pattern, and each mended spelling of a topic, would stall all finals for a horizon. To keep it only while the group has other members would do the same to each change that goes process by process.
To the processes that remain, one that will come back looks like one whose topics were given up.

**What was tried.** A tester built the first way, and ran both on a real broker with a horizon of 5 minutes.

| As a task stops, the hold | Letters, of 20 punctual records | Finals trail, 30 s after a pattern was widened process by process |
|---|---|---|
| Is lifted | 20 | 5 s |
| Stays | 0 | 36 s, since the old pattern's hold stands until it lapses |

It was undone. A plain change of settings would stop everybody's finals, to save records that at least get letters, in a rare setup.
A way with neither cost is left to build: the processes that remain learn the stopped one's topics, and move its hold until such a topic appears. They have no means yet to learn of another's topics.

**What to do.** Make a topic while its intake runs, or give each list of topics a `--name` of its own.

**Test.** `MissedHoldsTest.aProcessThatHasStoppedInOrderLeavesANewTopicCovered`, which is expected to fail.
