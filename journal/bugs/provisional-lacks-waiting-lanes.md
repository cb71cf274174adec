# After a restart of all nodes but one, provisional results lack saved events

**Open.** No final is affected.

**Found by.** Not recorded. The manual names it. It shows in the simulator, and did not in one run of three real processes, which gave 503.

**How it shows.** Six nodes save 1,200 in an open window, and lose power. One holder of that lane stays down. The window's provisional sum lacks the payment until that node is back, or declared gone.

**Cause,** by reading. The lane's other holders have the entry, but may not vote until they have heard the third. A lane without a leader feeds nobody, and the other lanes' provisional results go on.

**What was considered.** Nothing was built.

| Option | Against |
|---|---|
| Feed what a holder knows to be committed, before it has caught up | The last entries are not known to be, so the sum could still be low. The disk may also be an old one |
| Refuse provisional results until every lane has been heard since the start | An owner knows only each row's lowest frontier. It would also refuse them for as long as the node is down, though they are promised while finals are stalled |

**Test.** `ProvisionalAfterRestartTest`, which is expected to fail.
