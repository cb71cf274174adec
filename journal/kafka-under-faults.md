# The Kafka sink under faults

One run on three cores: a real broker, two workers with the plugin on `plugin.path`, and three nodes with TLS and `horizon=5m`. The sink had `tokens/hold.token`, four tasks and `tidemark.hold.ms=2000`.
The topic had 64 partitions, eight of them nearly idle, and got 4,500 records a second, 1,051,425 in all. Four in five had their own stamps, up to 500 ms out of order, and a third had an `id`.
One in 1,000 was stamped an hour ahead. Each key's count and sum in the finals were compared with what was produced.

| Faults, one after another | Records | Produced | Counted | Dead letters |
|---|---|---|---|---|
| kill -9 of one worker, and its return; three tasks and other `tidemark.nodes`; all nodes stopped by SIGSTOP for 15 s; kill -9 of both workers; a pause of the connector | stamped | 680,088 | 680,088 | 0 |
| | others | 170,235 | 170,235 | 0 |
| kill -9 of all nodes, which were started again after 10 s | stamped | 160,000 | 97,235 | 62,765 |
| | others | 40,050 | 40,050 | 0 |
| the same in a second run, with `grace=60s` | stamped | 209,258 | 209,258 | 0 |
| | others | 52,380 | 52,380 | 0 |

No record counted twice, and none both counted and was a dead letter. All 1,052 records from the future were dead letters, two of them twice, after the workers were killed.
At the end of each step in the first run, the frontier was 2 to 5 s behind the present, and once 8 s.

The 62,765 were refused with `frontier-passed`. A hold died with its node, so the restarted nodes' frontiers went straight to the present, past all that had come during the outage.
The sink could not prevent that, since it can place a hold only on a node that already runs. [Holds now outlive a restart](bugs/sink-loses-backlog-with-its-holds-node.md).

## Do the tests notice?

The fixes to the connectors and clients were taken out in turn, in 27 ways. Three tests passed that should not have, or were missing, and were mended:
`HoldHandOverTest.aPartitionTakesItsHoldToATaskThatWouldHaveChosenAnotherNode` had both tasks on one node, `StreamProgressTest`'s fast clocks had an idle partition beside them that kept the hold back,
and `LateRecordsTest` had no look-up that answers `Removed`.
