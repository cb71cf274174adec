# A change of members moved every node's data folder in the cluster file

**How it showed.** The file had `data = "../data/NAME"`. After `members add` or `members remove` with `--dir`, every entry had an absolute path of the operator's machine.
Each node that was restarted with that file began on an empty folder, so a rolling restart gave up every disk in turn. No event was seen to be lost, but history that was not copied in time would have been.

**Found by.** A tester, on real processes.

**Cause.** Reading resolved each path against the file's folder. Writing made it relative if it lay inside that folder, and absolute if not, whatever it had been. The same went for `certificates`.

**Fix.** A path is spelt as the file that is replaced spelt it, and a new node's folder like the first founder's (`PathSpellings`).

**Test.** `ClusterFileTest.aChangeOfMembersKeepsRelativePathsRelativeAndAbsoluteOnesAbsolute`.

**Cost.** None.
