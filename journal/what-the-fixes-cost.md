# What the fixes since b356b388 cost

Each [bug's file](bugs.md#one-file-for-each-later-bug) has its own cost. This page has the sum of them.

## Speed

d432ffa6 was timed alternately against b356b388, three times each, on one 32-core virtual machine whose host had other users. Every answer was right. Nothing was tuned.

```sh
./tidemark bench workloads/steady.json --nodes 6 --rate 2000000 --seconds 25 --seed 9301
./tidemark bench workloads/everyday.json --nodes 48 --per-process 4 --rate 240000 --wan --seconds 25 --seed 9301
```

| Median (range) | 6 nodes, before | after | 48 nodes, before | after |
|---|---|---|---|---|
| Cores | 5.89 (5.61-6.95) | 6.34 (6.03-6.43) | 12.7 (11.7-13.6) | 13.3 (12.8-14.2) |
| Receipts at p99, ms | 33 (33-255) | 34 (33-36) | 97 (93-101) | 100 (94-101) |
| The median window's totals, ms | 48 (47-50) | 49 (48-51) | 200 (195-207) | 202 (199-209) |
| Its pairs, ms | 182 (178-184) | 185 (182-190) | 240 (240-251) | 247 (241-247) |

So the nodes use perhaps 5 to 8% more CPU, which three runs can't tell from noise. Spilling, JSON ingest, faults and 400 nodes were not timed.

Two later fixes cost more, and are not in that table: [a second sync before each receipt](bugs/rot-in-last-write-loses-event.md), and [ids of 12 bytes in place of 8](bugs/long-horizon-halts-partition.md).

The fixes from ae74d5b2 to c0501619, among them [a sync of each stored window](bugs/audit-fails-after-power-cut.md) and [barriers for look-ups](bugs/wrong-clocks-deny-saved-event.md), were timed in the same way,
with `steady.json --nodes 6 --rate 200000 --seconds 20 --seed 9301`. Every answer was right.

| Median (range) | ae74d5b2 | c0501619 |
|---|---|---|
| Cores | 3.29 (3.08-3.31) | 3.15 (3.13-3.26) |
| Receipts at p99, ms | 27.4 (27.1-27.4) | 26.8 (26.8-27.2) |
| The median window's totals, ms | 42 (41-44) | 43 (42-45) |
| Messages a second from each node | 581 (580-581) | 649 (647-650) |

So only the messages differ beyond the noise, by 12%. That disk syncs in under 2 ms; a slower one will show more.

**All of the fixes up to 01e4f584** were then timed against b356b388, with the first two commands and in the same way. Every answer was right.

| Median (range) | 6 nodes, before | after | 48 nodes, before | after |
|---|---|---|---|---|
| Cores | 5.83 (5.11-7.13) | 6.66 (6.32-6.72) | 12.0 (11.6-12.6) | 13.3 (13.1-13.5) |
| Receipts at p99, ms | 33 (31-167) | 40 (36-40) | 94 (92-95) | 101 (100-102) |
| The median window's totals, ms | 48 (46-51) | 49 (48-51) | 200 (198-200) | 207 (204-208) |
| Its pairs, ms | 180 (174-186) | 187 (182-188) | 240 (238-241) | 247 (245-251) |

So on 48 nodes they cost about 10% more CPU, and 7 ms for receipts and finals. On six the medians say 14% more CPU, but the ranges overlap.

## What users must change

- Data folders (format 8) and the peers' messages (format 8) differ from b356b388's, and there is no migration. Java clients and nodes must be upgraded together.
- The peers' messages went from format 7 to 8 [for the founding number](bugs/backup-of-earlier-cluster-is-accepted.md). Nodes of the two refuse each other, so upgrade all at once. Folders of format 8 are kept.
- A node's client address [must have a host that a URL can have](bugs/members-fails-on-host-with-underscore.md), so no `_`.
- [Every event needs `sent` or its own stamp.](bugs/resend-without-sent-counts-twice.md) A CSV row needs all its cells, and a line end.
- A stream may send [an id without data](bugs/tail-of-quiet-key-ends-with-keep.md). Java's `findEvent` without `sent` [throws if it finds nothing](bugs/java-lookup-denies-old-event.md).
- The Kafka sink's token [must also be able to read](bugs/sink-dies-without-read-right.md). With an authority, [`http://` addresses are refused](bugs/token-sent-in-clear.md).
- `within` and `max_uncertainty` may each span [at most 10,000 windows](bugs/wide-stamp-exhausts-heap.md). `memory_mb` counts [up to half of the heap](bugs/memory-mb-above-heap.md).
- Other binary clients must learn [to read large windows in pages](bugs/large-finals-end-subscriptions.md). A page of pairs [may be short or empty](bugs/sparse-pairs-never-listed.md) though more follow.
- With `keep`, the Kafka source [needs a second topic](bugs/source-stops-after-quiet-time.md). The sink's [own ids](bugs/sink-ids-collide-between-topics.md) and the names of its holds have changed, so stop it cleanly before an upgrade.
  It [reads two private fields of the worker](bugs/sink-takes-unreachable-broker-for-silence.md), and without them keeps finals a horizon back.
- The sink [refuses to start without `read_committed`](bugs/sink-counts-aborted-records.md). With a hold it [needs the right `DescribeConfigs`](bugs/sink-takes-stuck-watermark-for-silence.md), and uses [a private method of Kafka's admin client](bugs/sink-trusts-deposed-leader.md).
- Java's `findEvent` is empty only [once the event can no longer be saved](bugs/unknown-then-not-found-then-counts.md), and fails until then. A signal [with an amount](bugs/java-client-drops-signals-amount.md) is refused there too.
- The sink [refuses to start with `group.protocol=consumer`](bugs/sink-task-dies-with-consumer-protocol.md).
- The sink [refuses `id` and `key` in `tidemark.ignore`](bugs/sink-counts-twice-after-ignore-changes.md), reads [a third private field](bugs/sink-misses-added-partition.md) and [each record's bytes](bugs/sink-counts-wrapped-amount.md), and needs `jackson-core`.
  Its notes in committed offsets [take up to 3,300 bytes](bugs/sink-note-written-to-new-topic.md), and each such offset [names its topic's id](bugs/sink-fence-commits-old-offset-on-new-topic.md).
- A sink [commits how far it may send](bugs/sink-dead-letter-counts-after-field-is-read-again.md) before it sends, up to once a poll, which was not timed. Finals [wait for a sink that has no partition yet](bugs/sink-first-topic-has-no-hold.md).
  A new source [reads six private fields of the worker](bugs/source-hides-gap-after-early-crash.md). A cluster that is started anew [needs a new `id`](bugs/backup-of-earlier-cluster-is-accepted.md).
- To the sink, an ignored `sent` within 1 s of the Kafka timestamp [stands for it](bugs/sink-changed-list-look-ups-make-backlog-late.md). A first backlog whose unused times are over a horizon old [is taken at a fifth of the speed](bugs/sink-counts-twice-after-reset-and-changed-list.md).
- A look-up that needs lost windows [gives 410 `lost`](bugs/sink-stuck-at-lost-windows.md), where it gave 503. A Java subscriber goes on after them [with `Position.skipTo`](bugs/subscriber-gets-finals-twice-after-lost.md).

## Availability

- A new cluster [saves nothing until all of its nodes have started](bugs/emptied-lane-is-founded-again.md).
- A lane that is [seen to have gone back](bugs/two-rolled-back-drops-new-events.md) stops until an operator accepts the loss.
- Holders that start together with one that has set entries aside [wait for that one](bugs/set-aside-entries-outvoted.md), if it then stays away.
- After an accepted loss, emptied owners [take about two horizons longer](bugs/whole-without-the-only-finals-of-lost-times.md) to be `whole`.
- A node is `ready` only [once it has counted its backlog](bugs/ready-before-finals-are-counted.md).
- A hung node with holds [delays finals by up to 5 s](bugs/pause-loses-hold.md), or by up to a horizon if only its disk hangs. Holds that [outlive a restart](bugs/sink-loses-backlog-with-its-holds-node.md) delay them by up to a horizon too.
- After an accepted loss, a lost window that no surviving owner had computed [gives 503 for good](bugs/lost-lane-read-as-final-zeros.md), for every key, and [the audit fails](bugs/audit-passes-after-lane-is-lost.md).
- With a hold, the Kafka sink keeps finals back while [a replica lags](bugs/sink-takes-stuck-watermark-for-silence.md), and [for 4 s after any trouble](bugs/sink-gives-producers-no-4s.md). Its dead letters [come up to a horizon later](bugs/sink-dead-letter-has-a-copy-on-its-way.md).
- After an outage a worker holds [about a horizon's worth of late records](bugs/sink-never-catches-up-behind-its-hold.md), [up to a limit](bugs/sink-keeps-late-records-without-limit.md).
  Its records [wait while Kafka's coordinator is away](bugs/sink-paused-worker-counts-dead-letters.md).
- If two holders of a lane restart together while any other member is silent, [finals wait 3 s, or up to `away_after`](bugs/restart-with-dead-member-stalls.md).
- A subscription [ends at lost windows](bugs/stream-stuck-at-lost-windows.md), with the new code `lost`, and must be started again after them.
- A `within` of more windows than fit in `memory_mb` [is finalized very slowly](bugs/long-reach-exhausts-heap.md). Before, the node ran out of memory.
- A 404 [takes a round trip to every lane](bugs/wrong-clocks-deny-saved-event.md). With 300 ms each way on every link that was 1.95 s, against 1.46 s before, and beyond 2 s the answer is 503.
- A failure of the engine during an HTTP call [stops the node](bugs/http-swallows-engine-failure.md).
- If no lane keeps a majority, the windows between a loss and its acceptance [give 503 for good](bugs/cut-off-survivor-gives-final-zeros.md), even if they were empty.
- An owner that is short of memory in a stall or a hold [gives 503 for its older open windows](bugs/stall-exact-shard-counts-resend.md), where it gave provisional results that might be wrong.
  With a heap of 256 MB and 25,000 events a second, a hold of about 17 s was enough, when the budget was still 128 MB. A heap under 800 MB [spills sooner](bugs/stall-preview-runs-out-of-heap.md), and one under 240 MB has smaller buffers for its feeds.
- With `keep`, a node that can't get the windows just before its oldest one [is not `whole` until `keep` passes them](bugs/whole-without-the-oldest-windows-neighbours.md).
- While a lane is in doubt, [an absent event gives 503](bugs/404-while-a-lane-is-in-doubt.md).
- In the times of an accepted loss, [a key without surviving events gives 503 for good](bugs/last-finals-change-after-loss.md), and so may [a window whose pairs reach those times](bugs/final-pairs-change-before-named-times.md).
  So do [the lists and look-ups of a key whose stored pairs had a lost signal](bugs/stored-pairs-listed-without-lost-signal.md).
- After an accepted loss, a resend of an event of the lost times [makes its owners replay two horizons](bugs/resend-after-loss-counts-twice-on-one-owner.md), and their finals wait.
- If older history was lost too, such a replay [withholds about two horizons of new windows](bugs/replay-after-lost-older-history-withholds-two-horizons.md), which the command names.
- With a heap under 240 MB, [a batch of several MB of JSON may get 413](bugs/one-batch-ends-node-with-small-heap.md).
- With a long `within` or wide stamps, an accepted loss [makes owners with recent signals replay two horizons](bugs/lost-signal-pairs-on-one-owner.md).

## Where the documents now promise less

- A jump of most clocks that only one running node has seen is believed by nodes that start. It [can't be told from that node's own bad clock](bugs/one-clock-outvotes-all.md).
- A new Kafka source [may leave out the oldest seconds](bugs/source-never-starts-with-keep.md) that `keep` is about to remove, after nine tries, and logs that. Before, it never started in that case.
- Provisional listings of a window whose keys [don't fit in `memory_mb`](bugs/provisional-list-lacks-keys.md) may be refused. With [more open windows than fit](bugs/many-open-windows-exhaust-heap.md), reads of the newest, and look-ups that find nothing, wait or give 503. Before, the node ran out of memory.
- Three failed reads of [spilled ids](bugs/spilled-ids-unchecked.md) start those partitions again from their archives.
- A stopping node answers `unknown` if its lane has just lost its majority. It always did, and no other answer is true then, but members.md did not say so ([the check](promise-check.md)).
- OpenAPI now has an exception that the contract always had: ids that were chosen to collide in a digest ([the disagreements](suspects/disagreements.md)).
- With windows of under a second, the audit [takes the loss of the last second of one node's stored finals for lag](bugs/audit-fails-after-power-cut.md).
- A new cluster goes on without [a founder that never started](bugs/gone-never-starts-new-cluster.md) only by `--accept-loss`. Plain `--gone` now refuses, where it waited for ever.

## Founding, copies and the record of a loss

926ea8bf against 43a943f9, in turn, on an idle AMD EPYC with 32 cores: `everyday.json --nodes 6 --rate 1000000 --seconds 40 --seed 8101`. All six runs were right and sustained.

| | 926ea8bf | 43a943f9 |
|---|---|---|
| CPU s per million | 6.11, 4.54, 4.80 | 4.98, 4.89, 4.86 |
| Totals, p99, ms | 323, 106, 99 | 98, 106, 102 |
| Receipts, p99, ms | 174, 33, 34 | 34, 33, 36 |
| Bytes written for each event | not reported | 310 to 311 |

The median CPU is 2% higher, inside the older commit's range. That range rests on one bad run, and against the other two the cost is 1 to 10%. The changes were not timed one by one.
