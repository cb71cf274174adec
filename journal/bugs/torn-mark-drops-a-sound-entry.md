# A mark that was torn between its lines made a start drop a sound entry

**How it showed.** A final had 15 of 16 events. One holder of the lane was emptied, and the other that had the entry came back from a power cut with damage far earlier in its journal. The entry itself was sound.

**Found by.** A seed with disasters and `mark_dir`, once another change had shifted its timing.

**Cause.** `lanes/synced` has two lines, each with its own checksum. With `mark_dir` it is not synced before a receipt, and the power cut left the newest first line above an older second.
So the mark seemed to say that the lane ended at entry 285, at a place beyond entry 286, and the start took 286 for truncated. The comparison with the outer mark used the first line too, and saw nothing.

**Fix.** The second line names its own place, and both rules go by that.

**Test.** `FolderGuardTest.aMarkThatIsTornBetweenItsLinesHidesNoEntryOfADamagedJournal`.
