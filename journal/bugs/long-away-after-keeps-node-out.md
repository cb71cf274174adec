# With a long `away_after`, a restarted node never took events again

**How it showed.** With `away_after=36500d`, a node that was killed and started again was not whole after 180 s (`check/extremes.py high`). By the code, `1h` would have cost it 12 minutes.

**Found by.** `check/extremes.py`, which tries [each setting at both ends](../settings-at-both-ends.md).

**Cause.** The steps of a slow start were fifths of `away_after`. The wait before a node that returns is used again, and the one before a node that has started stands in for others, also grew with it.

**Fix.** These waits follow `Settings.returnMicros`, which is `away_after` up to its default of 5 s. So does the offer of the members' changes to a silent peer.

**Test.** `SlowStartTest.aLongAwayAfterDelaysNoReturn`.

**Cost.** Nothing at 5 s or less. Above that, `away_after` no longer slows the return of a node that comes and goes.
