# The audit found damage in a reseated lane

**Found by.** An independent tester of [the reseating](../joining-lanes.md), before it was released.

**How it showed.** After [this story](reseated-lane-never-uploads.md), the removed holders' folders were still in the cluster's folder. `audit --dir` exited with 1, and had 288 findings such as "committed entry 11 of lane tokyo-0 is of another term". No event was missing.

**Cause.** The audit takes every folder's committed entries to be the lane's. A reseating gives up those that only removed nodes have.

**Fix.** It leaves out a lane's copies on nodes that were removed before that lane's activation (`CommittedLane`). They have no events.

**Cost.** Damage within those copies is not reported.

**Test.** `ReseatedLaneAuditTest`.
