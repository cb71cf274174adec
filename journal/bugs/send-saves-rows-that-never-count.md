# `send` called rows saved that could never count, and saved part of a file in the wrong unit

**How it showed.** A file of invoice lines, with the invoice's number as `id`, gave "Saved 3,108 of 3,108" and exit 0, and 143 rows counted. From a file in pounds, 45 was saved as 45 pence, and only 12.5 was refused.

**Found by.** Sending real exports of payments.

**Cause.** Each row was judged alone, and sent at once.

**Fix.** `send` [checks a whole file](../reading-files.md) before it sends any of it. From a pipe it refuses a row that conflicts with a recent one.

**Test.** `CommandsTest.sendSavesNothingOfAFileWithABadRow` and `sendNamesThePipesBadLinesAndSavesTheRest`.

**Cost.** Scratch space of about twice the file's size. One bad row now stops a whole file.
