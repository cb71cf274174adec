# `--accept-loss` waited for damaged journals, and did not say what to do

**How it showed.** One of three nodes was cut off, and then the journals of the other two were overwritten past 8 KB. After 90 s `--accept-loss` still said only that a lane "has no majority".

**Found by.** A tester, on real processes.

**Cause.** The wait is meant: the files that were set aside may have saved events, and [the operator must move them away](../../docs/operate.md#a-disk-hangs-or-is-damaged). The command did not say so.

**Fix.** While finals stall and no lane is left to be forced, the command names that section.

**Test.** `RemoveGoneMembersTest.aStallThatNoForcedChangeEndsNamesTheRemedyForDamagedJournals`.

**Cost.** None.
