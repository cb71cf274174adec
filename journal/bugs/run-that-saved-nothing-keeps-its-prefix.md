# A run whose rows were all refused kept its prefix

**Found by.** An independent tester of [the fix that brought it](rest-of-a-pipe-reuses-ids.md). It is in no release.

**How it showed.** A pipe with too old a `--sent`, or a file with times in closed windows, saved nothing. The mended command was then refused for two horizons, because its rows "would pass for repeats". There was nothing to repeat.

**Cause.** The note of a run's end did not say whether it had saved a row.

**Fix.** It does now, and others pass over a run that has surely saved nothing. A row whose outcome is unknown still keeps the prefix.

**Test.** `PrefixClaimTest.aRunThatHasSurelySavedNothingLeavesItsPrefixFree`.

## A second reading

The case held in a rerun. By reading, a row whose fate is unknown, or that an earlier run of the file had saved, still keeps the prefix.
