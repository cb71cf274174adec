# Lines inside a broken cell of a pipe are saved as payments

**How it showed.** A quoted cell of several lines had a quote that was not doubled, or over a million characters. Those of its later lines that fit the header were saved. `send` exited with 3.

**Found by.** An independent tester of the operator's tools, on real processes.

**Cause.** After a fault of syntax, `CsvSource` started a new parser at the next line, which was still inside the cell.

**What failed.** Two rules for where a pipe is sound again. The first went by the kind of fault, and [an attack broke it both ways](pipe-stops-without-saying-so.md).
The second followed the quotes past the fault. But `a,"12" large` with a good row below it has the same bytes as the first two lines of a broken cell.

**Fix.** A pipe ends at its first row that is not valid CSV, or does not have the header's number of cells. The recovery and `QuoteWatch` are deleted.
A cell's text that is valid CSV remains [a limit](../../docs/reference/guarantees.md#what-input-cant-show).

**Tests.** `EventReaderTest.aPipeEndsAtItsFirstRowThatIsNotValidCsv`, and `CommandsTest.norShouldTheRestOfACellWithAStrayQuoteBeSaved`.

**Cost.** Good rows after such a fault are no longer saved, and must be sent again.
