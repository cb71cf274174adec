# With a long `within` or `max_uncertainty`, the audit filled memory and disk

**How it showed.** With `max_uncertainty=1d`, the audit of 9,000 events had taken 16 GB of memory and 5.7 GB of scratch files when it was stopped after four minutes. With `within=1d` it did not end either.

**Found by.** `check/extremes.py`, which tries [each setting at both ends](../settings-at-both-ends.md).

**Cause.** It sorted one row for each signal and each window that might have an authorization within its reach: 86,400 rows for a signal, though no stamp was over a second wide.

**Fix.** Pairs are counted in a sort of their own, by stretches of time that are longer than the reach. So a signal is filed a few times, whatever the settings.

**Test.** `AuditReplayTest.aSignalThatCanPairIntoThousandsOfWindowsIsNotFiledForEach`.

**Cost.** The audit sorts each counted event once more. That was not timed.
