# `send` saved a CSV row that was cut off

**How it showed.** The input ended after the `12` of `1200`, with four cells under a header of five. 12 cents were saved, and `send` exited with 0.

**Cause.** Only rows with too many cells were refused.

**Fix.** A row with too few is `malformed` too, and so is one whose quote is never closed. A cut inside an unquoted last cell
still looks like a file without a final newline, which CSV allows.

**Test.** `EventLinesTest.aRowThatWasCutOffIsMalformed`.

**Cost.** A row may no longer leave out its empty last cells.
