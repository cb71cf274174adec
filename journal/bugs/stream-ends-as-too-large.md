# A stream with a slow reader ended with `too-large`

**How it showed.** With 64 MiB for replies, a window of just under 48 MiB became final while `tail`'s reader lagged, and then one with over 16 MiB in a partition.
The stream ended with 413 and `retry: false`, and `tail` exited, on a healthy cluster. Nothing wrong was printed.

**Found by.** A tester who attacked streams of large windows, on real processes.

**Cause.** `ResultQueue` claimed the room to print a window only when the reader took it, and falls back to pages only while it has subscriptions.
The first window fitted while it waited. The second ended the subscriptions, since it must be read in pages. So when the first was taken and no longer fitted, the stream failed.

**Fix.** The room to print what waits is claimed as soon as it waits. So taking never needs more memory, and a lack of room shows while there is still a way back.

**Test.** `ResultQueueTest.aWindowThatWaitsWithoutRoomToPrintItIsReadInPagesThoughALargeOneFollows`.

**Cost.** A stream whose reader lags holds that room sooner: at most a quarter more than its largest waiting block, less what the blocks that are being printed hold.
