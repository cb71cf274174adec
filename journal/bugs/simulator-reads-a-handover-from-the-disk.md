# The simulation blamed a node for a bad file that it had just left to the cold store

**Found by.** The simulation: seed 242 of `simulate --cold` at 7d5efe34.

**How it showed.** `WHOLE_HAS_ITS_HISTORY`: a node was `whole`, though a file of a lane still had a bad sector.

**Cause.** The check was wrong. The scrub had found the sector at 17.9 s. At 21.86 s the node read that file's entries back from the store and left them to it, so it needed the file no more.
`HistoryHarm` allows for that, but asked the node's disk, which is told with the next tidying. It looked 45 ms after the handover.

**Fix.** The check asks the running node what it has left to the store. A node that is `whole` and still counts on the file fails at once, as before.
The disk counts as harmed until it has the handover too, since a restart would count on the file again.

**Tests.** `HistoryHarmTest` stalls the tidying after such a handover, and broke the same promise without the fix. The seed passes.
