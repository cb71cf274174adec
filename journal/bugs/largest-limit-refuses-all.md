# The largest limit on connections refused every connection

**How it showed.** By reading, and then in a test: with `-Dtidemark.limit.connections=9223372036854775807`, no client and no peer got in. A value such as `64m` was ignored without a word.
And with 4,096 partitions rounded up, a provisional stream needed more queries than one token could ever hold on a heap of 2 GB.

**Found by.** Reading, while [each setting was tried at both ends](../settings-at-both-ends.md).

**Cause.** The sum of the three limits on sockets overflowed. `Long.getLong` gives nothing for what it can't read. The least limit on queries did not depend on the partitions.

**Fix.** A limit is cut at 2^60. One that is not a whole number above 0 stops the start with a message. There are at least four queries for each partition.

**Test.** `ClientLimitsTest`: `theLargestLimitsAdmitEverybody`, `aLimitThatIsNoAmountIsNotIgnored` and `aTokenMayOpenAProvisionalStreamOfTheMostPartitions`.

**Cost.** A node with a limit of 0, or with one that is no decimal number, no longer starts.
