# `send` counted a repeated row twice if the file took over two horizons

**How it showed.** A file of 2.5 million rows began and ended with the same row, and the horizon was 2 s. `send` said that the two would count once. They were final in two windows.

**Found by.** A second reading of the code, and then the real command.

**Cause.** Every row was sent, with the present as its `sent`. Copies that are stamped over two horizons apart both count.

**Fix.** `CheckedFile` puts each repeat right after its first copy, and the two share one receipt. With `--json`, such a file's receipts are sorted back on disk and printed at the end.
Giving the repeat the first copy's `sent` would have had it refused, and keeping receipts in memory would have limited the file's size.

**Test.** `CommandsTest.aRepeatInAFileIsNotSentButHasItsReceiptInItsPlace`.
