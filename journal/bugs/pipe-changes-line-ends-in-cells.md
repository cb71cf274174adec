# A pipe changed the line ends within a quoted cell

**How it showed.** A field with CR LF and CR was saved with line feeds from a pipe, and unchanged from a file. 0.2.0 has it too.

**Found by.** An independent tester of the core and clients, on real processes.

**Cause.** `LineReader` turned each line end into a line feed, so that it need not wait for what follows a CR.

**Fix.** It does so only outside quotes.

**Test.** `EventReaderTest.aPipeKeepsTheLineEndsWithinACell`.
