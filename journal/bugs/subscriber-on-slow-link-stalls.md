# A subscriber with history to read over a slow link never got it

**How it showed.** 15 MB of finals were read over a link of 1 MB/s. After 100 s, 100 MB had crossed the link, and no window was complete.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** A read took an answer that was queued on the link for a silent owner. It asked the other owners too, and repeated each ask every 2.5 s,
so the queue grew. At the fifth ask it withdrew the oldest, so once the queue was 10 s long, every answer was dropped when it came.

**Fix.**
- The client notes when part of a reply is here and more keeps coming. Meanwhile a subscription does not repeat its asks on that connection, nor give them up.
- Meanwhile only one read at a time asks an idle owner as well, and the next waits eight times as long as that took. So one owner with a slow link is still passed over.
- The 1st, 2nd, 4th, 8th... ask of a silence are never withdrawn, so a late answer is taken, also between nodes.
- A connection's 20 s of silence count from its last byte, and not from its last whole frame.

**Test.** `SlowLinkTest`, where history takes 1.4 times as long as its bytes need, and `NodeConnectionTest.aReplyCountsAsArrivingOnlyWhileItsBytesKeepComing`.

**Cost.** If an owner falls silent in the middle of an answer, the next may be asked up to 1 s later than before. While an answer is arriving,
the owner that stands by may be asked later.
