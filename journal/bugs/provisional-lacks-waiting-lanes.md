# After a restart of all nodes but one, provisional results lacked saved events

No final was affected.

**Found by.** Not recorded. The manual named it. It showed in the simulator, and did not in one run of three real processes, which gave 503.

**How it showed.** Six nodes saved 1,200 in an open window, and lost power. One holder of that lane stayed down. The window's provisional sum lacked the payment until that node was back, or declared gone.

**Cause.** The lane's other holders have the entry, but may not vote until they have heard the third, and feed nobody until then. An owner counts as caught up without such a lane, so that it can give the finals that it has. It then gave provisional results too.

**Fix.** A relay's frontier is unknown until it has read each lane of its row. So an owner can tell whether it has been given every lane since it started, and `Feeds.hasHadEveryLane` records that.
Until it has, `MissingLaneGuard` withholds the provisional totals, lists and changes of the windows from before its start, and fresh reads are refused, unless stale results are allowed. An owner that had every lane before a stall goes on as it did.

The first try refused all provisional totals. That broke the promise that events which are saved in such a stall have provisional results, and `HonestAnswersTest` showed it.
Feeding what a holder has before it has caught up would keep those reads answered. But its last entries are not known to be committed, and its disk may be an old one, so the sum could still be low.

**Cost.** In that state those windows have no provisional totals, and there are no fresh reads, until the node is back, or declared gone. Finals are stalled then too.

**Test.** `ProvisionalAfterRestartTest`.

## A second reading

Six real nodes under a hold were killed and restarted, all of them and then all but one. Reads got 503 and never a low sum, and the last refusal came 5 s after the last node was started. The restart of one node, also inside a cut, made no other refuse.
