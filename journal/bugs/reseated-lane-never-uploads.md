# A reseated lane never reached the cold store

**Found by.** An independent tester of [the reseating](../joining-lanes.md), before it was released.

**How it showed.** A joining node was killed at its lane's second entry. The two other holders went on to entry 147, and uploaded that. They then died and were removed, and the node came back and joined.
From then on its lane's holders said "The cold store has other entries of lane-5 than this node", and uploaded nothing of it. `audit --cold` failed, and lacked all 222 events that the node had saved. A restore from the store would have lost them.

**Cause.** A reseating goes on from the best copy of any member, and uses the later entry numbers again. The cold store is no member, and only an accepted loss let a lane supersede it.

**Fix.** A lane also supersedes a stored copy that differs from it, if all of that copy ends before the lane counted (`ManifestComparison.ofThisChain`). Such a copy has no events.
A node that has not heard of the activation supersedes nothing, since its layout may be old.

Uploading nothing until the activation would not have mended a store that 0.4.0 has written.

**Cost.** None. Between the reseating and the activation, status may name the difference for a moment.

**Test.** `ReseatedLaneInColdStoreTest`.
