# An audit took what keep had removed for damage, if older history had come back

**Found by.** An independent tester of the operator's tools, with [the restore of an old backup](backup-older-than-keep-hangs-restore.md).

**How it showed.** A lane had [a removed gap](longer-keep-never-whole.md). An audit across it said that no folder had those entries, reported differences next to it, and exited with 1.
The 410 for a window in the gap said that all windows before its end were gone.

**Cause.** The audit passed removed entries only at the start of a lane.

**Fix.** When a reader comes to a gap that no copy fills, `LaneEntries.reportAbsent` judges as the nodes do: it is removed up to the least removal that went into it, and the rest is damage.
The report has a note for it. The windows that it affects are not compared, give no alerts, and are incomplete in an export. `FILE.coverage` has its times as lacking, and `--given-up` leaves events near it undecided.
A new checkpoint names the gap, and one from before the removal still fails across it. The 410 now says where reads can go on.

On three real nodes, the audit had 15 differences and 4 findings of damage. With the fix it compared 1,170 finals of the same history and passed, by `--url` and by `--dir`.

**Tried, and not kept.** Starting the lane at the furthest removal. An audit or an export of the older history alone would then pass over entries that are there.

**Test.** `ChangedKeepTest.whatKeepRemovedAfterTheEndOfABackupIsNoDamage`. No test has `--cold`, `--given-up` or alerts across a gap.

**Cost.** Finals for two horizons after the gap are not compared, as at the start of what `keep` has left.
