# One open quote in a pipe made `send` drop the good rows after it

**Found by.** An independent tester, on real processes. 0.2.0 has it too.

**How it showed.** Of 1,000 piped rows, the tenth had an open quote, and the next quote was in row 900. `send` said "Saved 109 of 110 events". The 890 rows between were neither saved nor named.

**Cause.** A quoted cell may have several lines, so the parser drew them all in. After its fault, reading went on from where the parser had stopped.

**Fix.** `RowLines` keeps the lines of the row under way. After a fault of syntax only the first is refused, and the others are read again.

**Tests.** `EventReaderTest.anOpenQuoteInAPipeCostsOnlyItsOwnRow` and `soDoesOneThatOutgrowsTheLongestCell`.

**Cost.** If a broken row really had a cell of several lines, those are read as rows too. Two stray quotes that happen to make valid CSV still make one row.
