# Under a hold, stand-ins come late if half of the regions die

**Open.** No answer is wrong, and it ends by itself.

**Found by.** Reasoning, when [a like bug](third-dead-owner-is-never-away.md) was fixed. It was then shown in simulation.

**How it shows.** Of six nodes, a key's three owners die 6 s apart while a hold keeps the frontier still. An old window of that key is served only 36 to 41 s after the last death, with a horizon of 30 s.

**Cause.** A node that hears only half of the regions can't tell that from being cut off, until the frontier has passed the others' silence. A hold keeps the frontier up to a horizon behind.

**Fix.** None was built. Gossip would have to say when each lane last committed an entry, beside its frontier. Judging without that proof would have both sides of an even split compute all partitions.

**Test.** `StandInOwnersTest.anOldWindowIsComputedThoughHalfOfTheClusterDiesUnderAHold`, which is expected to fail.
