# Two files with different `--id-prefix` could share ids

**How it showed.** Row 11 under `part1` and row 1 under `part11` are both `part111`. With the same key, only one would count.

**Found by.** A second reading of the code, and then the real command.

**Cause.** Nothing separates the text from the number.

**Fix.** A prefix that ends in a digit is refused.

**Test.** `EventReaderTest.twoPrefixesNeverGiveTheSameId`.
