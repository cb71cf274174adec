# After going back to 926ea8bf, the second upgrade stalled until `adopt`

**Found by.** An independent tester of upgrades, with both releases as real processes.

**How it showed.** The old release had written the folders last, in place. Yet all nodes called them copies, and refused events.

**Cause.** The first upgrade left its note outside the folder, and any folder of format 8 counted as behind a note. That rule catches an original that was left behind at an upgrade, or a disk that is reverted to before it.

**Fix.** The way back in the manual deletes the notes, and the marks in `mark_dir`. Without that step the folders count as copies, and `recover moved` takes them.

Up to 0.3.0, such a folder was current if it had an entry whose frontier was later than the note's file. That guess was deleted: it served one old program, and missed a revert to before the upgrade if the machine's clock was behind.

**Tests.** `FolderGuardTest.aFolderOfFormat8IsACopyOnAMachineWithANoteHoweverLateItsEntries`, and the way back in `check/upgrade.py`.
