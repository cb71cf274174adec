# A disk that another program had filled kept a restarted node out

**Found by.** Reasoning, while [a like bug](one-full-disk-and-a-restart-stop-finals.md) was fixed. It was then shown in simulation.

**How it showed.** Another program took the last byte of one holder's disk, and a second of the lane's three holders restarted, with no spare node. Finals waited until space was freed. Nothing was lost.

**Cause.** A starting holder of three needs both others to save its incarnation. The full node's journal had stalled, so it could not, and it ignored all messages of its lanes.

**Fix.** A node whose journal waits for room still answers hellos, and the reports of holders that do not vote yet. It saves each new incarnation, its own too, as the name of an empty file (`IncarnationNotes`).
A start adds those to what its journal has, and they are deleted once the journal has them. So the protocol and its model are unchanged: an incarnation is on the disk before anybody hears so.

Two other fixes were not built. A reserved file that is deleted in need helps only if the other program has stopped writing, and must be as large as all that waits in memory.
Admitting a process on a word that is not saved would let a replaced process back in, after one restart and one lost disk.

**Tests.** In `DiskTroubleTest`, `aNodeRestartsThoughAnotherProgramHasTakenTheLastBytesOfOneDisk`, `powerCutsStopNoFinalsBesideADiskWithoutAFreeByte` and `aDiskWithoutAFreeByteKeepsTheIncarnationThatItHasAdmitted`.
On three real processes, with a program that kept one tmpfs full, finals went on after each of four restarts, one of them of the full node.

**Cost.** `lanes/` may have empty files with new names. Such a restart may take 5 s longer, until the journal counts as stalled.

**What is left.** XFS needed [a further fix](full-xfs-disk-blocks-a-restart.md). And by reading: if the restarted node led a lane, and only the full node's memory has its last entry, that lane waits for room.
