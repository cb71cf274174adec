# A stamp that crossed the switch from a view of events was only `possible`

**Found by** the author of [the fix for ungraded payments](shorter-step-leaves-payments-ungraded.md). An independent tester showed it on a real node.

**How it showed.** A view of events was replaced by one whose first window starts at the switch, such as a `TUMBLE` of one `window`. A payment of 900 had its midpoint 5 ms before the switch, and its `latest` 10 ms after.
Against a limit of 100 in both versions, its only alert was `possible`. With a `HOP` of two steps it was `certain`.

**Cause.** A view of events had the events whose `latest` is before the switch. The next view counts by midpoints, and had no window that holds this one. So the payment was in its bounds, and in no value.

**Fix.** The two versions now divide events by one rule, the midpoint. The old view's last step already stores every event that begins before the switch. It now judges those whose midpoints do too, and their alerts have its last end (`Ending.JUDGES_CROSSING`).
Owners, the audit and the simulation's model do so alike. The next view's `since` no longer moves back, which had only helped if its first window reached that far. Statements of earlier releases keep their alerts.

| Other options, weighed by reading | Against |
|---|---|
| Move the switch by one `window` | If the step is one `window`, every place is an edge |
| Let the old view run one window longer | Its ends would be those of the new view's first windows, and streams rest on each end having one version |
| End the old view 1 µs early, so that the new one has a window that ends at the switch | Clients of 0.4.0 would skip that window, and a stamp of more than two steps would still be in no value |
| Start the new view's first window at `since` | Owners, fresh reads, the audit and each client all take a window's start from its end and the view's size |

**Cost.** Such an alert comes with the window before the one that holds its `latest`. Its frame lacks events that begin after the switch, which could only have been in its bounds.

**Tests.** `ViewVersionsTest.aStampThatCrossesTheSwitchFromAViewOfEventsToTumblingWindowsCountsInOne`; `ViewShapePairsTest`, which no longer lets `possible` pass; `ViewAuditTest.theLogsGiveTheAlertsOfStampsThatCrossTheSwitchToAViewOfWindows`.

## A second reading

On three real nodes, four views of events (plain, `OVER` with a busy key, `EXISTS` and `NOT EXISTS`) gave way to a `TUMBLE` twice, under stamps up to 490 ms wide, and a node was killed. Each of 18 crossing stamps was judged as an independent count said, and every node served the same alerts. A Java client of 0.4.0 gets such an alert too.
The audit passed, and failed once the last alert before a switch was left out or given another version. The model of the simulation still compares exactly. It takes the ending from the schema, but `ViewShapePairsTest` checks the outcome without that, and is stricter than before.
One promise is weaker: `high` of such a frame leaves out doubtful events that begin after the switch.
