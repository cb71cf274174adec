# A connection that delivered nothing was never replaced

**How it showed.** A proxy stopped serving one connection between two of three nodes, or flipped a bit of a frame's length. A detour hid that. When the third node stopped, so did all finals.

**Found by.** An independent tester, on real processes.

**Cause.** A connection was closed only when it was idle, and a node's own writes counted as use. TCP saw nothing, since the bytes were acknowledged.

**Fix.** A reader that has nothing to say sends a sign of life within 2 s. A writer that has heard no whole frame, and under 64 KB, for 5 s closes the connection (`ConnectionWatch`). That lies beneath the detours, so none can hide it. A checksum on the header would have mended only the flip, and changed the format.

**Test.** `DeadConnectionTest`.

**Cost.** A paused peer's connection is closed after 5 s too, with whatever waited in it.
