# Suspects in the clients and the Kafka connectors

| Suspected | Verdict | Evidence |
|---|---|---|
| Ids that the sink makes from a record's place collide between Kafka clusters, or in a topic that is made again | fixed | [sink-ids-collide-between-topics](../bugs/sink-ids-collide-between-topics.md) |
| Two polls whose records mostly come from fast clocks move the sink's hold past a backlog | fixed | [sink-fast-clocks-pass-backlog](../bugs/sink-fast-clocks-pass-backlog.md) |
| After the worker's clock steps ahead, an idle partition's hold lies in the future | fixed | [sink-hold-follows-workers-clock](../bugs/sink-hold-follows-workers-clock.md) |
| After the worker's clock steps back, the sink's hold is not renewed | already fixed | [sink-rebalance-refuses-held-records](../bugs/sink-rebalance-refuses-held-records.md) |
| A change to the sink's nodes or region loses its holds | fixed | [sink-new-settings-lose-holds](../bugs/sink-new-settings-lose-holds.md) |
| A change to the sink's name loses its holds | dismissed | Connect has no renaming. Another name is another connector, with its own offsets. The two may read one topic side by side, and must not move each other's holds |
| A source that has never stored an offset restarts at the oldest window, and says nothing of what it missed | fixed | [source-stops-after-quiet-time](../bugs/source-stops-after-quiet-time.md) |
| A new source leaves out 5 s or more of finals that it could still read | fixed | [source-never-starts-with-keep](../bugs/source-never-starts-with-keep.md) |
| With `errors.log.enable` and no dead-letter topic, the sink only logs a refusal | already fixed | [sink-dies-without-read-right](../bugs/sink-dies-without-read-right.md) |
| A look-up that answers `Removed` or `Invalid` makes a dead letter of a record that may count | already fixed | [sink-stuck-on-late-backlog](../bugs/sink-stuck-on-late-backlog.md). `Invalid` is asked again. After `Removed` nobody can tell any more, and the dead letter says so. `LateRecordsTest` now shows both |
| A record that is refused as late, but has a fresh stamp, moves the sink's hold on | dismissed | No record's time takes a partition beyond [the moment up to which it has been read](../bugs/sink-takes-unreachable-broker-for-silence.md) |
| Java's `findEvent` with `sent` denies an event whose stamp is far from its `sent` | dismissed | `EventValidator.judgeTimes` saves no copy whose stamp is over a horizon from its `sent`, and the look-up searches a horizon each way. If `keep` has taken some of that, the call fails |
| A client finds a cluster whose addresses have all changed only slowly | fixed | [client-seldom-tries-its-seeds](../bugs/client-seldom-tries-its-seeds.md) |
| `tail --dir` reads the list of nodes only once | fixed | [tail-keeps-to-replaced-nodes](../bugs/tail-keeps-to-replaced-nodes.md) |
| `tail` exits on a 429 when it reconnects | already fixed | [tail-of-quiet-key-ends-with-keep](../bugs/tail-of-quiet-key-ends-with-keep.md) |
| A revoked token makes a subscription silent | already fixed | [removed-token-silences-subscription](../bugs/removed-token-silences-subscription.md) |
| `get --event` exits with 0 for a signal whose copy is not final | already fixed | [event-list-not-marked-provisional](../bugs/event-list-not-marked-provisional.md) |
| A token goes out in clear if an address has no scheme, although an authority was given | already fixed | [token-sent-in-clear](../bugs/token-sent-in-clear.md) |
| `send` saves a CSV row that was cut off | already fixed | [send-saves-cut-off-row](../bugs/send-saves-cut-off-row.md) |
| `send` exits with 1 when the CSV breaks after some rows were saved | already fixed | Such a row is now `malformed`, and `send` exits with 3. See `EventLinesTest.quotesKeepTheirMeaningAndABrokenRowHarmsNoOther`, and [send-holds-back-last-csv-row](../bugs/send-holds-back-last-csv-row.md) |
| After a long outage the sink still does not catch up, as one run on saturated cores showed | dismissed, as a lack of processors | On three cores, shared with nodes that took 100,000 events a second, it caught up in 15 s. With 15 busy loops on those cores too, look-ups timed out, and it was 95 s behind after 70 s. Its offset still rose, to 10,192, and the records that passed the horizon meanwhile were dead letters |
| A topic that is made again without a rebalance gets false dead letters | fixed | [sink-note-outlives-its-topic](../bugs/sink-note-outlives-its-topic.md) |
| `JsonConverter` wraps an amount of over 64 bits | fixed | [sink-counts-wrapped-amount](../bugs/sink-counts-wrapped-amount.md) |
| `keep` overtakes a new source that is slow to write its first window | dismissed, as promised | With `keep=15s` and small finals, it went on after pauses of 1 to 20 s. After 35 s it stopped and named the gap. Large finals are read less far ahead, which was not tried. To go on would hide a gap among its finals |
| `--ca` reads only the first certificate of a bundle | fixed | [ca-reads-one-certificate](../bugs/ca-reads-one-certificate.md) |
| `tail ""` follows all keys | fixed | [tail-of-empty-key-follows-all](../bugs/tail-of-empty-key-follows-all.md) |
| The 2 s in which an owner confirms a 404 are too few on slow links | fixed for a slow `pace`, and else dismissed | [look-up-ignores-pace](../bugs/look-up-ignores-pace.md) |
| Faults make the connectors miscount transactions | held | A tester's one run, with three transactional producers, two workers, and 14 faults and changes: 4,033 committed records counted, and 1,789 aborted ones did not. 2,886 finals and 1,287 alerts came once and in order |
| Rebalances and crashes during a backlog change counts | held | A tester's one run, with 600,000 records in 40 partitions, and a worker and a node killed: exact counts, and all 1,800 letters |
| The sink loses records with TLS and tokens while members change | held | A tester's one run, with two nodes killed, one added, one removed, and the broker down for 75 s: 1,909 of 1,909 |
