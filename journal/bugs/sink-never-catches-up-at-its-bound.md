# After one outage, a Kafka sink that kept 100,000 late records never caught up

**How it showed.** With a horizon of 60 s, a hold of 50 s and 2,500 records a second without stamps, the connector was paused for 105 s. It then stayed about 110 s behind, and every record was a dead letter.

**Found by.** A tester who attacked the fix of [sink-keeps-late-records-without-limit](sink-keeps-late-records-without-limit.md), on real processes. That fix caused it.

**Cause.** Such a late record is kept until the frontier is a horizon past its `sent`. So to reach records that are in time, a task must keep all that arrive while the frontier lags. Here those were 125,000, and it stopped at 100,000 with most of its heap free.

**Fix.** Beyond 100,000, a task stops only when their estimated size fills its share of the heap. A worker's sink tasks share half of it equally. The log then says that the heap is too small, which was [a bug of its own](sink-heap-too-small-to-catch-up.md).

**Test.** `LateRecordsTest.aTaskCatchesUpIfItsHeapHasRoomForWhatArrivesWhileTheFrontierLags` and `largeRecordsFillTheRoomSooner`.

**Cost.** Late records may take half of a worker's heap. Their size is estimated from their text, so bytes that a transform has dropped are not counted. While a task keeps over 100,000, each poll adds up their sizes.
