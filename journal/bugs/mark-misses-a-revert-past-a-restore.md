# `mark_dir` misses a revert to before a restore

**Open.** Found by the simulator, in seed 100 of `--disasters` at the commit "Cut a lane that has gone back by its witnesses' trails".

**How it shows.** Two of three nodes are emptied and the third is moved, so the accepted loss takes a new identity. Then all three disks are reverted to snapshots from before that. Two nodes notice nothing, and give finals that lack the events of the new identity.

**Cause,** by the seed's log and by reading. Marks are named by identity, so that a rehearsal can't outdate the live cluster's. An emptied folder therefore leaves its predecessor's mark in place, and the snapshot finds it and passes for current. The nodes go on as the parent, and their receipts name that identity. These are the same steps as a rehearsal on the cluster's own machines, after which the parent must run on. 0.3.0 noticed the revert, and let rehearsals harm the marks.

**A wrong guess.** That the snapshot found no mark, and missed those of other identities. Looking for those changed nothing in the run.

**What could fix it.** `identities --end` is the operator's word that a parent is over, so the heir's nodes could then delete its marks. The simulator's check also knows only one cluster.

**Test.** None.
