# A valid payment was taken for a header

**How it showed.** Under `Shop;Total;Online`, with `--ignore Online`, the row `online;12,50;online` ended the reading. Nothing of the file was saved.

**Found by.** An independent tester, on real processes, who attacked [a fix](piped-second-header-with-two-read-columns.md) in 188ebe1c.

**Cause.** That fix counted ignored cells in every row, and a flag often has its column's name.

**Fix.** They count only in a row that is no event, and each name counts once.

**It came back** when any name in a cell that is read began to end the reading: with the columns `id` and `country`, the first payment from Indonesia, `ID`, did. Our own generated events showed it. Added fields now count like ignored cells.
Taking a row with a number for an event was rejected, since a header may be `Shop;2024`.

**That went too far.** With `--value kind=signal`, the header `ref,shop,country` below `id,key,country` was saved as an event, since none of its cells had to be more than text.
So an added field is excused only beside a column of kinds, amounts or times, and never for its own name.

**Test.** `EventReaderTest.aRowWithAColumnsNameEndsAPipeIfThatIsReadOrTheRowIsNoEvent`, `anAddedFieldMayHoldAColumnsName` and `aHeaderThatSharesOnlyAddedFieldsNamesIsNoEvent`.
