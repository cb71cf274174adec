# A machine's note took a newer folder for an old copy

**How it showed.** A node ran on one machine for long. It was then begun on another, empty or from a backup, and later moved back with that folder, as after a disaster.
The first machine called the folder out of date and refused `adopt`. With several such nodes, only an accepted loss got the cluster going. Worse, the message told the operator to put back the "later" folder, which was the stale one.

**Found by.** Reading. For one node it was known, and had been judged harmless.

**Cause.** The seal's serial counted renewals. A new folder began at 1, so it needed as long as the first one had lived to pass that machine's note.

There was a second way to the same alarm. A folder whose seal is damaged gets serial 1, and only then one beyond the note. A crash between the two turned a copy that could be adopted into one that could not.

**Fix.** While a node is a current holder, its serial is at least its clock's seconds. A folder that only waits does not gain that, so it can't overtake an original that runs. A first seal behind the note counts as a plain copy.

**Test.** In `FolderGuardTest`: `aFolderThatWasBegunOnAnotherMachineCanBeMovedToTheFirst`, `aClockThatGoesBackHidesNoSnapshot` and `noPowerCutKeepsAFolderWithADamagedSealFromBeingAdopted`.
