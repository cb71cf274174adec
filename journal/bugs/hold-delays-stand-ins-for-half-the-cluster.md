# Under a hold, stand-ins came late if half of the regions died

**Found by.** Reasoning, when [a like bug](third-dead-owner-is-never-away.md) was fixed. It was then shown in simulation.

**How it showed.** Of six nodes, a key's three owners died 6 s apart while a hold kept the frontier still. An old window of that key was served only 36 to 41 s after the last death, with a horizon of 30 s. No answer was wrong.

**Cause.** A node that hears only half of the regions could not tell that from being cut off, until the frontier had passed the others' silence. A hold keeps the frontier up to a horizon behind.

**Fix.** Gossip also says when each lane's leader last heard a quorum. The earliest of those times serves as the frontier does, and no hold keeps it back.
At most one side of a split has a quorum of every lane, so the other still judges nobody. Judging without any proof would have both sides of an even split compute all partitions.

Rising entry numbers, which gossip already has, would have needed no new field. But they also rise on a node that is cut off and reads a backlog.

**Tests.** `StandInOwnersTest.anOldWindowIsComputedThoughHalfOfTheClusterDiesUnderAHold` fails without the fix. `HalfClusterTest.underAHoldTheSilentAreAwayOnlyOnceTheLastLaneHasAQuorumToo` has the other side.

**Cost.** About one byte more for each of the up to 32 lanes that a gossip message names.
