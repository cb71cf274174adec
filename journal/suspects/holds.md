# Suspects among holds and the Kafka sink

| Suspected | Verdict | Evidence |
|---|---|---|
| With `RegexRouter`, a task sends records of a partition that it has lost | fixed | [sink-sends-renamed-records-of-a-lost-partition](../bugs/sink-sends-renamed-records-of-a-lost-partition.md) |
| A converter's dead letter has no note | fixed | [sink-converters-letter-has-no-note](../bugs/sink-converters-letter-has-no-note.md) |
| An old note refuses good records of a topic that was made again | fixed | [sink-good-records-dead-lettered](../bugs/sink-good-records-dead-lettered.md) |
| A node that misses the lift of a deleted topic's hold stalls finals | fixed | [hold-left-on-a-paused-node-stops-finals](../bugs/hold-left-on-a-paused-node-stops-finals.md) |
| A stand-in that leads a lane ignores the holds of its other holders | fixed | [rolling-restart-drops-the-holds-of-a-paused-sink](../bugs/rolling-restart-drops-the-holds-of-a-paused-sink.md) |
| On a worker without the private fields, a failed letter is passed, amounts go unchecked, or a letter also counts | already fixed | By reading: `SinkWorker.of` and `PendingLetters.watch` fail the task as it starts |
| The source of finals stays RUNNING after an end that it does not know | dismissed | By reading. `HedgedRead` asks again after `Missing` and `Unavailable`. `Lost` ends only a reader that takes no incomplete windows, and `BeforeStart` answers only for an empty window, which is not read in pages |
| A hold's move is refused while its node does not lead, yet it moves | dismissed | By reading. The producer has asked to let go of that time, and the lane's leader heeds the hold. One that stuck would stall finals |
| A hold that is renewed at one time is refused once that is a horizon old, and still keeps finals back | dismissed | By reading. It lapses a horizon after it was last set, and keeps finals no further back than that, as the manual says |
| A hold on one node ends with that node, and is saved only after it is confirmed | as documented | [The guarantees](../../docs/reference/failures.md#holds) say both. The sink's are on every node, so only a power cut of all, within about 200 ms of its very first hold, takes them. Not run |
| A slow clock with a partition to itself delays finals | shows, and no fix is possible | [sink-slow-clock-stalls-finals](../bugs/sink-slow-clock-stalls-finals.md) |
| A changed transform or converter makes a redelivered record count twice, or a letter too | fixed | [sink-changed-transform](../bugs/sink-changed-transform.md) |
| Amounts are checked only in JSON, and under their own name | fixed | [sink-amount-check-has-gaps](../bugs/sink-amount-check-has-gaps.md) |
| A dead letter counts after an offset reset | fixed | [sink-reset-forgets-its-letters](../bugs/sink-reset-forgets-its-letters.md) |
| A running node that a task can't reach keeps its holds | fixed | [unreachable-node-keeps-the-sinks-holds](../bugs/unreachable-node-keeps-the-sinks-holds.md) |
| An offset passes a letter that Kafka did not take | held | A tester's one run: a refused record that was too large for a letter failed the task, and the offset stayed. Another version of Kafka was not tried |
| After many refusals, a topic that is made again loses good records | held | A tester's one run: after 8,000 refusals, all 8,000 good records counted. No stale note was forced. A deposed leader and a stuck watermark were not tried |
| The dead-letter topic's retention soon deletes the letter of a record that is stamped long ago | fixed | [retention-deletes-an-old-records-letter](../bugs/retention-deletes-an-old-records-letter.md) |
| With `default.api.timeout.ms=10000`, a broker that is down in a rebalance fails the task | fixed | [broker-down-in-a-rebalance-fails-the-sink](../bugs/broker-down-in-a-rebalance-fails-the-sink.md) |
| A deleted topic comes back within seconds | shows, and does no harm | Without any producer, it was back within 10 s, since Kafka's defaults let a consumer create its topics. It had one partition for three. The others' holds were lifted, and 96 of 96 later records counted |
| A source skips alerts if its view is dropped and made again | fixed | [source-skips-a-dropped-view](../bugs/source-skips-a-dropped-view.md) |
| An exactly-once source without a progress topic skips alerts | fixed | [exactly-once-source-has-no-first-offset](../bugs/exactly-once-source-has-no-first-offset.md) |
| A source of 0.2.0 that is upgraded after the cluster repeats alerts | held | One run each with a `window` of 1 s and of 5 s, on an exactly-once worker. A view was kept, one replaced and one made between the two upgrades. Each alert came once. With 5 s, the old tasks failed and asked for the upgrade |
| A sink that is resumed still shows as `PAUSED` | shows, in Kafka | Seen once, after a pause during a rebalance. All records counted. By Kafka's source, a worker reports no resume while it is retrying a poll |
