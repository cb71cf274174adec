# Nodes that started together took their later steps at the same time

**How it showed.** Five of a region's 24 seats came back within one second, where `SlowStartTest` allows four. An unrelated change had shifted the simulation's timing.

**Found by.** That test.

**Cause.** Only the first step kept its turn. The second waited until the node had caught up, which took from 1.9 to 2.8 s. So nodes that began a second apart went on in pairs.

**Fix.** Among nodes that start together, no second step comes sooner than three steps after the first was due. The test's busiest second now has four seats, so it still has no slack.

**Test.** `SlowStartTest.aRegionTakesItsLanesBackAFewAtATimeAndNoneOfItsNodesStandsInForTheOthers`.

**Cost.** Such a node has all its work back up to two steps later. A step is a second by default.
