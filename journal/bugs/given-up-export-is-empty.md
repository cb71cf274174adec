# `audit --given-up` exported nothing from the disk of a removed node, and passed

**How it showed.** Three of six nodes saved events behind a cut, and their loss was accepted. Their disks came back. The export had 0 of 400 events. With those folders in the cluster's, the audit also found thousands of differences in a sound history.

**Found by.** An independent tester of the operator's tools, on real processes.

**Cause.** Only a node that installs a loss moves entries to `given-up/`, and a removed node exits first. The audit took its folder for one more copy of the lanes, where later entries have the same numbers.

**Fix.** A folder that lacks a record which another has is left out of the comparison, with a note. `--given-up` reads all of it. If no named folder has a record, that is refused, since nothing then says what was given up.

**Test.** `IncompleteFoldersTest.theEventsThatADiskBringsBackAfterItsLossCanBeExported`, which now also exports the disk before it starts.
