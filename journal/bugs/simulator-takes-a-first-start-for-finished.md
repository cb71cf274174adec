# The simulation took a first start for finished once it had a journal

**Found by.** The simulation: seed 77012.

**How it showed.** `NO_HALTS`: a node did not start on an emptied disk that had 685 bytes free.

**Cause.** The check was wrong. It lets a first start fail for lack of room, but took the journal's first file for the end of that start. With `mark_dir`, the start renews its seal after that.

**Fix.** A first start lasts until the node has opened the emptied disk once. Every later start must still succeed without room.

**Test.** `FirstStartTest` gives an emptied disk from 0 to 1,480 bytes, and then room. It broke the same promise without the fix.
