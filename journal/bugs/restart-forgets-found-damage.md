# A restart made a node `whole` whose history was known to be damaged

**How it showed.** A read found a damaged or unreadable chunk, and the node rightly said that it was not `whole`. It was restarted before it had replaced the chunk,
which takes 10 s for a bad sector, and on a full disk waits for room. It then vouched for all its history again, until the scrubber came to that chunk.

**Found by.** Not recorded. It was first written down in 5c38baeb.

**Cause.** What reads had found was kept only in memory.

**Fix.** It is saved in the series' file `suspect`. A start takes those positions for unreadable, so it reads them at once, and finds the trouble again or drops the note.

**What is left.** The note is written a moment after the read, and [not on a disk without a single free block](whole-despite-damage.md).

**Test.** `ScrubberTest.aRestartDoesNotForgetWhatAReadHasFound`.

**Cost.** One more small file in a series' folder, while something there is in doubt.
