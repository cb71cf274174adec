# `send` took a second file's fees for amounts

**How it showed.** Two files went through one pipe, and the second had `fee` where the first had `amount`. Its header was refused as one malformed row, and the rows below it were saved, with their fees as amounts.

**Found by** reading the fix of [joined-files-swap-columns](joined-files-swap-columns.md), and shown on a real node.

**Cause.** A later line counted as a header only if every cell that is read had one of the first header's names.

**Fix.** Most of them are enough. Unless it repeats the first header, the reading ends there.

**Test.** `EventReaderTest.rowsBelowAHeaderWithAnotherColumnAreNotRead`.
