# With two columns to read, a pipe saved a second file's fees as amounts

**How it showed.** `Shop;Total;Cashier` was followed in one pipe by `Shop;Fee;Cashier`, with the manual's own options. That header was one malformed row, and the fee below it was saved as a payment. 0.2.0 has it too.

**Found by.** An independent tester of the core and clients, on real processes.

**Cause.** A later line is a header if [most of its cells have a column's name](piped-files-with-other-columns.md). Ignored columns counted only where a single one was read, and one of two is not most.

**Fix.** An ignored cell always counts if it has its own column's name.

**Test.** `EventReaderTest.ignoredColumnsHelpToTellALaterHeader`.

**Cost.** Each ignored cell becomes a string. That was not timed.

**What no rule can tell.** A header of which half or more is new, such as `Shop;Fee` after `Shop;Total`, is also a row with a bad amount. `send` reports it as malformed, and a pipe goes on, as it must after such a row.
