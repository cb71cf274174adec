# Over far links an audit waited for one answer after another

It cost only time. `export` shares the reading of lanes.

**Found by.** An independent tester of limits, at a7b1cbc49.

**How it showed.** With the regions' round trips, `audit --url` of 24 nodes took 43.6 s on two threads, against 5.8 s without them. On average 2.6 requests were under way.

**Cause.** Each thread read one lane, and blocked. It asked that lane's holders in turn, began with answers of 16 KB, and asked ahead only once they had grown to their full size. The owners' archives were read in the same way.

**Fix.** A reader says where it will go on (`RemoteSeries.expect`) to all copies, before it waits for any. Such a reader starts with 256 KB, and is always one answer ahead.
Up to 128 lanes are read at once, by the heap and not by the cores. The first 16 partitions of a round have their archives asked for before any is compared.

The same audit then took 5.3 s, against 4.3 s without the round trips, with 21.7 requests under way. That is one run, and the changes were not timed apart.

**Cost.** Up to two answers for each copy are fetched and never read.

**What is left.** One answer says where the next begins, so a copy gives at most 1 MB for each round trip. That [still holds back long reads](long-far-reads-are-slow.md).

**Test.** `FarAuditTest` counts the round trips that are waited for in a row. A lane with three holders took 9, and one with a single holder 3. They must now be equal.
