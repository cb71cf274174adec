# Under short memory, one hot key stalled a view for minutes

**Found by** an independent tester of views. With `memory_mb=2`, one key got 300,000 distinct cards of 250 bytes. Its view still gave 503 two minutes after the load had ended.

**Cause.** `KeyReader` counted a key that does not fit in slices of its values, and read all of the key again for each. So the cost grew with the square of its size.

**Fix.** It reads such a key once more, and sorts its values on the disk by their hash (`ValueSorter`). The slices are gone. The sorted runs are freed at once, and not at the job's end, since one job may count the key for many steps.
The same case now gave its final 3.6 s after the load, with a load average of 170 on 32 cores. The old code gave none in 120 s. That is one run of each.

**Test.** `ViewStoriesTest.aKeyThatIsManyTimesTheMemoryIsCountedInFewCallsToTheDisk`.

**Cost.** Counting such a key takes up to twice its size on the disk for a moment. An owner whose disk is full can't read it, and another answers.
