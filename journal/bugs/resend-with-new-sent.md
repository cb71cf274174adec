# An event that is sent again with a new `sent`, over two horizons later, counts twice

**Fixed for files.** The rest is [a limit](../../docs/reference/guarantees.md#what-input-cant-show).

**Found by.** Reading, and then a test on simulated nodes.

**How it showed.** With a horizon of 2 s, a payment of 1,200 was sent again after 6 s, with the present as its `sent`. It counted in two windows. After 3 s it counted once.

**Cause.** An id stands for one event only for two horizons.

**Fix.** The usual way to meet this was to run `send FILE` twice. The cluster now [remembers the file](../sending-a-file-once.md), as `RepeatedFileTest` shows.

**Why the rest can't be fixed.** The contract lets a producer use an id again after that time, for a new event, which must count. Such an event and such a resend have the same bytes.
Remembering ids for ever would drop the first, and change stored finals when they are computed again. Our clients keep `sent` on their own resends, and `send` prints the `--sent` for a second run.

**Test.** `LateResendTest.itCountsOnceLaterToo`, which is expected to fail.
