# After a change to `tidemark.ignore`, the Kafka sink's backlog grew late

**How it showed.** The list was changed, by a field that is no time, while 160,000 fresh records waited. In two runs 56,676 and 67,127 of them became `past-horizon` dead letters. With the list unchanged, all counted.

**Found by.** A tester who attacked the sink's last fixes, on real processes.

**Cause.** The fix of [sink-counts-twice-by-another-time](sink-counts-twice-by-another-time.md) looked up each record of that backlog that had an earlier time, as a Kafka timestamp nearly always is. Each poll waited about 0.2 s.
That was no mistake: a copy without a stamp is saved within a horizon of its `sent`, so two whose `sent` differs by 1 µs can lie over two horizons apart.

**Fix.** Copies with the same `sent` need no look-up, so the sink gives them the same one.
- A `sent` within 1 s of the Kafka timestamp (at most a thirtieth of the horizon) stands for it. Every list then makes the same event of such a record.
- A record of the backlog whose other time is up to a horizon earlier is sent by that time (`EarlierCopies`). The node stamps it all the same. If it is refused, it is looked up and sent by its own, as before.
- A time from before the cluster's first start, such as 0, is not looked up.

**Measured** on a real broker and worker with three nodes, all on three cores: 120,000 fresh records, a second from resuming the connector to its last commit. Each is one run, and good to about 20%.

| list | `sent` | before | after |
|---|---|---|---|
| unchanged | as the timestamp | 16,000 to 37,000 | 29,000 |
| changed | as the timestamp | 3,200, and 25,943 dead letters | 22,500 |
| changed | 5 s slow, ignored | 4,100 | 16,700 |

**Tried.** A look-up of only the times at which a copy would count twice needs no barrier, but searches the archive. It gave 11,500 and 4,700.

**Tests.** `EventRecordsTest.timesOfTheSameMomentMakeTheSameEventUnderEveryList`, and `EarlierCopiesTest`, which counts look-ups and not seconds.

**Cost.** A sink that ignores `sent` may find a record late up to 1 s sooner. Stop it cleanly before the upgrade, since such records' times change. A backlog whose other times lie between the cluster's start and a horizon ago still needs its look-ups: 5,700 a second.

**Since then** the list [can no longer name a time](../event-time-behind-kafka.md), and the code and tests for a record with several times are gone.
