# A disk that another program has filled keeps a restarted node out

**Open.** Found by reasoning, while [a like bug](one-full-disk-and-a-restart-stop-finals.md) was fixed, and shown in simulation.

Another program takes the last byte of one holder's disk, and a second of the lane's three holders restarts, with no spare node. The first can't save the second's incarnation, so finals wait until space is freed. Nothing is lost.

Two fixes were considered, and neither was built. A reserved file that is deleted in need helps only if the other program has stopped writing, and must be as large as all that waits in memory.
Admitting a process on a word that is not saved would change step 4 of the lane protocol, and its model.

**Test.** `DiskTroubleTest.aNodeRestartsThoughAnotherProgramHasTakenTheLastBytesOfOneDisk`, which is expected to fail.
