# The clock's bound grew more slowly than a slew that chronyd had left running

**Found by** an independent tester of assumptions about outside software, by reading.

**How it showed.** It was not shown, since no test may slew the machine's clock. The kernel keeps the last frequency that was set. If chronyd is killed or paused in a slew, the error grows by up to the advised 400 ppm, and the bound grew by 200.

**Cause.** The bound allowed for the crystal alone.

**Fix.** It grows by 600 ppm. A chronyd without the advised `maxslewrate` can still outrun it.

**Cost.** A node's own interval is 0.4 ms wider on average. With chronyd dead, a node refuses events after 7 minutes, where it took 21.

**Test.** `ChronyClockTest.aStepWidensTheIntervalThoughARealChronydHasNotNoticedIt` holds the growth to that rate.

## A second reading

By reading, the test needs no luck. A slow machine only adds to the growth that it demands, and a reading that is held up is left out by taking the narrowest of 20.
