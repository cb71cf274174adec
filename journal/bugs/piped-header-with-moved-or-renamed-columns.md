# A pipe missed a header whose columns had both moved and changed

**How it showed.** After `Shop;Total;Cashier`, the header `Shop;Fee;Total` was one malformed row, and the fees below it were saved as amounts.

**Found by.** An independent tester, on real processes, who attacked [a fix](piped-second-header-with-two-read-columns.md) in 188ebe1c.

**Cause.** An ignored cell counted only with its own column's name.

**Fix.** In a row that is no event, every name counts, wherever it stands.

**Test.** `EventReaderTest.aRowThatIsNoEventAndHasHalfOfTheNamesEndsAPipe`.
