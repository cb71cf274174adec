# One open quote in a pipe made `send` drop the good rows after it

**Found by.** An independent tester, on real processes. 0.2.0 has it too.

**How it showed.** Of 1,000 piped rows, the tenth had an open quote, and the next quote was in row 900. `send` said "Saved 109 of 110 events". The 890 rows between were neither saved nor named.

**Cause.** A quoted cell may have several lines, so the parser drew them all in. After its fault, reading went on from where the parser had stopped.

**What was tried.** After a fault of syntax, only the row's first line was refused, and the others were read again.
That was undone. Another tester let a writer die inside a real cell of several lines, and those lines were saved as payments.

**Fix.** [The reading ends at such a row](piped-long-cell-lines-become-payments.md), and `send` says that the rest was not read. So every row before the named line was sent, and none after it.

**Test.** `CommandsTest.linesWithinAnOpenQuoteAreSaidNotToBeRead`.
