# A script that runs `found` on empty disks gets final zeros for times that had events

**Found by.** A developer who tried [the suspects about losses](../suspects/losses.md).

**How it shows.** Three real nodes gave a final of 1,200, and were started on empty folders, as if their disks were not mounted. A script read the code from the status, and ran `found`. The new cluster gave that window, 13 s old, as a final 0.

**Cause.** A new cluster takes all time before its founding to be without events. The one-time code is meant to keep `found` out of scripts, but a script can read it.

**What was considered.** The nodes' notes could refuse `found`. But an operator whose disks are really lost makes the same calls to machines with the same notes, and the contract says that those succeed.

**Fix.** An empty window that ended before the start is a 404. Only those over a horizon older were, since events may be stamped that far back. But such events are still given, so the margin protected nothing.

**Test.** `ScriptedFoundTest`.
