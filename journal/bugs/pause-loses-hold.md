# A live node lost its hold in a short pause

**How it showed.** A node with a hold was stopped for 0.7 s. Afterwards an event at the hold got `frontier-passed`, while status still listed the hold at its old time.

**Found by.** [The promise check](../promise-check.md#what-failed), check 94 in `machines`.

**Cause.** A follower takes a lane after 400 ms of silence. It knew nothing of the home's holds, and moved the frontier to the present.

**Fix.** A home with holds keeps telling its lane's other holders the earliest (`HoldNotices`). Whichever leads the lane keeps its frontier there, until it has had no notice for 5 s or its connection to the home ends.
Status shows a hold that the frontier has passed at the frontier.

**Tests.** In `HoldsThroughRestartsTest`: `aHoldOnOneNodeOutlivesAPauseInWhichItsLaneIsTakenOver`, and the three that say how long finals wait.

**Cost.** A new message between peers, twice a second and at each change while a node has holds. If such a node hangs, is cut off or loses power, finals wait up to 5 s for it. They don't if only its process is killed.
If only its disk hangs, they wait up to a horizon: the node soon refuses to move its holds, but sends notices until they lapse or are lifted. In a simulated cluster of three
with a horizon of 30 s, it refused after about 5 s, and the frontier then stood still for 30 s.

**What it does not cover.** A longer silence, or a connection that is reset, still counts as the node's failure. A hold on [all of the lane's holders](sink-loses-backlog-with-its-holds-node.md) outlives that too.
