# With two columns to read, a pipe saved a second file's fees as amounts

**How it showed.** `Shop;Total;Cashier` was followed in one pipe by `Shop;Fee;Cashier`, with the manual's own options. That header was one malformed row, and the fee below it was saved as a payment. 0.2.0 has it too.

**Found by.** An independent tester of the core and clients, on real processes.

**Cause.** A later line is a header if [most of its cells have a column's name](piped-files-with-other-columns.md). Ignored columns counted only where a single one was read, and one of two is not most.

**Fix.** A pipe also ends at a row that is no event, and has at least half of the columns' names, in any cells (`CsvSource.stopIfHeader`). Of a file with such a row, nothing was saved anyway.

A first fix counted each ignored cell that had its own column's name, in every row. Another tester broke that both ways: [it missed headers](piped-header-with-moved-or-renamed-columns.md), and [took a payment for one](data-row-taken-for-header.md).

**Test.** `EventReaderTest.aRowThatIsNoEventAndHasHalfOfTheNamesEndsAPipe`.

**Cost.** A pipe makes one more string of each cell. That was not timed.
A tester also ended a pipe with `bakery;N/A;online;refund` under `Shop;Total;Online;Refund`, where 0.2.0 went on. That row has the very form of the header `Store;Fee;Online;Refund`. We kept the stop, since it says why, and saves nothing wrong.

**What no rule can tell.** A header with mostly new names, such as `Store;Fee` after `Shop;Total`, is also a row with a bad amount. `send` reports it as malformed, and a pipe goes on, as it must after such a row.
