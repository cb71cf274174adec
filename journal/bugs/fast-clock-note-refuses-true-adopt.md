# A clock that was once ahead left a note that refused a true `adopt`

**How it showed.** A node's clock was a day ahead for 13 s. The node went on elsewhere with an empty disk, and that folder was later moved to the first machine. `adopt` called it out of date.

**Found by.** An independent tester, on real processes.

**Cause.** A seal's serial kept up with the node's own clock, trusted or not, and a note never falls.

**Fix.** It keeps up with the time that the node's peers vouch for, or with a committed frontier. A note that the last release has raised stays until it is deleted.

**Test.** `FolderGuardTest.aFolderThatWasBegunOnAnotherMachineCanBeMovedToTheFirst`.
