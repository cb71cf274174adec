# Lines of a rightly quoted cell in a pipe were saved as payments

**How it showed.** A note of three lines came after a space, or after a fault in another cell. Its second line fitted the header, and was saved as 1,000 cents. 0.2.0 has it too.

**Found by.** An independent tester, on real processes, who attacked [the fix for broken cells](piped-long-cell-lines-become-payments.md).

**Cause.** The rest of a broken line was skipped with the quote that it opened. The parser takes a quote after a space for text.

**Fix.** The reading ends if such a line leaves a quote open.

**Test.** `EventReaderTest.soDoesOneWhoseLineEndsInsideAQuote`.
