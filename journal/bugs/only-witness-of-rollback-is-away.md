# A lane that went back gives finals while the only node that knows is away

**How it shows.** Two holders of a lane save an event while the third is cut off. One other node hears of it, and is then cut off too. The two are restored together, which is beyond the assumptions.
Once that node counts as away, the lane's frontier moves on, and owners give a final without the event. When the node is back, the lane stops.

**Found by.** The author of the second fix of [rolled-back-lane-commits-before-it-stops](rolled-back-lane-commits-before-it-stops.md).

A tester showed it on six real processes too, where owners gave 0, 1,200 and 1,200 for one key.

**Why no fix seemed possible.** Take a second run, in which the event is never sent, and the two holders merely restart. Every node that can be heard has the same disk and gets the same messages in both.
In the second, only one node is away and no disk is old, so finals must go on (P52). Whatever gives them there gives a wrong one in the first.

**The attempt.** For a while the lane waited for every member without end. That cured this, and [stalled sound clusters](restart-with-dead-member-stalls.md), which is within the assumptions and far more common.
A longer `away_after` makes the wait longer.

**Fix.** The two runs have the same bytes, but not the same files. [The restored holders know that they are copies](../copied-folders.md), so the lane waits with no witness at all.
So do holders whose snapshots were restored to new volumes. The argument above still holds for [a revert in place](reverted-snapshots-give-wrong-finals.md) without `mark_dir` that takes the notes back too.

**Test.** `CopiedFoldersTest.noFinalIsWrongWhileTheOnlyNodeThatKnowsOfLostEntriesIsAway`.

**Waiting after a new boot, read again.** A power cut that leaves one machine dead also gives every other a new boot id. So that rule would stop finals for one dead node, which `survive` forbids. A cold store that does not answer is the same case.
No rule can wait in the one run and go on in the other, so for a bare revert there is no fix. The `BARE_SNAPSHOT` cases of `CopiedFoldersTest` stay expected to fail.
