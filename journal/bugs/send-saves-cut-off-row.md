# `send` saved a CSV row that was cut off

**How it showed.** The input ended after the `12` of `1200`, with four cells under a header of five. 12 cents were saved, and `send` exited with 0.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** Only rows with too many cells were refused.

**Fix.** A row with too few is `malformed` too, and so is one whose quote is never closed. A cut inside the last cell
looks like a file without a final newline, so a last row without one is `malformed` as well.

**Test.** `EventReaderTest.eachFaultyRowIsNamedByItsLine` and `aLastRowOfAPipeWithoutALineEndMayHaveBeenCutInItsLastCell`. The rule for the last row [now holds only for pipes](../reading-files.md).

**Cost.** A row may no longer leave out its empty last cells, and the last row needs a newline, which RFC 4180 does not ask for.
