# Lines inside a broken cell of a pipe are saved as payments

**Open** for a quote that is not doubled in the row's first line. 0.2.0 has it too.

**How it showed.** A quoted cell of several lines had a quote that was not doubled, or over a million characters. Those of its later lines that fit the header were saved. `send` exited with 3.

**Found by.** An independent tester of the operator's tools, on real processes.

**Cause.** After a fault of syntax, `CsvSource` started a new parser at the next line, which was still inside the cell.

**Fix.** A pipe goes on only after a broken row of one line that leaves no quote open. Any other fault of syntax ends the reading, as it does in a file.
The first rule went by the kind of fault, and [an attack broke it both ways](pipe-stops-without-saying-so.md).

**Why the rest can't be fixed.** `a,"12" large` with a good row below it has the same bytes as the first two lines of such a cell. 0.2.0 promises to save that row as it comes, before any later line can tell the two apart.
To stop there too would end a live feed at its first carelessly quoted name. Nor would it be enough: a writer that does not double quotes can turn a cell's text into rows that are valid CSV.

**Tests.** `noLineOfAPipedCellThatIsTooLongBecomesAnEvent` and `aBrokenRowOfSeveralLinesEndsAPipe`, in `EventReaderTest`. `CommandsTest.norShouldTheRestOfACellWithAStrayQuoteBeSaved` is expected to fail.

**Cost.** Good rows after such a fault are no longer saved, and must be sent again.
