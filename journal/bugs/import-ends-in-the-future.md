# With a long `window`, an import of fresh records put the frontier into the future

**How it showed.** With `window=1h`, a record of 13:20 was imported at 13:21. The restored cluster was final up to 15:00, refused all events and blamed its clocks. `restore --cold` did not return.

**Found by.** An independent tester of the operator's tools, on real processes.

**Cause.** An import ends a window after that of its last record, so that this one's pairs are final. It did not look at the clock.

**Fix.** `import` says when that end is, and stores nothing until then. A refusal would have failed scripts that import just after the old cluster stops. Ending at the present would have made the last windows incomplete.

**Test.** `ImportTest.noWindowIsStoredAsFinalBeforeItHasEnded`.

**Cost.** A wait of up to about two windows after the last record. The restored cluster took no events in that time before, either.
