# History that is lost just before a removed gap passes for removed

**How it shows.** Older history had come back from before a stretch that `keep` had removed. All copies of a lane's file just before that stretch were deleted, and the nodes restarted. They said `whole`, with 206 saved copies gone.
The audit reports such a hole, unless nothing older is left of that lane.

**Found by.** An independent tester, on real processes, who attacked [a fix of the audit](audit-takes-a-removed-gap-for-damage.md). With that fix, which was undone, the audit passed too.

**Cause.** `Coverage` stores where a removal ended, and not where it began, and gaps that touch are merged.

**Fix.** [The removal is recorded](../agreed-removal.md). All before it is a 410, so `whole` no longer claims the older history, and nothing after it can pass for removed. An audit with `--set-aside` reports holes in the older history.

**Tests.** In `ChangedKeepTest`, `entriesThatWereLostJustBeforeARemovedStretchAreDamage`, `theLossOfAllEntriesBeforeARemovedStretchIsDamage` and `entriesThatWereLostJustAfterARemovedStretchAreDamageAndNoNodeIsWhole`.
