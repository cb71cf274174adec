# A stream of alerts that resumed after `CREATE OR REPLACE` skipped up to a day

**Found by.** Reading.

**Cause.** A quiet stream's place was the end of its next window. If the view was then replaced by one with shorter steps, the reader went on from there.

**Fix.** The place that a reader keeps lies just after the previous end (`AlertPosition.earliest`).

**Test.** Clause 141 of `check/`.
