# The simulation asked a lane to start without one holder, beside a disk that was known to be old

**How it showed.** Seed 7041 at de2fcc2a broke `FINALS_GO_ON`. After a power cut one of five holders stayed away, and another came back from a block snapshot.

**Cause.** The schedule was wrong, and the engine was right. Every node had a `mark_dir`, so the second one saw that its folder was old, and counted as empty.
That left three holders with their disks, and [a start needs four](../../docs/reference/guarantees.md). `OneStaysAway` meant to leave such machines out, but asked the snapshot whether it had a `mark_dir`, and a snapshot never has.

**Fix.** The old disk still comes back there. The missing node then returns 5 s after the others, and finals must follow within the same limit.
In every other case, it stays away as before.

**Tests.** The seed passes. The plant `empty-disk-is-a-witness` shows what going on with three would lose.
