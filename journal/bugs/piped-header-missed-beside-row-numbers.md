# A column of row numbers hid a pipe's later header

**How it showed.** After `;Shop;Total`, the header `;Shop;Fee` was one malformed row, and the fees below it were saved as amounts.

**Found by.** An independent tester, on real processes, who attacked [the rule for a pipe's later headers](piped-second-header-with-two-read-columns.md).

**Cause.** It asked for half of all columns, and one has no name.

**Fix.** It asks for half of the names.

**Test.** `EventReaderTest.aColumnOfRowNumbersHasNoNameToCount`.
