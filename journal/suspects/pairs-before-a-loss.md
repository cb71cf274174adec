# Finals from just before a loss differed from a checker's

**Not settled.** At 014ff4fd, in one of 18 scenarios of an independent tester's record, two disks were lost and the loss was accepted.
For one window within the lost time, and before the disks were lost, the checker counted 7 answers with more pairs than it expected, 9 provisional results that were too low, and 2 alerts with other values. Two owners gave the same pairs.

The checker learns from an export whether a copy without a receipt was saved, and no export has the copies of a lost time. So it may lack events that the owners had. That is a guess.
