# Names, and where tests live

Some of the classes named here were later merged or removed: see [an event's way](an-events-way.md), [one history](one-history.md) and [forwarding](forwarding.md).

## The problem

A review from outside found that the code spoke a private language. `Once` removed duplicates, `Desk` kept open queries, and
`Patience` held election timeouts, so nobody who knew Kafka, Flink or Raft could find them by searching. It counted 40 class names
that were used more than once: there were three each of `Ledger`, `Recovery` and `Report`. Most times had no unit in their names.
The engine had 940 lines of tests, because the rest needed the simulated host and so lived in `simulator`.

## What we did

We renamed about 390 classes and 2,000 members and variables in one commit, before restructuring began, so that no other work
had to be merged across it. The test for a name was whether it needs its comment. The few words of our own that stay are in
[the glossary](../docs/internals/glossary.md). The contract's names, the Java client's own classes, JSON fields and file formats did not change.

A one-off program made the change with the compiler's own symbol table, because words such as `now`, `Report` and `ledger` each
had many meanings, which a search and replace cannot tell apart. It found the times by following assignments, arguments and
comparisons from values that were known to be microseconds, and we read its list. Afterwards it resolved every identifier again,
and required each to mean what it had meant before, since a renamed parameter can silently hide a field. Seeds 1 to 150 gave the
same figures before and after. Their traces, which hash every message and write, differed at first, because a simulated disk error's text
holds its class's package name and is sent to other nodes. With that one name made equal, the traces were the same.

| Choice | Taken | Not taken |
|---|---|---|
| Units | On constants, fields, parameters and accessors. The longer names wrap more lines: the engine grew by about 690 lines, or 2% | On local variables too, whose unit shows a few lines above. On `window`, `frontier`, `earliest`, `latest` and `sent`, which are times by definition |
| Unique names | For all top-level classes of the build, except `Main` | For nested types such as `Listener` and `Kind`, which their outer class qualifies. For `peer/`, which is outside the build |
| The engine's tests | Two new modules: `host` has the interfaces, and `testkit` simulates them. The engine's tests use both | A simulated host that depends on `engine`: Maven refuses the cycle. One in the engine's test jar: `tidemark simulate` would then ship test code |
| HTTP and client tests | Local clusters moved from `cli` to `server.local`, since they need nothing but the server | A second way to start nodes, only for tests |

Tests that need a whole cluster with its checks stay in `simulator`. The tests of `HedgedReads` are in `engine` although the class is
in `protocol`, because `testkit` is built on `protocol`. Each import rule is in the module that it guards. No test was lost: there
is one more, because the rule that checks share no arithmetic with the owners is now one test in `bench` and one in `cli`.

## What we guessed wrong

We expected the compiler's check to be enough. Two tests fake an interface with a proxy that goes by the names of methods, as
strings, and failed until those were renamed too. We also renamed a last few words by plain replacement, outside that check. In a
rehearsal, one of them hid a field and another changed the name of a file in the data folder.

## Metrics

| Before | Now |
|---|---|
| `tidemark_owner_strains_total` | `tidemark_owner_overloads_total` |
| `tidemark_feed_detours_total` | `tidemark_feed_failovers_total` |
| `tidemark_lane_messages_passed_on_total` | `tidemark_lane_messages_forwarded_total` |
| The label `(stranger)` of `tidemark_client_*` | `(anonymous)` |

## Classes

The table is for reading commits from before the change, and is not kept up to date. Packages have their old names here:
owner.ledger is now `owner.state`, simulator.world is `testkit.world`, and cli.local is `server.local`. Test classes followed their subjects.

| Package | Before → after |
|---|---|
| bench.check | Check → `FinalsCheck`, Checksums → `FinalsChecksums`, Comparison → `WindowComparison`, Comparison.Report → `Problems`, Counted → `CountedEvent`, Figures → `ResultFigures`, Finals → `ReceivedFinals`, Findings → `CheckStatistics`, PairRule → `ReferencePairCounter`, Recount → `EventRegenerator`, Recount.Gathering → `EventBuffer`, PaperCluster → `FakeCluster` |
| bench.load | Bookkeeper → `ReceiptRecorder`, Bookkeeper.Account → `BatchRecord`, Load → `LoadRun`, Part → `LoadPart`, Producer → `LoadProducer`, Sampler → `PairSampler`, Site → `RegionClients`, Site.Access → `Endpoint`, Subscriber → `LoadSubscriber`, Wall → `WallClock`, Watcher → `ProvisionalSampler` |
| bench.local | Saboteur → `WorkloadFaultInjector`, Saboteur.Deed → `Injection` |
| bench.meter | Footprint → `ProcessUsage`, Growth → `CounterIncrease`, Meter → `UsageMeter`, Usage → `RunUsage` |
| bench.parts | Inquiry → `UnknownReceiptResolver`, Inquiry.Question → `LookUp`, LedgerCodec → `ReceiptLogCodec`, Merge → `PartMerger` |
| bench.record | Copy → `CopyStamp`, Doubt → `UnknownCopies`, Failure → `FailureKind`, Ledger → `ReceiptLog`, Tally → `ProducerStatistics`, Timeline → `FinalArrivals`, Verdict → `FailureLog` |
| bench.report | Outcome → `RunResult`, Report → `BenchReport`, Table → `ReportTable` |
| bench.traffic | Batch → `GeneratedBatch`, Dice → `StatelessRandom`, Draw → `GeneratedEvent`, Draw.Roll → `Property`, Generator → `BatchGenerator`, Hex → `HexKeys`, Role → `EventCase`, Serial → `EventSerial`, Traffic → `TrafficModel` |
| bench.workload | Fault → `WorkloadFault`, Fields → `StrictJsonObject`, Fleet → `WorkloadNodes`, Plan → `RunPlan`, Rate → `RateSchedule` |
| bench | Examples → `WorkloadFixtures` |
| cli.audit | Audit.Extent → `LaneExtent`, CommittedLane.Copy → `FolderCopy`, Comparison → `PartitionComparison`, Crew → `ParallelJobs`, Export → `ExportFile`, Findings → `AuditFindings`, Recount → `ResultCalculator`, Replay → `AuditReplay`, Report → `AuditReport`, Row → `SortKey`, Sorter → `ExternalSorter`, Span → `WindowSpan`, Tape → `SpillFile`, Forger → `FileTamperer`, Reference → `ReferenceProgram` |
| cli.demo | Keyboard → `DemoInput`, Load → `DemoLoad`, Load.Ledger → `ReceiptTotals`, Mischief → `DemoFaults`, Takings → `FinalsSum`, Tally → `CountAndSum`, Verdict → `Reconciliation` |
| cli.local | Enrolment → `NodeRegistration`, LocalCluster.Newcomer → `AddedNode`, Processes → `NodeProcesses`, Readiness → `ReadinessWait` |
| cli.members | Addition → `AddMembers`, LocalAddition → `AddLocalMembers`, Removal → `RemoveMembers`, LostDisks → `RemoveGoneMembers`, Members → `MembersResponse`, MembersClient.Objection → `ChangeRejected`, Waiting → `RetryLoop` |
| cli.operate | Progress → `ProgressBar`, Calls → `OperatorCalls` |
| cli.use | Access → `ClusterAccess`, Exit → `ExitCodes`, Text → `TextFormats`, Ticker → `ProgressLogger` |
| cli.http | Clusters → `SharedClusters`, Description → `OpenApiDescription`, Http → `HttpTestClient`, Story → `SavedEventsFixture`, Tool → `ProgramRun` |
| client | Call → `PendingCall`, Connection → `NodeConnection`, Delivery → `BatchDelivery`, Fates → `BatchOutcomes`, Gate → `InFlightLimiter`, Gate.Place → `NodeLimit`, Link → `NodeLink`, Nodes → `ClusterMetadata`, Nodes.Introduction → `Bootstrap`, Pipe → `ByteTransport`, TlsPipe → `TlsTransport`, Producer → `BatchProducer`, RemoteAsker → `RemoteQuerySender`, Steering → `NodeSelector`, Batcher → `EventAccumulator` |
| connect | Options → `ConnectorOptions`, WholeWindows → `WindowReader`, KafkaRig → `KafkaFixture` |
| clock | Band → `OffsetBounds`, Moment → `ClockInstant`, Readings → `ClockReadingCodec`, Seats → `ClockVoters`, Witnesses → `ClockWitnesses`, JumpGuard → `ClockJumpGuard` |
| gossip | Liveness → `FailureDetector`, Liveness.Verdict → `PeerState`, Liveness.Peer → `PeerRecord`, Progress → `ClusterProgress`, SavedProgress → `SavedClusterProgress`, View → `GossipPeers`, RegionSilence → `RegionFailureDetector` |
| host | Size → `SizeLimit`, Topic → `MessageTopic`, Watermark → `ThresholdWaiters` |
| ingest | Draft → `EntryBuilder`, Rules → `EventValidator`, Throttle → `IngestThrottle` |
| join | Order → `RadixSort`, Place → `PairListPosition`, Roster → `SortedEvents`, Side → `JoinSide` |
| lane | Activity → `EventActivity`, Entry → `LaneEntry`, Sections → `PartitionSections` |
| lane.fenced | Address → `LaneMessageHeader`, Admission → `VoterRecovery`, Append → `AppendEntries`, Configuration → `LaneConfiguration`, Detours → `HolderRoutes`, Discovery → `HolderDiscovery`, Envelope → `SessionHeader`, Hello → `LaneHello`, Holders → `LaneHolders`, Leader → `LaneLeader`, Patience → `ElectionTimeouts`, Peer → `LanePeer`, Pipe → `FollowerReplicator`, Position → `LogPosition`, Replica → `LaneReplica`, Report → `HolderReport`, Role → `LaneRole`, Steering → `HolderPlacement`, Unconfirmed → `UncommittedAppends` |
| lane.store | Appender → `JournalAppender`, Backfill → `HistoryTransfer`, Boundary → `EntryBoundary`, Duty → `CopyReason`, Envelope → `HistoryMessageHeader`, FileDraft → `HistoryFileBuilder`, Folder → `JournalFolder`, Header → `RecordHeader`, Inventory → `LaneInventory`, Range → `EntryRange`, Ranges → `EntryRanges`, Recovery → `JournalRecovery`, Replay → `JournalReplay`, SavedState → `SavedLaneState`, Scrub → `JournalScrubber`, Segment → `JournalSegment`, SetAside → `QuarantinedSegments`, Sources → `HistorySources`, Summary → `SegmentSummary` |
| node | Copies → `ReplicaStatus`, Copies.LaneCopy → `HeldLane`, DigestCheck.Replica → `OtherOwner`, DiskLoss.Word → `Declaration`, LookUps → `LinearizableLookUps`, MemberSteps → `MemberChangeDriver`, MemberSteps.Report → `PeerReport`, Queries → `QueryTransport`, Service → `NodeService`, Shutdown → `GracefulShutdown`, Sighting → `PeerStatus`, Status → `NodeStatus`, Survey → `ClusterSurvey` |
| owner | Backfill → `ArchiveBackfill`, Crew → `ShardGroup`, OtherOwners.Standing → `OwnerStatus`, Preview → `ProvisionalPreview`, Shard.Report → `ShardStatus`, ShardHandle.Reports → `StatusForwarder`, Unopened → `UnopenedFeeds` |
| owner.answers | Desk → `PendingQueries`, Question → `PendingQuery`, Rehearsal → `PairListWarmUp` |
| owner.archive | Arrivals → `DecodedBatch`, Excerpt → `ArchiveChunk`, Gaps → `ArchiveGaps`, Marks → `CopyFlags`, Page → `EventPage`, Reach → `InfluenceBounds`, Scope → `PageScope`, Segments → `ArchiveSegments` |
| owner.ledger | Copy → `SavedCopy`, Housekeeper → `MemoryEvictor`, Jobs → `ShardJobs`, Ledger → `PartitionState`, Lookahead → `Prefetcher`, Once → `Deduplicator`, Once.Doubt → `PendingCheck`, Once.Shelf → `CopyReader`, Pages → `PagePool`, Recovery → `ShardRecovery`, Scrubber → `ArchiveScrubber`, Sealer → `WindowFinalizer`, Slots → `SlotArrays`, Station → `ShardContext`, Usage → `ShardMemoryUsage`, Window → `WindowState` |
| owner.pairs | Devices → `JoinGroups`, Filed → `WindowEventFilter`, Pager → `PairPager`, Partners → `MatchingSignals`, Shortlist → `TopEvents` |
| route | Backlog → `RelayBacklog`, Merge → `RowMerge`, Merge.Drain → `Sink`, Pace → `FeedPacing`, Relief → `BackpressureSignal`, Round → `FeedBatch`, Routes → `FeedRouting`, Strain → `OverloadDetector`, Tap → `LaneFeed`, Taps → `LaneFeeds` |
| route.stream | Contact → `IsolationDetector`, Credit → `StreamCredit`, Follow → `StreamRequest`, Follower → `StreamConsumer`, Inlet → `StreamReceiver`, Mark → `StreamMark`, Outlet → `StreamSender`, Outlet.Filler → `Producer`, Streams → `StreamMultiplexer` |
| window | Names → `KeyDictionary` |
| binary | Directory → `ClusterDirectory`, Frame.Problem → `ErrorCode` |
| cluster | Change → `MemberChange`, Groups → `OwnerGroups`, Keys → `KeyHash`, Partitions → `PartitionRange`, Tables → `LayoutTables`, Tables.Tenure → `MemberRecord` |
| event | Flags → `EventFlags`, Ids → `IdCodec` |
| query | Asker → `QuerySender`, Read → `HedgedRead`, Read.Leg → `OwnerAttempt`, Reads → `HedgedReads`, Suspects → `NodeBackoff`, Worth → `AnswerRanking`, ChangesChain → `ChangesPoller`, FinalsChain → `FinalsPoller` |
| wire | Reader → `WireReader`, Writer → `WireWriter`, Words → `LittleEndian` |
| server.binary | Calls → `BinaryCalls`, Peer → `ClientChannel`, Session → `BinarySession` |
| server.http.call | Call → `HttpCall`, Engine → `EngineGateway`, Names → `NameValidator`, Reply → `HttpReply`, Upload → `RequestBody`, Workers → `JsonExecutor` |
| server.http.connection | Guard → `AccessControl`, Route → `HttpRoute`, Router → `HttpRouter`, Target → `RequestTarget` |
| server.http.read | Computed → `ComputedBlock`, EventId → `ResultEventId`, ResultStream → `ResultEventStream`, WholeWindow → `WindowCollector` |
| server.launch | FrontDoor → `ProtocolSniffer`, Identity → `NodeIdentity`, Neighbourhood → `ProcessContext` |
| server.limits | Account → `ClientAccount`, Capacity → `ClientCapacity`, ClientLimits.Standing → `EvictionRank`, Wait → `ClientDeadline` |
| server.runtime | Address → `HostPort`, CutFile → `NetworkCutFile`, GoneFile → `DeletedFile`, Halt → `HaltHandler`, Notice → `PipelineEvent`, Right → `Permission`, Security → `SecurityConfig`, Threads → `SharedThreads` |
| server.security | Authority → `CertificateAuthority` |
| server.transport | Connection → `PeerConnection`, Frames → `PeerFrameCodec`, Handshake → `PeerHandshake`, Hello → `PeerHello`, Link → `PeerLink`, Outbox.Parcel → `Batch`, PeerRig → `PeerFixture` |
| simulator | CalmRun → `MeasuredRun`, Outcome → `SeedResult`, Phase → `MeasuredPhase`, Recovery → `RecoveryCheck`, Strike → `MeasuredFault`, Trial → `SeedRun` |
| simulator.check | AnswerBook → `AnswerChecker`, ClockWatch → `ClockTrustMonitor`, Excuses → `FaultAllowances`, Fleet → `SimulatedCluster`, Ledger → `ReplicationChecker`, Ledger.Follower → `HolderReader`, ReceiptBook → `ReceiptChecker` |
| simulator.client | Inquirer → `QueryClient`, Merchants → `EventGenerator`, Producer → `SimulatedProducer`, Subscriber → `SimulatedSubscriber` |
| simulator.fault | Attrition → `RollingHolderFailures`, ChangingPartners → `AlternatingQuorums`, Dice → `RandomDraws`, Operators → `MemberOperators`, Power → `PowerFaults`, Schedule → `FaultSchedule`, Overload → `OverloadFault` |
| simulator.world | Costs → `CostModel`, Image → `FileImage`, Incarnation → `SimulatedProcess`, Machine → `SimulatedMachine`, Processor → `SimulatedCpu`, Program → `NodeProgram`, Timeline → `EventQueue`, Timer → `SimulatedTimer`, Traffic → `NetworkUsage`, Usage → `MachineUsage`, Weather → `NetworkConditions` |
| simulator.lane | LaneRig → `LaneFixture`, Torment → `RandomLaneFaults` |
| simulator.owner | OwnerRig → `OwnerFixture`, Reference → `ReferenceResults`, Stories → `EventFixtures` |
| simulator.query | PretendOwner → `FakeOwner` |
| simulator.route | RouteRig → `RouteFixture` |
| fuzz | Checksums → `ChecksumForger`, Samples → `SeedSamples`, Target → `FuzzTarget` |
