# After going back to 926ea8bf, the second upgrade stalled until `adopt`

**Found by.** An independent tester of upgrades, with both releases as real processes.

**How it showed.** The old release had written the folders last, in place. Yet all nodes called them copies, and refused events.

**Cause.** The first upgrade left its note outside the folder, and any folder of format 8 counted as behind a note. That rule catches an original that was left behind at an upgrade, or a disk that is reverted to before it.

**Fix.** Such a folder is current if it has an entry whose frontier is later than the note's file, by more than `max_uncertainty`. Frontiers move only while a cluster runs, so a folder that was left behind has none. The first upgrade's marks in `mark_dir` are passed over likewise.
A step in the manual that deletes the notes would have done as well, for those who read it.

**Test.** `FolderGuardTest.aFolderOfFormat8IsCurrentIfItHasEntriesFromAfterTheNote`.

**Cost.** If a machine's clock was behind by more than the new release had run, its note misses a revert to before the upgrade.
