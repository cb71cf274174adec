# In one run of the check, the audit of a store failed after it had lost objects

**Open.** It was not traced, and has no test yet.

**How it shows.** The store lost objects whose files the nodes still had, and each disk was then emptied in turn. All finals stayed right, but `audit --cold` exited with 1.
The kept store still lacked objects of all three lanes, so those had not been uploaded again. Whether any node still had their entries was not checked. If none had, logs of saved events were lost while every node said `whole`.

**Found by.** Clause 150 of `check/run --seed 3`, at 262ca6d9, on busy cores. It had held at 616c06b7.
