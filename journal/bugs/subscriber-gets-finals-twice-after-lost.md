# A Java subscriber that went on after lost windows got some finals twice

**How it showed.** In a test, one partition had lost two windows. The subscription ended with `Lost`, and a new one from the window that it named repeated finals of the other partitions.

**Found by.** Reading the fix of [stream-stuck-at-lost-windows](stream-stuck-at-lost-windows.md).

**Cause.** A partition may be up to 16 windows ahead of the slowest, and so beyond a short loss. The documents said to start again at one window, which forgets that.
HTTP streams, `tail` and the Kafka source give only complete windows, and repeated nothing.

**Fix.** `Position.skipTo` leaves out the lost windows, and keeps the places of the partitions that are further on. The documents name it. `position()` itself still skips nothing, so that no restart passes a loss unnoticed.

**Test.** `HedgedReadsTest.aSubscriberThatGoesOnAfterLostWindowsGetsNoFinalOfAnotherPartitionTwice`.

**Cost.** One more public method. A program that goes on with `Position.at` may still get repeats.
