# Two polls of records from fast clocks moved the Kafka sink's hold past a backlog

**How it showed.** By reading, and then in a test: if most records of two polls in a row had fresh times, the hold went to the present while older records were still unread.

**Found by.** Not recorded. It was left after the fix of [sink-future-stamp-moves-hold](sink-future-stamp-moves-hold.md).

**Cause.** [The earlier fix](sink-future-stamp-moves-hold.md) outvoted a few fast clocks, but still judged progress by the records' times alone.

**Fix.** No partition gets beyond [the moment up to which it is known to have been read](sink-takes-unreachable-broker-for-silence.md), whatever its records say.

**Test.** `StreamProgressTest.noNumberOfPollsWithFastClocksMovesTheHoldPastABacklog`.

**Cost.** After a restart, the hold stays where it is until the backlog of that moment has been read.
