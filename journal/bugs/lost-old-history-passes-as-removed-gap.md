# History that is lost just before a removed gap passes for removed

**Open.**

**How it shows.** Older history had come back from before a stretch that `keep` had removed. All copies of a lane's file just before that stretch were deleted, and the nodes restarted. They said `whole`, with 206 saved copies gone.
The audit reports such a hole, unless nothing older is left of that lane.

**Found by.** An independent tester, on real processes, who attacked [a fix of the audit](audit-takes-a-removed-gap-for-damage.md). With that fix, which was undone, the audit passed too.

**Cause.** `Coverage` stores where a removal ended, and not where it began, and gaps that touch are merged.

**Not tried.** Storing each removal's beginning. Nothing that is stored now tells the two apart.

**Tests.** In `ChangedKeepTest`, `theLossOfAllEntriesBeforeARemovedGapIsDamage` and the last assertion of `entriesThatWereLostJustBeforeARemovedGapAreDamage` are expected to fail.
