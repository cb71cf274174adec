# A stamp that crosses the switch from a view of events may be only `possible` (open)

**Found by** the author of [the fix for ungraded payments](shorter-step-leaves-payments-ungraded.md). An independent tester showed it on a real node.

**How it shows.** A view of events is replaced by one whose first window starts at the switch, such as a `TUMBLE` of one `window`. A payment of 900 has its midpoint 5 ms before the switch, and its `latest` 10 ms after.
Against a limit of 100 in both versions, its only alert is `possible`. With a `HOP` of two steps it is `certain`.

**Cause.** A view of events has the events whose `latest` is before the switch. The next view counts by midpoints, and has no window that holds this one. So the payment is in its bounds, and in no value.

**Options.** These were weighed by reading, and none was built.

| Option | Against |
|---|---|
| Move the switch by one `window` | If the step is one `window`, every place is an edge |
| Let the old view judge those stamps too | Their alerts would have the end of the new view's first window, and streams rest on each end having one version |
| Give the new view a window that ends at the switch | The same, for the old view's last end |
| Start the new view's first window at `since` | Owners, fresh reads, the audit and each client all take a window's start from its end and the view's size |

**Test.** `ViewVersionsTest.aStampThatCrossesTheSwitchFromAViewOfEventsToTumblingWindowsCountsInOne`, which is expected to fail. `ViewShapePairsTest` lets `possible` pass for a grade only in this case.
