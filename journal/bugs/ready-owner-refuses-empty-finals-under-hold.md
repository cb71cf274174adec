# After a restart under a hold, a ready owner refused old empty finals

With a hold on one node and a backlog that made owners short of room, the other nodes were restarted in turn. They were `ready` and `whole`, yet gave 503 for an idle key in an old final window until the hold was lifted. No answer was wrong.

**Found by.** A tester who attacked the fix for restarts in [last-finals-change-after-loss](last-finals-change-after-loss.md), which had brought it in. It was never released.

**Cause.** An owner that is short of room leaves the backlog in the lanes, so its exact feeds don't catch up. Readiness then goes by its preview's feeds. The new rule for empty finals went by the exact feeds alone.

**Fix.** Both go by `PartitionGroup.caughtUp`. Every feed carries the doubtful windows, whatever time it starts at, and the preview now passes them on to the exact shards. So such an owner still gives no zero where events may be lost.

**Tests.** `PreviewEmptyFinalsTest`. Both of its cases failed without the fix.

**Cost.** None in speed, availability or formats.
