# Lines inside a broken cell of a pipe are saved as payments

**Open.** No fix was tried. 0.2.0 has it too.

**How it shows.** A quoted cell of several lines has a quote that is not doubled, or over a million characters. Those of its later lines that fit the header are saved. `send` exits with 3.

**Found by.** An independent tester of the operator's tools, on real processes.

**Cause.** After a fault of syntax, `CsvSource` starts a new parser at the next line, which is still inside the cell.

**Not tried yet.** Stopping a pipe at such a fault, as a file does. That would also end [the rows that an open quote swallows](piped-open-quote-swallows-rows.md).

**Test.** `CommandsTest.norShouldTheRestOfACellWithAStrayQuoteBeSaved` is expected to fail.
