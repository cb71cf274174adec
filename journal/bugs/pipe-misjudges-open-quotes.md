# A pipe missed an open quote after a tab, and took a closing one for open

**How it showed.** With tabs as separators, [a note's lines](piped-sound-cell-lines-become-payments.md) still became payments. And a broken row that ended with `"Dear Sir,"` ended the pipe. That rule was not released.

**Found by.** An independent tester, on real processes, who attacked the second rule for stopping a pipe.

**Cause.** The rule guessed from the character before the line's last quote, and skipped tabs as spaces.

**Fix.** `QuoteWatch` follows every quote from the header on.
A further attack broke that with `"TV 55""` before the note, whose opening quote then seemed to close that cell. So a quote between a quoted separator and text opens one. Counting the separator before the cell too had ended a pipe at `""Big""`.

**Tests.** In `EventReaderTest`: `soDoesOneWhoseLineEndsInsideAQuote`, with all four separators, and `aQuoteThatClosesACellIsNotTakenForAnOpenOne`.
