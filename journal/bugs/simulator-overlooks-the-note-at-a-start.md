# The simulation asked for a start without one holder, beside a disk that its machine's note showed to be old

**Found by.** The simulation: seed 133 of `simulate --cold` at 7d5efe34. The store and the small memory had no part in it.

**How it showed.** `FINALS_GO_ON`: after a power cut one of five holders stayed away, another came back from a block snapshot, and no final came for 20 s.

**Cause.** The schedule was wrong, [as once before](simulator-asks-a-start-for-too-much.md). A node that knows its disk to be old counts as empty, and [a start needs four holders that are not](../../docs/internals/lane-protocol.md).
`OneStaysAway` took it that only a `mark_dir` shows so young a snapshot. Now the machine's `JournalNote` does too. It had segment 28, and the journal ended in segment 27, so the node was right.

**Fix.** The missing node also returns after 5 s if the machine has notes, and the reverted node says that its folder is an old copy. Finals must follow within the same limit.
If the note does not show the snapshot, the node stays away as before.

**Tests.** `OneStaysAwayTest` has a snapshot that the note shows, one that it does not, and a machine without notes. The first had no finals without the fix. The seed passes.

**Cost.** That of the note, and not of this change: where such a snapshot went unnoticed, finals went on. They now wait for the missing holder, as with a `mark_dir`.
