# `init` made an absolute data folder relative

**How it showed.** `init --dir /srv --data /srv/data` wrote `data = "data/NAME"`. A node that got the file in another folder kept its data beside the file, and not on the disk that was meant.

**Found by.** A tester who attacked the fix of members-rewrites-data-paths, on real processes.

**Cause.** Any path inside the file's folder was written as a relative one, so that the folder of `up` can be moved.

**Fix.** Of data folders, that is now done only for simulated clusters (`PathSpellings.data`).

**Test.** `ClusterFileTest.aNewFileKeepsAnAbsoluteDataFolderThatLiesBesideIt`.

**Cost.** None.
