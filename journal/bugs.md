# Bugs, and what found them

| bug | found by | fix |
|---|---|---|
| MicroRaft counted a pre-vote from an earlier term, so a voter deposed the leader that it had just elected, and a takeover took 1.6 s | `RaftLanesTest`'s takeover story | such pre-votes are dropped |
| The audit passed a node whose only log file was deleted or cut short | damaging a copy of a real run by hand | nodes keep a mark of how far they have synced |
| When every link was 800 ms slower than configured, no lane ever had a leader again: limits grew only with elections, and nobody was in touch enough to hold one | `FencedLanesTest`'s overload story | elections allow for the delay that a majority shows |
| A leader that had stepped down because it heard nobody could be chosen again, for its long log | `FencedLanesTest`'s one-way story | it abstains for a while |
| With one header damaged in a segment and another in its summary, entries stayed unreadable until a restart | random lane faults, seed 129 | each file mends the other |
| Looking up an old event while finals were stuck made the preview search an archive that it does not have, and the node halted | the simulation, 3 of its first 700 seeds | a preview searches no archive |
| Just after a restart, an owner called a list of pairs final because its window was stored, though the signals just after that window had not been fed again | the simulation, 2 of 1,500 seeds | a list is final only once all that decides it is there |
| A copy whose twin had been spilled to disk counted twice in provisional results until the twin had been read | the simulation, 2 of 1,500 seeds | a copy in doubt is withheld until it is settled |
| A lane began while one holder's full disk had never recorded anything; when one other disk was then lost, two looked blank and the lane stopped for good | the simulation, 1 of 1,500 seeds | a lane's first leader waits until no holder is blank |
| On an overloaded machine leaders stepped down for lag that all holders shared, some within 100 ms of their election | `bench` on `hot-merchant.json`, on a starved machine | a lagging leader steps down only if a majority without it is prompt, and never at once |
| `node` exited with 1, not 78, when it refused to start before opening a port, so systemd would restart it for ever | `DeploymentTest` | Every refusal goes through `NodeProcess.halt` |
| A client that sent something other than HTTP got its 400, but saw no end of the reply for 10 s | `ConnectionTest`'s running time | the node ends its output at once, and only then lingers |
| A client that ended its output right after its request sometimes got no reply: the end arrived while the connection was moving to its HTTP thread | `ConnectionTest`, in one run of two; then 3,000 such connections, which showed that the first fix was not enough | half-closing is allowed from the first byte, and nothing asks to read afterwards |
| When one header rotted in both a segment and its summary under a running node, reads of that segment came back empty, and told nobody, until the slow scrub got there | the simulation, 2 of 3,000 seeds | such a read has the segment checked at once |
| A query overtook events that had reached the owner but were still being gathered for its shard, and missed them in a provisional result | `OwnerStorageTest`'s stall story | a query first passes those events on |
| With 2 s windows, a new subscriber waited a whole window before it asked a second owner, so a dead one held its first finals for over 2 s | the simulation, 2 of 2,700 seeds | the first ask is hedged after a second at most |
| A node that failed every few seconds made its lane stretch its time limits as if overloaded, and a takeover took 1.7 s | the simulation, 2 of 2,700 seeds | elections are forgotten sooner while the limits are short |
| An uncommitted entry rotted on the only disk that had it, and its lane waited for ever for a repair | the simulation, 1 of 10,000 seeds | the node halts after 5 s of asking, and its next start drops the entry |
| On a node that was cut off, a window's listing had only final lines but lacked keys: its own partitions knew of none, and so had no provisional line to show it | `check/`, cutting a node off under load | such partitions are asked again, and then the call is a 503 |
| Damage in stored finals was repaired only from a window that somebody read; older damage stayed for good | `check/`, corrupting a stopped node's finals | each shard scrubs its archive |
| The audit took any damage in the last 10 s of finals, even a deleted file, for a torn tail, and exited with 0 | `check/`, damaging a short run | it is reported as damage, and a mark shows an index that was cut short |
| Beside a running node, the audit reported files that `keep` had just deleted as damage, and made them again, empty | reading the audit's code | it opens files only to read, and looks how far `keep` has come before it reports one |
| A client could halt every owner of a key, by padding a length in a binary batch with a zero byte: ingest saved the bytes as sent, and owners take a length for one byte | Jazzer, `restart`, as a forged page; then tried from the client port by hand | a number has only its shortest form |
| A fed or archived event with no stamp, or a backwards one, threw a stray exception in the owner or in `toEvent` | Jazzer: `peer-messages`, `restart`, `journal` | owners check that each event could have been saved |
| An archive extent with a negative or overflowing position passed the bounds check: a read outside the file, an array of any size, or a truncation to a negative size | Jazzer: `archive`, `restart` | such seals and extents count as damage |
| A seal whose window lay outside its segment made a start loop for ever, cutting off nothing each time | Jazzer, `restart` | such a seal counts as damage |
| A journal header with a negative entry number halted the node by a stray exception; one far ahead made a start read up to it, entry by entry | Jazzer, `restart` | headers are checked for range, and a gap cuts the log there |
| A feed message that could be read only in part still counted as taken, so later frontiers passed its lost events | reading `StreamReceiver` while writing the fuzzer | the stream is opened again |
| A subscriber's listener that threw could leave its partition with no question open | reading the client | listeners are guarded; `JavaClientTest` |
| A `send` that got its room while `close()` ran was never answered | reading the client | room is refused once the client drains; `JavaClientTest` |
| A fed stamp of absurd width made the owner open a window for each second of it, until memory ran out | Jazzer, `peer-messages` | it halts the node by name |
| An honest node cut its stamps off at a frontier that a slightly fast stand-in had promised, so they could miss the true time | reasoning about what the simulation's stamp check left out | it refuses until its own clock has passed that frontier |
| Overload collapsed the cluster: clients' tries grew with their backlog, and nodes refused only when it was too late | `bench` with six nodes on three cores | [overload.md](overload.md) |
| `bench` in parts asked about copies without a receipt only after the load, when `keep` had removed them, and then called right finals wrong | a 20-minute run with `keep` and restarts | it asks all along |
| One owner's `Removed` ended a subscription although another still had the window | reading the code | all owners are asked first |
| The web page's fault buttons failed on a secure cluster | reading the code | the node that passes a fault on trusts the cluster's authority |
| Feeds that were only queued were opened again, behind their own dead bytes, so a catch-up never ended | a power cut of 18 virtual machines under load | a feed is reopened only when its server has lost it |
| BBR's probing delayed every second window by 30 to 300 ms | 100 virtual machines | sockets ask for Cubic |
| The Kafka sink sent its first records before its hold was placed, and then placed it ahead of the frontier. Finals could flow while stamped records were still refused | `ConnectorsTest`, in one run of many | the hold stops the frontier where it is, before any record is sent |
| The sink took its own standstill for a partition's silence, and moved its hold past a backlog | reading the code | only time spent polling counts as silence |
| After a restart, one broken link between two holders kept their lanes from ever starting | 100 virtual machines | [messages take a way round](broken-links.md) |
| A lane that was handed home by a detour never arrived: the news of the term overtook the last entries | the simulation, with links broken for good | only the home is told at first |
| A home whose clock could not be checked led its lane, and never moved the frontier | the simulation, with links broken for good | it leaves the lane to another holder |
| A holder pledged to both others at once, and took entries from neither | the simulation, with short absences | one partner, who must not be away itself |
| A relay that heard nobody, but could still send, kept its owners waiting for over 2 s | the simulation, 2 of 800 seeds with one-way cuts | it falls silent, so that they ask a stand-in |
| A catch-up after a long stall nearly ran owners out of heap: each moment with room let the feeds run to the present | `bench` on `stall.json`, and the collector's log | [a bounded lead, and smaller windows](stalls-and-memory.md) |
| `TIDEMARK_JAVA_OPTS=-Xmx768m` stopped every node at once, as the launcher's starting size was larger | `bench` on `stall.json` | sizes follow the given limit |
| A cut-off node gave 404 for saved events, and so did every node for removed ones | a review on real processes | [only an owner that is up to date denies](saying-no.md); `HonestAnswersTest` |
| A cut-off node's streams stayed open and silent | the same | they end with `behind`; `CutOffNodeTest` |
| Windows from before the cluster had final zeros | the same | 404; `HonestAnswersTest` |
| Differing finals raised no alarm if one side was empty, behind or restarted, or a message was lost | the same | [digests are asked for](saying-no.md); `DigestCheckTest` |
| After a restart of all nodes but one, every read of new events gave 503 | the same | an owner in touch with most regions gives provisional results; `HonestAnswersTest` |
| Unknown members, parameters and columns were ignored, so yen were added to dollars | the same | all are refused; `IngestTest`, `OpenApiTest`, `CommandsTest`, `EventRecordsTest` |
| The demo's audit failed if the user sent an authorization | the same | the user's events get a row of their own; `DemoTest` |
| The page said "ready" with a region down, and showed the last window's time in a stall | the same | its header speaks for the cluster, and it shows the window that waits; `PageTest` |
| One failed read made an owner cut its archive, and halted a node if it was in a lane | a review | [only a failed sync halts](disks-in-trouble.md) |
| A start trusted bytes that a failed sync had left in the cache | a review; then the simulation | it writes the last batch again |
| A leader whose own disk hung stayed ready, and its memory grew | a review | a stalled node goes deaf, and unwritten bytes are bounded |
| Idle nodes used up a full disk's reserve, halted together, and could not start again | a review | idle entries are packed, writes are repeated, and a start needs no room |
| A data folder of another cluster with the same settings was accepted | a review | the cluster's id is saved in it |
| A holder that could not read its entries kept its relays waiting | the simulation, 9 of 3,700 seeds with tiny caches | it reports itself stale |
| The audit passed with no finals, and with a device altered on all holders | a review | [it requires finals, and compares every field](audit.md) |
| A hung machine that had been replaced woke beside one holder, and the two confirmed other entries, so two nodes gave different finals | a test from outside, on real processes | [incarnations](changing-holders.md#a-process-that-was-replaced) |
| One lost disk stranded a lane: a holder admitted on a pledge had never heard that the third was still blank, and began the lane without it | the simulation, seed 2974946572 | the first leader needs every holder's report that it is not blank |
| A leader added a node back at once after dropping it, on the strength of its last report, twenty times a second | reading the log of a simulation with very short absences | a node that is silent is not added |
| A node that gossip reached only by hearsay never got its lanes back | the simulation, 1 of 500 seeds, with a broken link and `away_after = 1s` | the leader also asked for itself, until [gossip went round broken links](forwarding.md) |
| A stand-in's archive that a power cut had torn kept its torn end when it later went on after a gap | the simulation's check that damage is real | the end is verified first |
| A copy that had skipped ahead, and then had to replace its very next entry, dropped the whole gap and stored that entry as number 1 | the simulation, with nodes that join | the entry that was skipped to stays; and an append checks its own number |
| A damaged entry was never repaired if the links to both other holders were broken | the simulation, seed 2974964009 with 8 nodes | [one way of fetching entries](copying-history.md), which takes detours |
| A copy that skipped ahead dropped entries that it had acknowledged but did not know to be committed, which could leave one copy | thinking through the audit | the leader says where terms end, and the copy keeps what matches |
| `keep` cut a former holder's uncommitted entries, and when it rejoined in the same term it appended at the wrong numbers | the simulation (`LOGS_AGREE`) | a follower never counts more as matched than its log has |
| After a node was added, no node could have restarted: `lanes/cluster` held the old number of nodes | reading | that file lists only the founders, and the nodes up to its own |
| Under heavy overload a lane elected the same leader for ever, since each election was forgotten before the next (15 of 60 seeds of the overload story) | that story, once its random draws shifted | stepping down counts as an election, and none is forgotten while links are slow (2 of 60) |
| An emptied holder fetched one segment's worth for each round trip, and was not whole when the next disk was wiped | the story of two holders wiped in turn | an answer is filled from several files |
| On a full disk an idle seal was written after a gap that could not be listed, and a restart took the gap for damage | the simulation, 1 of 4,000 seeds | the list goes first |
| When the last of a partition's three owners died, a client got its next final 2.0 s late, though two stand-ins had it after 0.8 s: it searched only after all three owners had had their turn, and waited half a second after asking a dead node | `StandInOwnersTest`, in simulated time | the search starts as soon as an answer is late, and goes straight on to another node |
| Damage to an archive's first seal left a gap narrower than a window, and the copy that was to fill it was dropped as malformed | the simulation, 3 of 600 seeds | a gap at the first window starts at the beginning of time |
| A gap was struck off the archive's list as soon as `keep` passed it, before a seal said so. An audit took it for damage | reading the code, and the simulation, 2 of 2,400 seeds | a gap stays listed until the next start |
| Most clocks ran a year ahead for 30 s, and every node deleted its history | a test from outside, on real processes | [large jumps are not believed, and `keep` needs running time](clock-jumps.md) |
| Finals that were made after a stall longer than `keep` were removed at once | a review | their age counts from when they were stored |
| A restarted node took a peer's steady time for fresh after days of drift, and both refused good clocks | the simulation, 1 of 1,000 seeds, with days skipped | it is told as an interval |
| With one wrong clock in every region, a starting node could stay untrusted for ever | thinking through a story about the worst liars | it draws new peers, and most of a seat outvotes the rest |
| A node that came back held finals up by 300 ms, because relays went on following the stand-in that it replaced | timing each window of a restart in the simulation | holders announce a change at once |
| With a broken link and uneven paths, a lane never got home: the news of its term still overtook the last entries | the simulation, 1 of 1,200 seeds | nobody else is told until the successor has answered, instead of for half a round trip |
| After a restart of all nodes, the leader of a removed node's lane never became ready: it saved that it had caught up only with its next entry, and a closed lane has none | `MembersTest`, on real processes | it saves that at once |
| Idle connections, unfinished headers or unread streams stopped a node, for lack of files or memory | a review from outside; `bench/probes/floods.py` found three more such floods | [limits on clients](client-limits.md); `ClientLimitsTest`, `ProtocolLimitsTest` |
| Any producer could delay all finals with a hold, and nothing said who | a review from outside | the right `hold`; status and the log name the token |
| 20,000 ids that were chosen to share a hash cost an owner 41 s | reading, then building the ids | tables use a secret seed; `HashFloodTest` |
| One token's costly queries made every other reader wait for seconds | flooding all owners at once | owners take turns between tokens; `QueryFairnessTest` |
| Closing a stranger's connection made the node's loop wait for its TLS signature | stack samples in a flood of hellos | `OffLoopSslHandler` |
| Answers piled up between an owner and the node's loop until the heap was full | repeating a flood on a busy machine | an owner waits for that loop; `QueryFairnessTest` |
| A replaced process that woke never stopped while its replacement ran: the transport turned it away before any lane could tell it | the outside check | it is given the lanes' newest incarnations as it is turned away |
| When every node had lost its record of the members, a lane waited for ever for a holder that nobody knew, and the change that added it could not be read | `ChangingMembersTest` | an added node sends the changes to peers that stay silent |
| A benchmark that ran in parts could not write them, since its clocks had gained an optional field | `RealRunTest` | Jackson's module for optional values |
| A holder and a node that was just being added were emptied, and the lane stranded itself though its leader had everything | the simulation, seed 30472 | the next holders count only if the leader that could have finished the change is lost too |
| A node stayed leaving for ever if no active node could reach all the others directly | the simulation, seeds 21349 and 21621, with two broken links | a node that does not answer is also asked through others |
| With 3,000 idle polls for changes on each owner, a `read` token delayed a partition's finals by 83 s. Each poll set a timer, and each timer went over all polls | an outside review; now `IdlePollsTest` | queries sleep on watermarks and take turns between tokens, and idle polls are paced ([more](held-queries.md)) |
| At a window's end, all of one token's polls were answered before another's, and before the partition took in more events | reading for more of that kind; `IdlePollsTest` | the same turns |
| A filter searched its whole list of names for each row that matched, so 12 polls with 100,000 names each delayed finals by 7 s | the same reading, then a real cluster | a hash set |
| Every hold was examined for each new hold and each step of the frontier, every unconfirmed look-up every 20 ms, and every partition of a subscription for each answer | the same reading; `HoldsTest`, `WaitingLookUpsTest` | each is kept in order or counted |
| **Safety.** A deposed leader read its uncommitted tail from the disk for a node that was filling a gap. The new leader replaced that tail meanwhile, and the old entry went out with the new entry's term. The other node took the term as proof, and stored the entry as committed history | the simulation, seed 235, after a change to queries had shifted its timing (`LOGS_AGREE`); now `ReadDuringTruncationTest` | such a read gives nothing if its last entry has been replaced |
| Once a row had gained a lane and its old feed was closed, its frontier jumped to the new lane's start, past events of the old lanes that had not come. Finals were early and wrong | the simulation, before any release had rows that grow | a row without its old feed waits for all of its lanes; `ChangingMembersTest.aRowThatHasGainedALaneStillWaitsForItsOldOnes` |
| With a short `away_after`, news of a node spread too slowly, so the failure detector flapped about nodes that were well, and stand-ins kept their partitions | the simulation | the gossip period is at most a 25th of `away_after` |
| Only the first active node asked the others whether a leaving node could be retired, so one broken link to it kept that node leaving for ever | the simulation, with nodes that leave | up to five nodes ask if it takes long |
| The lane of a node that was removed while it was still joining has no holders in the layout, but its former holders went on running it and counting it among their lanes | the simulation, with nodes that join and leave | such a lane is no longer run, listed or answered |
| `start` took a stopped node for running when its pid had gone to another node of the same local cluster, or to one of that node's threads. A signal for the one would have hit the other | `check/`, after a power cut | a process's command line also has its number in the cluster; `LocalCommandsTest` |
| Under heavy overload, one lane in six held election after election and committed nothing | running the overload story on 60 seeds | the wait for an election includes the links' delay; `FencedLanesTest` |
| A start cut a torn tail off an archive, and dropped from the list of gaps what only the seals in that tail said `keep` had removed. After a second start the unlisted gap was reported as damage. No answer was wrong | the simulation, seed 107615 at "Pace a replay by how busy the lanes were, and recent copies by the lane" | a gap stays listed until a surviving seal has passed it; `OwnerStorageTest` |
| An owner with broken links to both other owners could not copy stored finals, and waited 10 s before each range that it computed again. That also delayed the removal of other nodes | the simulation, seeds 106814, 114499 and 120179 at the same commit | an unanswered request is [repeated through another node](stand-in-owners.md#filling-a-gap); `StandInOwnersTest` |
| The only founder of a cluster that had grown came back with an empty or old disk, took itself for the whole cluster, and gave receipts and wrong finals alone | a review of why the simulation spared such disks | [it first hears from the nodes that its file or its disk names](finding-the-members.md#a-founder-whose-disk-does-not-know-that-the-cluster-has-grown); `ChangingMembersTest`, `MembersTest` |
| A holder whose disk failed some of its reads fed relays more slowly than the lane grew, yet passed for sound after each good read. Finals waited for as long as that lasted, 7 s in one story | the simulation, seeds 108933 and 111799 at 3c4a22c | while it is behind, it tells relays to ask another holder for 1 s after each failed read; `DiskTroubleTest` |
| A leader that was itself slow dropped the healthy holder that it had heard least lately. The lane then needed the slow node for every commit | the simulation, seed 111307 at 3c4a22c, where holders are dropped after 300 ms and not 30 s | a holder's silence counts only beyond a quorum's silence and delay; `ShrinkingTest` |
| History was copied at one file for each round trip, so with small journal segments an emptied node gained only about 35 entries a second in each lane | the simulation, seed 120174 at 3c4a22c | a request fetches a full reply, which is then split into files; `HistoryTransferTest` |
| The simulation itself waited for the former holders of a lane to catch up, though its node had been removed while joining, and nobody runs such a lane | the simulation, seed 113791 at 3c4a22c | it does not wait for a lane that has neither holders nor events |
| The simulation breaks two links for good among five nodes, and may then remove a node. In seed 119618 at 3c4a22c, both links led from one node, which restarted and reached only two of the four regions that were left. It rightly refused events, since it could not check its clock. [The guarantees](../docs/reference/failures.md#nodes) cover one broken link among four nodes, and need a starting node to reach most regions directly | the simulation | `BrokenLinks` mends a link when removals leave more broken than the guarantees cover; `FaultLimitsTest` |
| A few simulation seeds, whose journal segments are tiny, ran for many minutes: the checker copied a whole disk and read its whole journal for each committed entry that had already been packed | thousands of seeds | `SyncedJournal` reads only the newest segments, while the older ones are unchanged since it last read them; `SyncedJournalTest` |
| Once removals had left only three active nodes, no fourth node passed their lane messages on, though a leaving node was still running. With two broken links at one holder, no lane started again after restarts, so finals and the removal waited for good | the simulation, seed 201593 at 05105ea | a leaving node passes them on; `ChangingMembersTest` |
| With that fix, seed 201593 at 05105ea ends its removal and still reports `RECOVERY`: three nodes are left, both broken links end at one of them, and it can neither check its clock nor hear from the other holders. [The guarantees](../docs/reference/failures.md#nodes) cover one broken link among three nodes | the simulation | `BrokenLinks` mends a link when removals leave more broken than the guarantees cover; `FaultLimitsTest` |
| Owners whose links to another owner were broken computed their archives' gaps from the lanes, range by range, and were not whole within 30 s | the simulation, seeds 216507 and 220368 at 05105ea | both pass at that commit with only "Copy stored finals through another node when a link is broken" added |
| All three owners of some keys lost their archives, had to replay about 70 s of the lanes, and were not ready within 30 s. The replay never stopped, but ran at only 1 to 2 times real time, because the seed cuts each read of a lane from 1 MiB to 72 bytes and a stream's credit to 25 kB. `ReplayPace` did not hold it back: the seed also fails without any pacing, and passes with reads of the usual size | the simulation, seed 205982 at 05105ea | [reads that wait for the disk run as one job](replay-stalls.md#every-read-waited-for-a-turn-of-its-own), which also cures seeds 1012955 and 1018241, and the cause of 3704834259 at dee1ede; `ReplayStallsTest` |
| `ReplayPace` saves up the allowance that a replay does not use, also while the replay is not paced at all. In one replay the limit was 650 s ahead of the frontier, so the rest of it was not paced. That can only make a replay faster than intended | tracing seed 205982 at 05105ea | on busy lanes the limit stays within 3 s of the frontier; `ReplayPaceTest` |
| A disk hung while its node's lanes waited for other nodes. Nothing was written for 7 s, so the hang went unnoticed, and the node then began to lead a lane. No answer was wrong | the simulation, seed 202675 at 05105ea | [an idle journal probes its disk with a write](disks-in-trouble.md#a-stalled-node-goes-deaf); `DiskTroubleTest` |
| A leader that could send but not hear dropped one of its two healthy holders, and then stepped down. The holder that was left was no majority, so finals waited for the cut to end, 4.8 s in one story | the simulation, seeds 202953 and 210626 at 05105ea, where holders are dropped after far less than the usual 30 s | the same as for a slow leader: a holder's silence counts only beyond a quorum's. With it, both seeds pass under the same cuts |
| A holder that had been cut off copied the entries that it had missed at about 50 a second, and was not whole 30 s after the network had healed | the simulation, seed 217119 at 05105ea | the same as for an emptied node: a request for history fetches a full reply. With that change alone, the seed passes under the same faults |
| **Safety.** In a cluster of two nodes, node 1 hung and was replaced. Once it was whole, node 0 was replaced too, and so forgot that. Node 1's old process woke, admitted the empty node 0, and the two committed a second entry 23 in a lane that had reached 31. The faults were within what the guarantees then promised. Scripted runs of the lanes alone, 5 seeds each, split a lane every time with two nodes (empty disk or backup), and with three nodes if the third had been dropped at the replacement, even after its return. They never did with three holders throughout, or with the old process ended first. The model had never been run with two holders, two lost disks and a replaced process; it finds the split in 476 states | the simulation, seed 301092 at 4a21367 (`LOGS_AGREE`) | [a lane never has fewer than three voters](never-shrink-a-quorum.md), and clusters of two are refused; `AbsentHolderTest` |
| **Safety.** The split of seed 301092 again, with a wiped disk. In a cluster of two nodes, node 0 hung and was replaced, and the new process caught up. Node 1 then lost its disk. The old process woke and admitted it, and the two went on from the old log, which lacked the committed entries 196 to 201. The check was right: their entry 202 was not on the new machine's disk | the simulation, seed 306305 at 4a21367 (`SAVED_IS_SYNCED`) | the same |
| A leader was paused for 11 s just after its entry 1869 had been synced on two holders and committed by the follower. With `keep=1s`, the other holders had rightly removed that entry when the leader woke and gave its receipt. The check looks for an event's bytes at the time of the receipt, and found them on only one disk. The receipt was true, and nothing was lost | the simulation, seed 304312 at 4a21367 (`SAVED_IS_SYNCED`) | once `keep` has removed an entry, a receipt must be for a copy in it, which was found synced when it was first committed; `LateReceiptTest` |
| A process hung after it had claimed an incarnation in a lane where it was to stand in, and its machine was replaced. It woke, heard of its replacement from one holder, and at once claimed a higher number in that lane. It was then told in another lane that it had been replaced, and the replacement was told so in the first, so both exited | the simulation, seed 310057 at 4a21367 (`NO_HALTS`) | a claim that was overtaken is given up, and every holder must answer again before the next; `UnfinishedClaimTest`. A process that has started also asks its own lane first (`ReplacementCheck`). Two that start at the same time can still stop each other, which loses nothing |
| During a replay, an owner read a stored copy of an id that lay more than two horizons before the new copy, and so could not matter. That read did not hold the frontier back far enough, and `keep` deleted the file first. The owner took that for damage, and computed the partition again. No answer was wrong | the simulation, seed 319084 at 4a21367 (`DAMAGE_IS_REAL`) | such a copy is not read; `DeduplicatorTest` |
| The only active node of a cluster started while its clock was an hour behind. Its three peers were running, but were still joining and so had no say about the time. It believed its clock without waiting for them, took the clock's return for a jump, and waited for `clock accept`. Finals and the joins waited with it | the simulation, seed 307582 at 4a21367 (`RECOVERY`) | a cluster of one can no longer grow, so a joining node always has at least three peers with a say. The simulation's `ClockTrustMonitor` no longer counts joining nodes |
| Two links into one node were broken for good among six nodes, and three other nodes were then removed. That node heard neither of the two that were left, so its finals waited. [The guarantees](../docs/reference/failures.md#nodes) cover one broken link among three nodes | the simulation, seed 319345 at 4a21367 (`RECOVERY`) | `BrokenLinks` mends a link when removals leave more broken than the guarantees cover; `FaultLimitsTest` |
| Two links of one node were broken for good among six nodes, two other nodes were removed, and the node restarted. With its own, it reached two of the four regions that were left, so it could not check its clock and refused events. [The guarantees](../docs/reference/failures.md#nodes) cover one broken link among four nodes, and need a starting node to reach most regions directly | the simulation, seed 300155 at 4a21367 (`RECOVERY`) | `BrokenLinks` mends a link when removals leave more broken than the guarantees cover; `FaultLimitsTest` |
| A stand-in had copied 35 entries of a joining node's lane, and that node was removed before it became active. The stand-in kept the file: it deletes copies once the lane's usual holders have everything, and such a lane has none. This only wastes a little disk space | the simulation, seed 318235 at 4a21367 (`RECOVERY`) | the files of a lane that has no holders in the layout are deleted, and not fetched again; `HistoryTransferTest` |
| The simulation reported a node that was ready, or led a lane, after its disk had hung for 9 s. The disk had in fact hung for 8 s, during which the node stepped aside, then worked for 16 ms, and had then hung for only 1 s more. The node has 5 s to notice | the simulation, seed 316806 at 4a21367 (`HUNG_DISK_STEPS_ASIDE`) | `DiskTrouble` counts from the start of the present hang; `FaultLimitsTest` |
| **Safety.** A node that was restored from a backup revived an old configuration, with a former holder that had been emptied in the meantime. So did a replaced process, in a lane that had three holders throughout | an outside review of dee1ede | [a node is whole only once it has learnt every lane again](never-shrink-a-quorum.md); `OldConfigurationTest` |
| **Safety.** A true `--gone` made a node that was cut off force its stale configuration on a healthy lane | the same | only `--accept-loss` forces, after every other member has answered; `ForcedChangeTest` |
| A leader made an emptied node a voter on a report from when that node last was one, so one more lost disk stranded the lane | the same | only reports count that answer the present pipe; `OldConfigurationTest` |
| **Safety.** A change of holders could finish on one quorum's entries and another's configuration. A replaced learner could become a voter | reasoning, confirmed by the model | [one quorum must have both, and a replacement fences earlier processes](never-shrink-a-quorum.md#what-the-model-found-in-our-first-design); `OldConfigurationTest`, `model/run` |
| **Safety.** After an accepted loss, a holder that was restored from an earlier backup kept entries that the lane had given up | reading the code | only the voters of the forced change itself keep their entries; `ForcedChangeTest` |
| The documents said that `clock_faults` counts wrong clocks in each region. In small regions witnesses span regions, so one wrong clock in each of two could spoil an honest stamp | an outside review | it is stated as a count among a node's witnesses, and `init` and status name such regions; `NarrowedClockTest` |
| With half of the regions gone, restarted nodes could never check their clocks, and `--gone` waited for ever | an outside review | [majorities are taken without nodes that are declared gone](starting-without-a-majority.md); `CheckedClockTest`, `WayOutOfStallsTest` |
| In regions of two nodes, one wrong clock made the region abstain, so three wrong clocks among twelve kept every node from starting | an outside review | a tied region backs each of its readings; `CheckedClockTest` |
| After a power cut with one machine missing, `tidemark_frontier_lag_seconds` was NaN, so no critical alert fired while all finals were stopped. None fired either with every node down, with a partition that no node computed, or while one node kept restarting | an outside review, and then reading the other rules | the lag is the node's uptime until it is known; two new rules; `MetricsTest` |
| The simulation's `ClockTrustMonitor` asked the nodes whether they knew the time, so a node that failed to learn it excused itself | an outside review | it works that out from the simulated machines, links and clocks; `ClockTrustMonitorTest` |
| A node that started just before a lane was forced never became whole, so the removal never ended. It had the survivor's answer from before the force, and did not ask again | random outages played as in `WayOutOfStallsTest`, 9 of 300 | `LaneDirectory` asks all voters again until it has a quorum |
| A directory that was filled at a lane's birth did not show that the lane had run. If all of its holders were then emptied, they took it for new, or `--accept-loss` never forced it | 800 random outages | only an answer counts that shows a leader, and a change of members proves one too; `WayOutOfStallsTest` |
| **Safety.** On folders from 39d4feb, all nodes set their logs aside as damaged and began anew. A final of 1200 became 0, and `audit` passed. The format had changed, and its version had not. A second start overwrote the `.damaged` files | an outside review | [the folder has one format version](unreadable-data.md), which is checked first, and each file that is set aside gets a new name; `JournalTest`, `IncompleteFoldersTest` |
| **Safety.** A newest segment of which nothing could be read was taken for one torn write, and cut to nothing | writing the test for the row above | a start checks `lanes/synced` too; `JournalTest` |
| **Safety.** If every holder's log was damaged in the middle, all fell back, and the lane went on without its later entries | the same | a holder backs no log that ends before a committed entry in what it has set aside; `UnreadableLogsTest` |
| With `keep = 0`, saved history gave 410, and `audit` passed. A recomputation read the scratch archive of the one before it, and took its oldest window for the work of `keep`. Every owner that copied from that node took it over, as it did after a short `keep` on one node | an outside review | [only a node's own `keep` removes a window](unreadable-data.md#who-may-call-a-window-removed); `StandInOwnersTest`, `OwnerStorageTest`, `IncompleteFoldersTest`, the plant `removal-spreads` |
| A holder took a gap in a lane for removed when one holder had removed it and the others lacked it, though a former holder had it | reading, for the row above | every member must have answered; `HistoryTransferTest` |
| A look-up gave 404 for a saved event while its owner read an older page to see whether it was a repeat | an outside review | the look-up waits for that read, or gives 503; `HonestAnswersTest`, the plant `denial-during-repeat-check` |
| The audit's reader took entries that a forged folder claimed, and no segment held, for ones that `keep` had just removed. It listed the folder for each, and allocated 1 GB | a seed of the fuzzer's `journal` target, once the folder had one more file | such entries are damage; `RegressionTest` |
| `members remove --gone` accepted a healthy node that answered and had its data, and removed it with no warning | an outside review | every node surveys the others before it acts, and refuses such a node; the command also asks the named nodes directly; `GoneDisksTest`, `LostDisksTest` |
| `--gone` said nothing when the lost disks had the only copies of older history, and the surviving holders then waited for that history for ever | an outside review | the survey says what each disk lacks. The command names the lanes and the times, and `--accept-loss` gives that history up; [lost-history.md](lost-history.md), `GoneDisksTest` |
| In a cluster of three, `--gone` exited with 1 after it had made finals flow again, because the node could not be removed | an outside review | it waits until the frontier moves, says that the node stays a member, and exits with 0; `LostDisksTest` |
| A forced lane's frontier resumed a second ahead of true time, so with all lanes forced, windows were final before they had ended. No value was wrong | `check/`, promise 9 | the forcer waits that second instead |
| One damaged log in a cluster's first second kept a lane from ever being founded | the simulation | that takes most of its holders' logs, or a damaged directory |
| With noise in every file, a node took its whole log for one torn write, and overwrote it | `check/`, promise 85 | even a garbled mark shows that something was synced; `UnreadableLogsTest` |
| **Safety.** After an accepted loss, an owner that was catching up rejoined its relay's shared feed too soon and missed saved events, also from long before the loss. Stream positions hold the count of losses above the entry number, and were compared as plain numbers | the simulation: `RIGHT_ANSWERS` in 8 of the first 355 seeds that destroy most of a lane's disks, with the next row | at first, counts and numbers were compared apart. Now an owner rejoins by its frontier, and positions are not compared at all ([relay-backlog.md](relay-backlog.md)) |
| **Safety.** A relay that had asked two holders to start at the present took the later start for a continuation of the earlier, if a loss was accepted in between, and skipped the entries between the two | the same | such a stream is opened again, by position; `StreamPositionsTest` |
| A forced lane never got a leader: two voters with short logs were a quorum and chose one of themselves again and again, while its first leader needs the third voter too | the simulation: `RECOVERY` in 4 of 710 such seeds | in a forced lane, the successor is chosen among all voters. Test: `SuccessorTest.aForcedLaneChoosesAmongAllItsVoters`, with the plant `forced-successor-from-a-quorum` |
| A node halted when a forced change made it drop entries whose sync it had already noted, and it then tried to commit one of them | the simulation: `NO_HALTS` in 1 of 355 such seeds | it commits only what it still has |
| A repeated `--gone` silenced the new process of a named node that had come back empty, since a forced change had just made it a voter and it had not yet reported | the simulation: `NO_HALTS` in 2 of 710 such seeds | no voter is marked in the first second after another has joined |
| A leaving node that had left its own lane restarted, and fenced its earlier process in three lanes in which it still voted. To claim above a fence it must be admitted to its own lane, to which nobody invited it any more, so those lanes waited for it for ever | the simulation: `RECOVERY` in 1 of 4,000 seeds | a leaving node claims in its own lane uninvited |
| One log was corrupted in a cluster's first seconds, before some lane had been founded. Its node set the data aside, and the lane was then never founded, so no window became final | the simulation: `RECOVERY` in 3 of 4,000 seeds | one damaged log no longer keeps a lane from being founded |
| **Safety, with two disks lost at once.** A blank voter stopped staying out when it heard that a gone voter ran again, before that one had said that it was blank too. It then elected a stale holder | the simulation, seeds 1011078 and 1015767 | it first hears from that voter; `ForcedChangeTest` |
| `DigestCheck` raised false alarms after a feed had skipped events that a lane had removed. The owner still took the digests of the skipped windows from memory, where they are 0, both while they were a gap and after it was filled. The finals were right. It was hidden while such windows counted as removed | the simulation: `NO_ALARMS` in seeds 1015859 and 1019947 | a digest is taken from memory only from the ledger's present first exact window on, not the one that it had at its start |
| A node that had run with a short `keep` and was started without one said `whole`, and gave 410 for good for what it had removed | the outside check's trial `keep` | a start turns such removals into gaps; `RaisedKeepTest` |
| After `keep` was raised on all nodes, an emptied node never became whole. A recomputation that read a trimmed holder gave 503, though another holder had the events | known limits | all members are asked before windows are given up, and all holders before entries are skipped; `RaisedKeepTest` |
| A holder that had missed entries which all others had removed gave up all its older entries too, whatever its own `keep` | a first version of `RaisedKeepTest` | only the start of a copy is given up on the others' word; `HistoryTransferTest` |
| After days of outage, a node that had run with a short `keep` went on giving 410 for windows that its present `keep` had passed by the clock, but not in running time | the simulation: `KEPT_LONG_ENOUGH` in seed 2018918 | a start takes back what either rule does not justify; `RaisedKeepTest` |
| One scrape read its counters at different moments, so `bench` reported more bytes across regions than in all | `RealRunTest`, on a busy machine | the counters are read in one pass |
| With noise in every file of a data folder, a node started, and deleted or replaced the unreadable files other than its logs | the outside check: promise 85, seed 12 | it refuses to start, and changes nothing; `UnreadableLogsTest` |
| The plant `start-needs-room` patched a line that had moved into the handling of damaged logs, so a start on a full disk no longer ran it | `PlantsTest` found no seed in 10,000 | it patches a place that every start passes |
| Three crashes 7 s apart left a busy lane's recent entries on no running node. A partition stalled for good, and every node said that it was ready | an outside review | [a last copy is fetched eight times as fast](replay-stalls.md), and holders report entries that replays wait for; `ReplayStallsTest`, `HistoryTransferTest`, `MetricsTest` |
| With windows of minutes, a new owner began its replay before the entries that stand-ins had copied, so its windows stayed provisional | an outside review | both take that time from `InfluenceBounds`; `ReplayStallsTest` |
| After a power cut during a change of members, a partition's new owners replayed all history | an outside review | each node saves how far the windows are stored; `ChangingMembersTest` |
| Leaving nodes that voted in each other's lanes restarted, and each fenced its earlier process there. Each then waited to be admitted to its own lane before it claimed in the other's, so all finals stopped for good | the simulation: `RECOVERY` in seed 3011889 | it is enough that the voters of its own lane have saved its claim ([step 20](../docs/internals/lane-protocol.md#learning-every-lane-again)); `ChangingMembersTest` |
| The simulation's fault `SHORT_KEEP` restarted its node up to 2 s after all faults had been ended. The final checks had by then found the node whole, and took its honest "not yet" for a broken promise | the simulation: `RECOVERY` in seed 3005981 | ending all faults does that restart at once; `FaultLimitsTest` |
| A snapshot's patience with a node grew with all the time since the copy began, so each timeout, and above all a pause, made the next wait longer. Nodes were not ready for minutes | the simulation: `RECOVERY` in 3 of 3,000 seeds | it grows only with the time that answered requests took; `SnapshotTest` |
| The first node of a region to return became the stand-in for all the others | reading `Layout`, while designing the slow start | a node that is back has no room to stand in yet; `SlowStartTest` |
| A leader stepped down when its only live follower stalled, though nobody else could be elected | the logs of 48 real machines | it waits 3 s; `FencedLanesTest` |
| A node that got its seat back displaced the stand-in of another node that was not ready yet | the same logs | a stand-in keeps the place of its region's node; `SlowStartTest` |
| A leader that was cut off refused events as `overloaded`, and throttled itself | a simulated cut under load, at 192 nodes | it says `unavailable`; `CutOffLeaderTest` |
| When a cut healed, each stand-in relay that the cut-off node had asked read the lanes again for it | a first version of `FeedRoutingTest` for the backlog | a node that is cut off asks no stand-ins; [relay-backlog.md](relay-backlog.md) |
| A new relay on a node that had been cut off started at the end of that node's stale copy, and read all that it had missed for nobody | `FeedRoutingTest` | it declines a stale start during the cut and just after it. At first it did so only for 15 s, and `FeedRoutingTest` later failed for that ([the review](tests-and-luck.md)) |
| Every start in a cluster of 400 connected the node to nearly all others | runs on 400 machines (measured from outside) | `LaneDirectory` asks more slowly; [failing-over.md](failing-over.md) |
| Nodes that had joined, and had no producers, saw no events in any role. Their lanes rested, and every window's pairs were 160 ms later | the simulation, with `--fault ADD_NODES` | [gossip tells whether there are events](the-usual-window.md); `AbsenceTest` |
| `bench` reported negative times for some stages, because a node went on reporting its delay in a role that it had had only during the start | reading a report | `Milestones` leaves out windows older than the node's last 31; `MilestonesTest` |
| While a producer kept a hold, a restarted node never got ready: `ReplayPace` took the late finals for overload, and replayed more slowly than real time | a restart under a hold of 10 s, from outside | [snapshots](snapshots.md), and no pacing; `SnapshotTest` |
| The simulation searched for settled events at the very moment at which the end of a short `keep` restarted a node, and took its "catching up" for a failure | the simulation, seed 2286 | ending all faults does that restart at once, as for seed 3005981 |
| The intake throttle counted its first allowance from time 0. Where the loop's clock read less than that, it began with a debt of days, and a producer that kept trying was refused for good | the first seeds with an overload, 4 of 300 | it counts from its own start; `IngestThrottleTest` |
| The simulation did not know that a start refuses a folder in which nothing is readable, and took that for a halt | seed 159, which flipped bytes in every record of a log of 155 bytes | such a folder is emptied, as the refusal advises, if it was corrupted and has at most 512 bytes of logs |
| With one owner dead, a subscriber often had no live owner standing by: it never noticed that its second was dead, and counted a suspect as one of its two. The next death cost 644 ms, and now 338 | the simulation, with `--fault ATTRITION` | an owner that stands by is heard out, and suspects don't count; `HedgedReadsTest` |
| **Safety, with an accepted loss.** A forced change kept only what the surviving voters had, and made a learner drop 65 more committed entries. The operator is told that the loss begins after the longest copy on any node | the simulation: `LOGS_AGREE` in seed 4009579 | a learner or former holder that is ahead of all voters becomes the first voter; `ForcedChangeTest` |
| Nodes that joined opened their feeds before gossip had told them where the present was, and had all lanes read from their start for 3 s. At 400 nodes that took every node to a full core | on 400 virtual machines: a window of 796 ms when eight nodes were added | a node without partitions waits for that news, and starts at the frontier; `FailureCostTest` |
| After a flood, replays filled the network cards, so streams were late and every stand-in was asked. Each sent the whole backlog, which kept them late: 86% of the feeds' bytes were duplicates, and lanes lost their leaders for over 30 s | the simulation: `RECOVERY` in seed 6007736 | the stand-ins below a stream that is on time and sends a backlog are let go at once (1.75 MB of duplicates became 49 KB); `FeedRoutingTest` |
| A flood left 7 s of messages queued on a slowed machine's network card, and 35 s after healing the queue was 10 s. That node asked stand-ins for streams that only its own queue made late, and sent snapshot chunks that came too late to be taken | the simulation: `RECOVERY` in seed 6000800 | [flow control for streams](stream-flow-control.md), and a node allows for [its own delay](own-delay.md); `FeedRoutingTest`, `SnapshotTest` |
| After a flood, late streams ask every stand-in. Where the relays' backlog is only a few bytes, each of those opens a private merge, which in turn asks every holder of every lane. Feed messages grew from about 3,000 to 60,000 a second on 13 nodes, with up to 690 streams from one node, and network cards queued for up to 14 s. Lanes then lose their leaders, and their copies can't catch up. Credit counted only bytes of events, so it did not limit these mostly empty messages | the simulation: `RECOVERY` in seeds 6009636 and 6019991 | credit counts messages too, and stand-ins are tried in turn ([stream-flow-control.md](stream-flow-control.md)); `FeedRoutingTest`. These had not cured it: a cap of two relays, a doubling wait between stand-ins, and asking none during a sound backlog. Waiting 3 s before any stand-in did, but would delay takeovers as long |
| The same collapse in a cluster of nine, which stayed stalled 30 s after healing. Every owner asked all five relays of each row. Owners were short of memory and the backlog was drawn at 22 bytes, so most of those feeds got a private merge, which asked all five holders of each lane. The count of streams went from about 130 to 2,300. Their messages, nearly all empty and so not limited by credit, kept three network cards 2 to 6 s behind, and lanes kept losing their leaders | the simulation: `RECOVERY` in seed 6003504 | the same |
| Five more flooded clusters, all with `replicas = 5`, had not recovered 30 s after healing. Feeds from stand-ins kept up to three network cards 4 to 14 s behind: mostly with empty messages in three seeds, and with copies of the flood's events in 7013257 and 7019965 | the simulation: `RECOVERY` in seeds 7005362, 7013257, 7018393, 7018838 and 7019965, at 5dc6bce | [flow control for streams](stream-flow-control.md), and a node allows for [its own delay](own-delay.md); `FeedRoutingTest` |
| `bench` could report a negative part in `totals_breakdown_ms`. It takes each stage from the node where that comes last, and a final may not wait for that node | timing 48 nodes | a stage that is later than a following one is left out, and its part is null; `BreakdownTest` |
| After a flood, copies of its events kept up to three relays' network cards 2 to 4 s behind until the run ended, 30 s after healing, so a node never finished leaving | the simulation: `RECOVERY` in seed 8002027, at 8cf4e82 | a node allows for [its own delay](own-delay.md). The queues then peak at about 2 s, and are gone 23 s after healing; `FeedRoutingTest` |
| An owner that began a partition just as a lane closed never counted as caught up, so three nodes never finished leaving. The row's last mark said that its lanes were closed, but not that the relay was current, and no mark follows that one | the simulation: `RECOVERY` in seed 64, after a change to the network moved its timing | a closed row counts as caught up; `RowFeedsTest` |
| A relay's wait for other holders was stretched by `pace` twice, so it took 9 s and not 3 s at a pace of 3 | listing [the engine's times](base-times.md) | it is stretched only by the feeds' loop |
| The last partition of a cluster was never copied, yet its owner said that it was whole, if the layout had more partitions than the setting | the simulation: `RECOVERY` in 5 of 300 seeds, before [the change](segments.md) was merged | history goes by the layout |
| The audit never ended if an archive's first segment had been emptied: it stepped through the damage one window at a time, from the beginning of time | `AuditTest`, after archives became [segments](segments.md) | a missing block's damage reaches to the next block |
| The one scrubber read every archive again every 10 s, in steps that the simulator did not scale, which doubled a calm cluster's reads | `FailureCostTest` | archives are scrubbed every 10 minutes, as before, and the step is a `SizeLimit` |
| A part of a benchmark that started after the measured period reported CPU, messages and bytes that were far too low | looking for the cause of [a failed test](tests-and-luck.md#a-review-of-the-tests-that-changed-with-the-renaming-the-detours-and-the-client-on-netty) | those figures are null |
| A stand-in copied up to a whole chunk of old entries at once and outside the throttle, since a gap counted as recent if its end was, and a piece was a whole file. No answer was wrong, but in a young cluster the stand-ins then had a lane's whole past. So `members remove --gone` rightly accepted the loss of its first three holders | the outside check: promise 82 in the trial `gone`, seed 21 | a stand-in's fetch says when recent history begins, and the source cuts the piece at that block; `HistoryTest` |
| For the same reason, a replay found entries that should have been on dead nodes only, and rightly gave its finals | the outside check: promise 95 in the trial `replay`, seed 21 | the same |
| A relay that was back from a long cut waited 2 s for its own stale copy of a lane, and then had all three holders send it the same backlog | `FeedRoutingTest.aRelayThatWasCutOffDoesNotReadWhatItsOwnersNoLongerNeed`, with 2.07 times the calm reading against its limit of 2 | a relay that is that far behind asks the holders in turn, and reads 1.84 times as much. The test is unchanged |
| After a power cut, a damaged entry that no chunk had yet cost the rest of the journal, for all lanes. With such damage on two or three holders, a lane waited for an operator, or went on without its last saved event | a review of [the chunks](chunks.md#a-damaged-entry-that-no-chunk-has-yet), with stories that the old code passes | only the damaged bytes are fetched, and the rest is taken back; `UnreadableLogsTest` |
| That fix at first stalled a lane whose damaged entry had reached no other holder | the simulation with many more disk faults, in 3 of 800 seeds, before it was merged | the entry is given up once all other holders lack it; `UnreadableLogsTest` |
| And it stalled if the power failed again before the start had written the other lanes' entries anew | 1 of 240 random stories with several damaged entries on every node, before it was merged | every lane takes its entries back from the set-aside copy; `UnreadableLogsTest` |
| While a follower could sync its journal but not write its chunks, as when descriptors run out, other nodes' entries piled up in its memory without limit | the same review | the journal waits for the chunks; `JournalTest` |
| A failure to run `chronyc` that had no message would have ended the polling of chrony for good, and silently | [NullAway](static-analysis.md), by reading; never seen | the exception's name stands in for its message |
| The simulator crashed in 200 of 20,160 seeds when a client asked a machine that had never started | a sweep of seeds, after [a null was replaced by an exception](static-analysis.md) | `SimulatedMachine.findHost` |
| A failed read of an archive's open file, mark or coverage ended the node's start, although an archive can be copied or computed again. Two tests had been changed so that reads failed only later | a review of [the changed tests](tests-and-luck.md) | the archive is loaded later, and until then is neither changed nor reported, and its partition waits in a group of its own; `OwnerStorageTest`, `HistoryTest`, `DiskTroubleTest` |
| A former owner kept an open segment for ever if that covered no window, as when it had been stopped in the middle of the segment's first window. Only what covered positions counted as files to free | the simulation, in 3 of 20,160 seeds: 8301290, 8305050 and 8319955 | an open file counts whatever it covers; `HistoryTest.aFormerNodeFreesAnOpenFileThatCoversNothing` |
| On a small grid, pairs that missed the last early step by 1 ms waited 19 ms for the next. It was no new slowdown: the calm run had stopped missing that step | `AbsenceTest.aRegionThatStaysAwayHardlyDelaysTheUsualWindow`, with 41 ms added against its limit of 40 | [steps of 10 ms until 110 ms after a window's end](frontier-steps.md#shorter-steps-for-wide-stamps-on-a-small-grid), and 25 ms added. The test is unchanged |
| Each read of a lane fetched a whole block of up to 256 KB, however small `LANE_READ_BYTES` was. Where one event stood for thousands, a read of 586 bytes took 100 ms, and a recomputation ran hardly faster than the clock. Real nodes read 1 MB at a time, and were not affected. We first suspected the throttle, and then the order in which gaps are filled | the simulation: `RECOVERY` in seed 8314595, which was slow and not stuck | a block ends at the size of one read; `JournalTest` |
| A former owner decided to free its archives while its disk hung, and then became a stand-in again. When the disk came back, the old decision deleted windows from which the new shard had just recovered. The shard took that for damage, and its partitions started again. Nothing was lost, since the owners had those windows | the simulation, in 1 of 20,000 seeds: `DAMAGE_IS_REAL` in 8401234 | a shard claims its archive before it reads it, which cancels a release that was decided earlier; `HistoryTest.aReleaseThatWaitsForTheDiskIsCancelledByAClaim` |
| The check called a commit unsynced that two disks had synced. A node that was still joining was removed at once, as its lane saves no event, and its disk was destroyed. 6 ms later a follower that had not heard of this committed an entry without events, on its own sync and that node's. The check looked at the emptied disk. We first suspected the journal's checkpoints | the simulation: `SAVED_IS_SYNCED` in seed 8417478, 1 of 20,000. A copy of the disk from just before its destruction had the entry | the check was wrong. In such a lane, and in no other, a destroyed disk counts with what it had synced; `AbandonedLaneTest`. Receipts are judged as before |
| Behind two one-way cuts, a lane's leader and its home sent through different proxies. The leader allowed only for its own, near one, so the home always seemed to lag, and never got its lane back | the simulation: `RECOVERY` in seed 8529739 | the round trip counts the way by which the peer's messages come too; `ForwardingNetworkTest` |
| After a flood, a node that had been nine times slower was called away and back until 12 s after healing. It got its seat in its own lane back after 24 s, and did not lead it after 30. | the simulation: `RECOVERY` in seed 8663100, at 33bbe359 | [it remembers its own delay](bugs/flood-seed-8663100.md) |
| **Open.** On six nodes at 2,000,000 events a second, CPU per event is 21% higher than at e2f38a3 | [timing alternately](one-mechanism.md#nor-did-it-keep-its-speed-on-few-nodes) | |

## One file for each later bug

From a close reading of b356b388, from testers, and from attacks on the fixes. Each file says who found it. [The known issues](../README.md#known-issues) name those that are open.

- [404-before-changes-are-known](bugs/404-before-changes-are-known.md): Feeds that might lack a new lane could vouch for a 404
- [404-while-a-lane-is-in-doubt](bugs/404-while-a-lane-is-in-doubt.md): A look-up denied a saved event while its lane was in doubt
- [abandoned-bodies](bugs/abandoned-bodies.md): Bodies whose client had gone stayed queued
- [accept-loss-after-outage-expires-history](bugs/accept-loss-after-outage-expires-history.md): After an outage longer than `keep`, an accepted loss made all earlier windows 410
- [accept-loss-exits-1](bugs/accept-loss-exits-1.md): A repeated `--accept-loss` exited with 1 if the nodes had finished without it
- [accept-loss-hides-the-remedy-for-damage](bugs/accept-loss-hides-the-remedy-for-damage.md): `--accept-loss` waited for damaged journals, and did not say what to do
- [accept-loss-never-returns](bugs/accept-loss-never-returns.md): `--gone --accept-loss` never returned if all three holders came back empty
- [accept-loss-splits-members](bugs/accept-loss-splits-members.md): After an accepted loss, nodes kept different lists of members
- [accept-loss-waits-for-a-later-gap](bugs/accept-loss-waits-for-a-later-gap.md): `restore --accept-loss` kept waiting after the cold store had lost several objects
- [accept-loss-waits-for-removed-node](bugs/accept-loss-waits-for-removed-node.md): `--gone --accept-loss` waited for a node that had been removed long before
- [accepted-loss-overlooks-the-cold-store](bugs/accepted-loss-overlooks-the-cold-store.md): After an accepted loss, owners computed windows again that the cold store had whole
- [accepted-loss-skips-store-of-other-nodes](bugs/accepted-loss-skips-store-of-other-nodes.md): An accepted loss dropped stored events if the first node did not see the store
- [add-if-not-exists-minds-case](bugs/add-if-not-exists-minds-case.md): `ADD IF NOT EXISTS CARD` was refused beside `card`
- [add-writes-unloadable-file](bugs/add-writes-unloadable-file.md): `members add` wrote a cluster file from which no node started
- [added-member-shut-out-after-moves](bugs/added-member-shut-out-after-moves.md): An added member that was down while the founders moved was shut out for good
- [alert-comes-twice](bugs/alert-comes-twice.md): One node gave an alert twice if two keys had the same hash
- [alerts-from-before-from-after-a-failover](bugs/alerts-from-before-from-after-a-failover.md): `views alerts --from T` printed alerts from before T after a failover
- [alerts-source-hides-gap](bugs/alerts-source-hides-gap.md): The Kafka source of alerts skipped alerts that `keep` had removed
- [alerts-source-skips-replaced-views](bugs/alerts-source-skips-replaced-views.md): The Kafka source skipped the alerts of a replaced view
- [alerts-source-writes-a-false-start](bugs/alerts-source-writes-a-false-start.md): A new source of alerts wrote a start, and then skipped windows after it
- [archive-slices-of-all-partitions](bugs/archive-slices-of-all-partitions.md): Every partition could read 8 MB at once to store a window
- [ask-names-wrong-partition](bugs/ask-names-wrong-partition.md): An ask for a key that named the wrong partition got final zeros
- [audit-aborts-when-a-folder-is-deleted](bugs/audit-aborts-when-a-folder-is-deleted.md): A data folder that was deleted during an audit ended it
- [audit-believes-a-stopped-folders-cold-claims](bugs/audit-believes-a-stopped-folders-cold-claims.md): The audit believed what a stopped node's folder says of the cold store
- [audit-blames-a-reseated-lane](bugs/audit-blames-a-reseated-lane.md): The audit found damage in a reseated lane
- [audit-blames-either-side-of-a-tie](bugs/audit-blames-either-side-of-a-tie.md): The audit could blame the sound one of two copies
- [audit-calls-a-full-disk-damage](bugs/audit-calls-a-full-disk-damage.md): An audit that could not write its export exited as if it had found damage
- [audit-calls-an-outage-damage](bugs/audit-calls-an-outage-damage.md): `audit --url` called sound history damaged while the cold store was down
- [audit-exports-share-a-file](bugs/audit-exports-share-a-file.md): The audit wrote both exports to one file, and exited with 0
- [audit-fails-a-right-stream-across-a-replacement](bugs/audit-fails-a-right-stream-across-a-replacement.md): The audit failed a right file of alerts across a replacement
- [audit-fails-after-freed-archive](bugs/audit-fails-after-freed-archive.md): The audit failed for good after rot in a freed archive
- [audit-fails-after-power-cut](bugs/audit-fails-after-power-cut.md): The audit called finals that a power cut had torn damage
- [audit-fails-for-an-accepted-loss-in-the-store](bugs/audit-fails-for-an-accepted-loss-in-the-store.md): `audit --cold` failed for good after the loss of an object was accepted
- [audit-fails-for-good-after-keep-is-raised](bugs/audit-fails-for-good-after-keep-is-raised.md): The audit failed for good once `keep` had been raised
- [audit-fails-for-good-after-power-cut-of-stand-in](bugs/audit-fails-for-good-after-power-cut-of-stand-in.md): The audit failed for good after a stand-in had lost power
- [audit-fails-on-new-owner-under-hold](bugs/audit-fails-on-new-owner-under-hold.md): Under a hold, the audit still called a newly added node damaged
- [audit-fails-on-new-owner](bugs/audit-fails-on-new-owner.md): The audit called a newly added node damaged
- [audit-files-signal-for-each-window](bugs/audit-files-signal-for-each-window.md): With a long `within` or `max_uncertainty`, the audit filled memory and disk
- [audit-finds-damage-where-cold-history-ends](bugs/audit-finds-damage-where-cold-history-ends.md): The audit of a running cluster reported damage where a node's cold history ends
- [audit-forgets-damage-when-logs-vanish](bugs/audit-forgets-damage-when-logs-vanish.md): The audit forgot damaged finals if the logs beside them vanished
- [audit-of-a-running-cluster-never-ends](bugs/audit-of-a-running-cluster-never-ends.md): `audit --url` could report false damage, or never end, after an accepted loss
- [audit-of-flood-exhausts-heap](bugs/audit-of-flood-exhausts-heap.md): The audit of a flooded window ran out of memory
- [audit-overwrites-its-checkpoint](bugs/audit-overwrites-its-checkpoint.md): An export overwrote the audit's checkpoint, or its given-up events
- [audit-passes-after-lane-is-lost](bugs/audit-passes-after-lane-is-lost.md): The audit called the logs whole after a lane had lost all of its entries
- [audit-passes-an-emptied-store](bugs/audit-passes-an-emptied-store.md): `audit --cold` passed a store that had lost all its history
- [audit-skips-finals-found-later](bugs/audit-skips-finals-found-later.md): The audit did not compare finals that it found at its second look
- [audit-takes-a-removed-gap-for-damage](bugs/audit-takes-a-removed-gap-for-damage.md): An audit takes what keep has removed for damage, if older history has come back
- [audit-walks-idle-time](bugs/audit-walks-idle-time.md): The audit did not end on a stored window that can't be decoded
- [awaited-record-is-called-future](bugs/awaited-record-is-called-future.md): A record under 5 s ahead could get an `in-the-future` letter after the intake had waited for it
- [backup-across-a-loss-spoils-all-history](bugs/backup-across-a-loss-spoils-all-history.md): A backup that spanned an accepted loss restored wrongly
- [backup-across-failovers-gives-up-stored-history](bugs/backup-across-failovers-gives-up-stored-history.md): Failovers during a backup passed for a forgotten loss
- [backup-of-earlier-cluster-is-accepted](bugs/backup-of-earlier-cluster-is-accepted.md): A backup of an earlier cluster with the same `id` was accepted
- [backup-of-format-8-passes-for-current](bugs/backup-of-format-8-passes-for-current.md): A backup of 926ea8bf that was restored with `cp -r` gave final zeros
- [backup-older-than-keep-hangs-restore](bugs/backup-older-than-keep-hangs-restore.md): With a cold store, the restore of a backup that was older than keep did not end
- [backup-restore-takes-an-older-description](bugs/backup-restore-takes-an-older-description.md): A restore from backups gave up stored finals if the store had lost a description
- [bad-clock-backdates-sql](bugs/bad-clock-backdates-sql.md): A new `HAVING` graded windows that had ended before it was sent
- [bench-cannot-settle-its-doubts](bugs/bench-cannot-settle-its-doubts.md): The benchmark's check called events lost and doubled, since it could not settle its doubts
- [binary-ask-withdrawn-too-soon](bugs/binary-ask-withdrawn-too-soon.md): A read that took over 12 s was never answered in the binary protocol
- [blank-learner-hides-a-loss](bugs/blank-learner-hides-a-loss.md): A blank learner made the named loss too short
- [borders-of-a-closing-window-exhaust-heap](bugs/borders-of-a-closing-window-exhaust-heap.md): A window with millions of long keys in many partitions ended a small node as it closed
- [broken-python-stream-passes-for-ended](bugs/broken-python-stream-passes-for-ended.md): A Python stream that had raised looked complete at the next call
- [broker-down-in-a-rebalance-fails-the-sink](bugs/broker-down-in-a-rebalance-fails-the-sink.md): A broker that was down in a rebalance failed the sink for good
- [busiest-empty-without-a-window](bugs/busiest-empty-without-a-window.md): The busiest keys were an empty list while a partition had no final window
- [busiest-mixes-windows](bugs/busiest-mixes-windows.md): One list of the busiest keys had results of two windows
- [ca-reads-commented-out-certificate](bugs/ca-reads-commented-out-certificate.md): `--ca` read certificates that were commented out
- [ca-reads-one-certificate](bugs/ca-reads-one-certificate.md): `--ca` trusted only the first certificate of a bundle
- [ca-refuses-file-with-key](bugs/ca-refuses-file-with-key.md): `--ca` refused a file with a certificate and a private key
- [cast-check-refuses-valid-payments](bugs/cast-check-refuses-valid-payments.md): A check for casts refused valid payments
- [cast-hides-numbers-over-64-bits](bugs/cast-hides-numbers-over-64-bits.md): `Cast` hid that `JsonConverter` had cut a number to 64 bits
- [cast-key-hides-numbers-over-64-bits](bugs/cast-key-hides-numbers-over-64-bits.md): A record's own key of over 64 bits counted under another key
- [catch-up-exhausts-heap](bugs/catch-up-exhausts-heap.md): The catch-up after a stall ran a node out of memory
- [catch-up-refuses-events](bugs/catch-up-refuses-events.md): Catching up got new events refused
- [catching-up-seed-5601348](bugs/catching-up-seed-5601348.md): A wiped node stays catching up
- [chart-gives-added-nodes-no-pod](bugs/chart-gives-added-nodes-no-pod.md): The Helm chart gave an added node no pod
- [check-alerts-excuses-a-replaced-views-alerts](bugs/check-alerts-excuses-a-replaced-views-alerts.md): `--check-alerts` passed a file that lacked a replaced view's last window
- [check-alerts-passes-missing-alerts](bugs/check-alerts-passes-missing-alerts.md): `audit --check-alerts` passed a file that lacked alerts of a view that was later replaced
- [check-demands-withheld-windows](bugs/check-demands-withheld-windows.md): The promise check demanded finals that an accepted loss must withhold
- [check-outlives-preview-window](bugs/check-outlives-preview-window.md): A check that ended after a preview had given up its window halted the node
- [check-overlooks-a-join-dated-ahead](bugs/check-overlooks-a-join-dated-ahead.md): The simulation's check asked a node that had not been started
- [checked-exception-skips-results](bugs/checked-exception-skips-results.md): A listener's checked exception still skipped that alert or final
- [checker-forbids-losing-the-end-of-a-move](bugs/checker-forbids-losing-the-end-of-a-move.md): The simulator demanded a change that every disk had lost
- [checker-misses-an-entry-in-the-cold-store](bugs/checker-misses-an-entry-in-the-cold-store.md): The simulator looked only on disks for the entry of a late receipt
- [checker-owes-a-view-that-a-lost-statement-ended](bugs/checker-owes-a-view-that-a-lost-statement-ended.md): The simulator expected a view from a node that knew of its end
- [checker-reads-only-the-parents-manifest](bugs/checker-reads-only-the-parents-manifest.md): The simulator judged a node with a new identity by its parent's manifest
- [checker-refuses-final-beside-incomplete](bugs/checker-refuses-final-beside-incomplete.md): The simulator refused a right final alert beside another partition's incomplete ones
- [checkpoint-omits-field-names](bugs/checkpoint-omits-field-names.md): A forger could swap `payer` and `payee`, and the checkpoint still held
- [checkpoint-passes-rejected-statement](bugs/checkpoint-passes-rejected-statement.md): A rejected statement could be passed off as accepted, and the checkpoint held
- [checkpoint-passes-without-a-closed-lane](bugs/checkpoint-passes-without-a-closed-lane.md): A checkpoint passed a history that lacked all of a removed member's events
- [chosen-parent-loses-its-past](bugs/chosen-parent-loses-its-past.md): A parent that was chosen over its heir lost all of its past
- [chrony-edit-passes-for-in-force](bugs/chrony-edit-passes-for-in-force.md): A `maxslewrate` that chronyd had never read was taken to be in force
- [chrony-polling-ends](bugs/chrony-polling-ends.md): A passing lack of descriptors made a node refuse events for good
- [client-accepts-another-cluster](bugs/client-accepts-another-cluster.md): The Java client took another cluster's node for its own
- [client-ignores-a-restored-cluster-with-fewer-nodes](bugs/client-ignores-a-restored-cluster-with-fewer-nodes.md): After a restore to fewer nodes, a running client never learnt anything again
- [client-keeps-dead-connections](bugs/client-keeps-dead-connections.md): The Java client's reads never gave up a connection that had silently died
- [client-refuses-file-with-key](bugs/client-refuses-file-with-key.md): The Java client refused a file with a certificate and a private key
- [client-seldom-tries-its-seeds](bugs/client-seldom-tries-its-seeds.md): A client was slow to find a cluster whose addresses had all changed
- [clock-in-a-comparator-halts-nodes](bugs/clock-in-a-comparator-halts-nodes.md): A sort that read the clock halted nodes of a large cluster
- [clock-step-back-idles-a-lane](bugs/clock-step-back-idles-a-lane.md): A clock that stepped back a little left a lane without events standing for 100 ms
- [closed-shard-keeps-the-memory-for-reads](bugs/closed-shard-keeps-the-memory-for-reads.md): An owner that started a partition again never answered a long read again
- [closing-alert-names-a-version-with-other-values](bugs/closing-alert-names-a-version-with-other-values.md): A closing alert may still name a version that never had a window (open)
- [closing-alert-names-a-version-without-windows](bugs/closing-alert-names-a-version-without-windows.md): A closing alert named a version that never had a window
- [closing-client-halts-a-restart](bugs/closing-client-halts-a-restart.md): A client that hung up during an accepted loss halted its node
- [closing-window-exhausts-heap](bugs/closing-window-exhausts-heap.md): A window with many long keys ran a node out of memory as it closed
- [cold-block-reaches-into-local-windows](bugs/cold-block-reaches-into-local-windows.md): A list of events failed where cold history met local history
- [cold-lists-exhaust-heap](bugs/cold-lists-exhaust-heap.md): Several lists of a very large cold window could end a small node
- [cold-look-ups-exhaust-heap](bugs/cold-look-ups-exhaust-heap.md): Look-ups in a large window of the cold store ran a node out of memory
- [cold-nodes-refuse-events](bugs/cold-nodes-refuse-events.md): Nodes that have just started refuse events that warm ones take
- [cold-reads-exhaust-heap](bugs/cold-reads-exhaust-heap.md): Reads of a large window from the cold store ran a node out of memory
- [cold-reads-wait-for-each-other](bugs/cold-reads-wait-for-each-other.md): Reads of cold windows waited up to 24 s for each other
- [cold-restore-needs-every-founder](bugs/cold-restore-needs-every-founder.md): A restore from the cold store never ended if one founder had no machine
- [cold-store-only-copy](bugs/cold-store-only-copy.md): Pieces were not read back before their files went, and nothing mended the store
- [commented-out-authority-trusted-on-jdk-25](bugs/commented-out-authority-trusted-on-jdk-25.md): On JDK 25, an authority that was commented out was still trusted
- [configure-back-is-ignored](bugs/configure-back-is-ignored.md): `configure` with the old values did nothing, and the change that it should take back took effect
- [configure-deletes-last-files](bugs/configure-deletes-last-files.md): `configure` deleted the last files of windows that the store had lost
- [copy-on-xfs-spoils-the-markers](bugs/copy-on-xfs-spoils-the-markers.md): After a copy of its folder on the same XFS, a full node again kept restarted nodes out
- [costly-views-delay-totals](bugs/costly-views-delay-totals.md): Far too many costly views delay totals, and get events refused
- [costly-views-stop-nodes](bugs/costly-views-stop-nodes.md): Costly views exhausted the heap of every node, and could keep half of a disk for good
- [credit-of-a-sink-without-partitions](bugs/credit-of-a-sink-without-partitions.md): A node without partitions gave more credit than its budget had
- [csv-cut-in-last-cell](bugs/csv-cut-in-last-cell.md): `send` saves a CSV file that was cut inside its last cell
- [cut-deletes-entries-without-a-copy](bugs/cut-deletes-entries-without-a-copy.md): A cut deleted committed entries without a copy in `given-up/`
- [cut-off-intake-keeps-its-partitions](bugs/cut-off-intake-keeps-its-partitions.md): An intake that was cut off from the cluster kept its partitions
- [cut-off-node-never-gossips-again](bugs/cut-off-node-never-gossips-again.md): A node that was cut off during a restore stayed away for good
- [cut-off-owner-wins-after-a-loss](bugs/cut-off-owner-wins-after-a-loss.md): After an accepted loss, a cut-off owner's old answer beat fresh ones
- [cut-off-survivor-gives-final-zeros](bugs/cut-off-survivor-gives-final-zeros.md): After an accepted loss, all that a cut-off survivor had missed was read as final zeros
- [damage-in-the-last-write](bugs/damage-in-the-last-write.md): Damage to the journal's last write passed for a tear
- [damage-takes-a-lane-behind-its-record](bugs/damage-takes-a-lane-behind-its-record.md): No record ended a lane that damage had taken back behind an earlier record
- [damaged-keys-count-a-file-twice](bugs/damaged-keys-count-a-file-twice.md): A file counted twice after a restore, if its table of keys was damaged
- [damaged-lane-object-stops-uploads](bugs/damaged-lane-object-stops-uploads.md): A read of a damaged lane object stopped that lane's uploads
- [damaged-manifest-write-stops-uploads](bugs/damaged-manifest-write-stops-uploads.md): One garbled manifest stopped its series for good
- [damaged-start-loses-votes](bugs/damaged-start-loses-votes.md): A second power cut after a damaged start lost votes
- [data-row-taken-for-header](bugs/data-row-taken-for-header.md): A valid payment was taken for a header
- [dead-chronyd-slews-past-the-bound](bugs/dead-chronyd-slews-past-the-bound.md): The clock's bound grew more slowly than a slew that chronyd had left running
- [dead-peer-connection-never-redialled](bugs/dead-peer-connection-never-redialled.md): A connection that delivered nothing was never replaced
- [deep-index-outgrows-the-cold-cache](bugs/deep-index-outgrows-the-cold-cache.md): A reader fetched the whole index again for each block of the cold store
- [deep-rule-overflows-once-compiled](bugs/deep-rule-overflows-once-compiled.md): A deep rule overflowed a small stack once its code was compiled
- [deleted-parent-stops-uploads](bugs/deleted-parent-stops-uploads.md): Deleting an ended parent's folder stops its heir's uploads
- [deleted-topic-hangs-the-sink](bugs/deleted-topic-hangs-the-sink.md): A topic that was deleted during a rebalance hung the sink
- [deleted-topic-leaves-a-hold](bugs/deleted-topic-leaves-a-hold.md): Deleting one of a Kafka sink's topics often left a hold that stopped all finals
- [demo-ends-without-audit-on-signal](bugs/demo-ends-without-audit-on-signal.md): After Ctrl-C, the demo crashed before its audit
- [digest-forgeable](bugs/digest-forgeable.md): A producer can give two lists of pairs one digest
- [digest-holds-all-repeats](bugs/digest-holds-all-repeats.md): A snapshot's digest held all repeats of a window at once
- [digests-read-the-cold-store](bugs/digests-read-the-cold-store.md): Owners read all cold history again and again, to compare it with itself
- [direct-buffer-for-each-write](bugs/direct-buffer-for-each-write.md): A slow disk cost a megabyte of direct memory for each waiting write, for good
- [disk-filled-by-another-program-blocks-a-restart](bugs/disk-filled-by-another-program-blocks-a-restart.md): A disk that another program had filled kept a restarted node out
- [distinct-count-of-a-busy-key-ends-owners](bugs/distinct-count-of-a-busy-key-ends-owners.md): `COUNT(DISTINCT)` of one busy key ran its owners out of heap
- [duplicate-notices-lack-founding-number](bugs/duplicate-notices-lack-founding-number.md): A replacement that met its old process took a made-up founding number
- [duration-not-read-back](bugs/duration-not-read-back.md): Some durations were accepted, and could not be read back
- [early-pairs-restart-a-partition](bugs/early-pairs-restart-a-partition.md): A partition began the pairs of a window that it had given up, and started again
- [emptied-cluster-gives-final-zeros](bugs/emptied-cluster-gives-final-zeros.md): Nodes that all started on empty folders gave final zeros
- [emptied-files-stall-with-no-diagnosis](bugs/emptied-files-stall-with-no-diagnosis.md): Folders of empty files stalled, and `status` saw no risk
- [emptied-home-stays-unready](bugs/emptied-home-stays-unready.md): A home behind a broken link never got its lane back
- [emptied-lane-is-founded-again](bugs/emptied-lane-is-founded-again.md): A lane whose emptied holders started first began again
- [emptied-node-denies-a-view](bugs/emptied-node-denies-a-view.md): A node with an empty disk said that a live view did not exist
- [emptied-node-trusts-lost-object](bugs/emptied-node-trusts-lost-object.md): An emptied node was `whole` without files that only its peers had
- [emptied-nodes-ignore-removed-list](bugs/emptied-nodes-ignore-removed-list.md): Emptied nodes founded the cluster anew, though their file listed a removed node
- [emptied-participant-is-seated-by-old-record](bugs/emptied-participant-is-seated-by-old-record.md): Nodes that were emptied after a loss took their seats from its record, and gave final zeros
- [emptied-while-running](bugs/emptied-while-running.md): A node whose folder was emptied gave receipts for a journal that no longer existed
- [empty-node-carries-a-rehearsals-changes](bugs/empty-node-carries-a-rehearsals-changes.md): An empty node carried a rehearsal's changes to the real cluster
- [end-of-span-skips-new-views-first-alerts](bugs/end-of-span-skips-new-views-first-alerts.md): A stream with `to` skipped the first window of a view that replaced its own
- [ended-alert-stream-reopens](bugs/ended-alert-stream-reopens.md): An ended stream of alerts was reopened by a node that was a little behind
- [ended-query-keeps-closed-shard](bugs/ended-query-keeps-closed-shard.md): An answered query kept a closed shard on the heap, and a catch-up ran out of memory
- [ended-views-stop-a-cluster-with-keep](bugs/ended-views-stop-a-cluster-with-keep.md): With `keep`, thousands of ended views blocked every node's loop
- [engine-restart-keeps-memory](bugs/engine-restart-keeps-memory.md): The restart of an engine kept the old one on the heap, and the leases of its open calls
- [event-list-not-marked-provisional](bugs/event-list-not-marked-provisional.md): A window's list of events did not say whether it was final, and a final one could list a repeat
- [evicted-frames-stay-queued](bugs/evicted-frames-stay-queued.md): The frames of a connection that had to give way stayed in memory
- [exactly-once-source-has-no-first-offset](bugs/exactly-once-source-has-no-first-offset.md): An exactly-once source forgot with which view it had begun
- [expired-window-looks-like-a-cold-backlog](bugs/expired-window-looks-like-a-cold-backlog.md): An expired window looked like a backlog of the cold store
- [export-counts-a-repeat-after-a-loss](bugs/export-counts-a-repeat-after-a-loss.md): After a loss of older history, an export counted a resend whose first copy was lost
- [export-drops-a-confirmed-event](bugs/export-drops-a-confirmed-event.md): An export left out a confirmed event
- [export-empty-after-a-removed-lane](bugs/export-empty-after-a-removed-lane.md): `export` wrote nothing once `keep` had removed all of a former member's lane
- [export-gives-short-sums-for-finals](bugs/export-gives-short-sums-for-finals.md): After a lane was lost, exports gave short sums for windows that were still final
- [export-passes-a-store-without-a-lane](bugs/export-passes-a-store-without-a-lane.md): `export --cold` exited with 0 and wrote no rows if a lane was absent
- [export-repeats-salvaged-copies](bugs/export-repeats-salvaged-copies.md): After an accepted loss, `audit --records` wrote one saved copy several times
- [failed-access-stops-node](bugs/failed-access-stops-node.md): One passing error from `access(2)` stopped a node
- [failure-cost-counts-scrubbing](bugs/failure-cost-counts-scrubbing.md): `FailureCostTest` measured the phase of the scrubbers
- [far-audit-waits-for-each-answer](bugs/far-audit-waits-for-each-answer.md): Over far links an audit waits for one answer after another
- [far-peer-is-never-dialled](bugs/far-peer-is-never-dialled.md): A peer that was much farther than declared could never be dialled
- [fast-clock-note-refuses-true-adopt](bugs/fast-clock-note-refuses-true-adopt.md): A clock that was once ahead left a note that refused a true `adopt`
- [feed-stuck-at-two-lost-entries](bugs/feed-stuck-at-two-lost-entries.md): After two losses in a row, some owners never gave finals again
- [file-counts-twice-after-a-restore](bugs/file-counts-twice-after-a-restore.md): A file counted twice after a restore
- [file-sent-with-time-counts-twice](bugs/file-sent-with-time-counts-twice.md): A file that was sent with `--time` counted again when it was sent without
- [files-deleted-on-a-stale-listing](bugs/files-deleted-on-a-stale-listing.md): All nodes deleted the files of an object that the store had lost
- [files-left-to-a-store-that-lacks-them](bugs/files-left-to-a-store-that-lacks-them.md): Nodes left their files to a cold store that could not keep them
- [files-readable-by-others](bugs/files-readable-by-others.md): Two files in a data folder could be read by other users
- [final-list-beside-unarchived-window](bugs/final-list-beside-unarchived-window.md): After a loss, a stored window listed fewer pairs than it counted, and called the list final
- [final-pair-list-turns-provisional](bugs/final-pair-list-turns-provisional.md): An owner that parked windows called a final list of pairs provisional again
- [final-pairs-change-before-named-times](bugs/final-pairs-change-before-named-times.md): After an accepted loss, final pairs changed in a window that ends before the named times
- [final-window-lists-a-repeat](bugs/final-window-lists-a-repeat.md): During a preview, a final window listed a repeat as a counted event
- [finals-in-parts-slow-a-subscriber](bugs/finals-in-parts-slow-a-subscriber.md): A distant subscriber fell behind when finals were in parts
- [finals-of-one-window-exhaust-heap](bugs/finals-of-one-window-exhaust-heap.md): The finals of one window could run a partition's owners out of memory
- [first-heap-is-touched-but-for-survivors](bugs/first-heap-is-touched-but-for-survivors.md): The first heap was touched, except where the collector copies to
- [first-window-end-is-the-old-versions](bugs/first-window-end-is-the-old-versions.md): A new threshold was listed with the old one's first window
- [fixed-heap-exceeds-a-data-limit](bugs/fixed-heap-exceeds-a-data-limit.md): A node did not start under a limit on its data
- [fixed-heap-is-refused](bugs/fixed-heap-is-refused.md): A node did not start where Linux would not promise its whole heap
- [flood-costs-lane](bugs/flood-costs-lane.md): One token's flood of costly queries gets another's events refused for a moment
- [flood-saves-less-than-capacity](bugs/flood-saves-less-than-capacity.md): A flood misses its bars
- [flood-seed-8663100](bugs/flood-seed-8663100.md): After a flood, a node took 31.6 s to recover
- [forced-closed-lane-ends-all-finals](bugs/forced-closed-lane-ends-all-finals.md): After `--accept-loss` had forced a closed lane, no new window became final
- [forced-closed-lane-looks-rolled-back](bugs/forced-closed-lane-looks-rolled-back.md): A removed node's lane was stopped as having gone back, just after it had been forced
- [forced-lane-stops-at-restart](bugs/forced-lane-stops-at-restart.md): After an accepted loss, an old `*.damaged` file stopped every lane at the next restart
- [forged-header-stops-lane](bugs/forged-header-stops-lane.md): An event's bytes could pass for a record of a damaged journal
- [forged-key-column-halts-without-a-reason](bugs/forged-key-column-halts-without-a-reason.md): A forged view with an unknown key column halted a node without saying why
- [forged-partial-halts-without-a-reason](bugs/forged-partial-halts-without-a-reason.md): A forged partial halted a view's owner without saying why
- [forged-view-halts-without-a-reason](bugs/forged-view-halts-without-a-reason.md): A forged view halted a node without saying why
- [forgotten-address-comes-back](bugs/forgotten-address-comes-back.md): A forgotten address came back, and the cluster never started
- [forgotten-marks-of-two-starts](bugs/forgotten-marks-of-two-starts.md): Marks from before and after a restart could make an owner count a resend twice
- [format-changed-again-but-not-raised](bugs/format-changed-again-but-not-raised.md): The formats changed again, and again their versions did not
- [format-changed-but-not-raised](bugs/format-changed-but-not-raised.md): The formats changed, but their versions did not
- [former-exists-refuses-fresh-reads](bugs/former-exists-refuses-fresh-reads.md): A view that had once had `EXISTS` in its `HAVING` could never be read fresh
- [former-leader-is-never-whole](bugs/former-leader-is-never-whole.md): A former stand-in was never whole again after the cluster had grown
- [forwarded-asks-cost-owner-its-lane](bugs/forwarded-asks-cost-owner-its-lane.md): One token's forwarded asks kept an owner from taking events
- [forwarded-asks-fill-link](bugs/forwarded-asks-fill-link.md): Forwarded asks could fill a link between nodes
- [forwarded-asks](bugs/forwarded-asks.md): One token filled an owner's heap with asks that other nodes forwarded
- [frames-of-a-follow-pass-each-other](bugs/frames-of-a-follow-pass-each-other.md): A cancel passed its follow, and a small push a large one
- [frequent-files-fill-the-table](bugs/frequent-files-fill-the-table.md): A job that sends a file every few seconds fills the table of keys
- [fresh-read-flood-delays-alerts](bugs/fresh-read-flood-delays-alerts.md): A flood of fresh reads makes alerts many seconds late
- [fresh-read-flood-refuses-events](bugs/fresh-read-flood-refuses-events.md): A flood of fresh reads gets events refused
- [fresh-read-skips-to-tomorrow](bugs/fresh-read-skips-to-tomorrow.md): After a daily view was replaced, fresh reads gave tomorrow's window
- [fresh-reads-collapse](bugs/fresh-reads-collapse.md): Too many fresh reads make nearly all of them fail, and alerts late
- [fresh-reads-fail-after-new-rule](bugs/fresh-reads-fail-after-new-rule.md): With `grace`, fresh reads of a new view failed for that long
- [fresh-reads-starve-intake](bugs/fresh-reads-starve-intake.md): Wide fresh reads keep small nodes from saving events, and delay finals
- [frozen-broker-turns-records-into-dead-letters](bugs/frozen-broker-turns-records-into-dead-letters.md): When a broker froze, the Kafka sink's holds moved on before producers had resent
- [frozen-coordinator-turns-records-into-dead-letters](bugs/frozen-coordinator-turns-records-into-dead-letters.md): A frozen broker that coordinated transactions turned punctual records into dead letters
- [full-btrfs-stops-node](bugs/full-btrfs-stops-node.md): A full btrfs stopped a node whose ids had spilled
- [full-disk-seed-5600355](bugs/full-disk-seed-5600355.md): A node halts for want of space as it opens its disk
- [full-disk-takes-declined-entries-at-a-restart](bugs/full-disk-takes-declined-entries-at-a-restart.md): A full disk was sent all that it had declined, once another node restarted
- [full-disk-with-a-slow-link-fills-up](bugs/full-disk-with-a-slow-link-fills-up.md): A full disk behind a slow link took all entries again
- [full-xfs-disk-blocks-a-restart](bugs/full-xfs-disk-blocks-a-restart.md): On XFS, a disk that another program had filled still kept a restarted node out
- [future-rows-are-refused-slowly](bugs/future-rows-are-refused-slowly.md): Numbered rows from the future were refused at five a second
- [gap-split-between-files](bugs/gap-split-between-files.md): A gap stayed if its entries were split between `*.unconfirmed` and `*.damaged` files
- [garbled-reads-count-as-a-loss](bugs/garbled-reads-count-as-a-loss.md): Garbled reads made a node replace stored windows by poorer ones
- [gateway-does-not-retry-fresh-reads](bugs/gateway-does-not-retry-fresh-reads.md): A gateway did not treat `POST /v1/views/read` as a read
- [gateway-garbles-unescaped-keys](bugs/gateway-garbles-unescaped-keys.md): A gateway gave final zeros for a key that was not ASCII
- [gateway-hides-the-callers-address](bugs/gateway-hides-the-callers-address.md): No log had the address of a call that came through a gateway
- [gateway-keeps-an-earlier-clusters-window](bugs/gateway-keeps-an-earlier-clusters-window.md): A gateway kept the settings of a cluster that had been founded anew
- [gateway-stamps-early-after-two-clock-faults](bugs/gateway-stamps-early-after-two-clock-faults.md): A gateway's stamps missed the true time after both of its clocks had lost time
- [gateway-without-a-node-denies-new-tokens](bugs/gateway-without-a-node-denies-new-tokens.md): A gateway that had reached no node refused valid tokens for good
- [get-calls-open-window-final](bugs/get-calls-open-window-final.md): `get` called an open window final if it had no event yet
- [given-up-disk-stops-lane](bugs/given-up-disk-stops-lane.md): A disk that was given up and then put back stopped its lanes again
- [given-up-export-drops-added-fields](bugs/given-up-export-drops-added-fields.md): `audit --given-up` left out the fields that a lost statement had added
- [given-up-export-is-empty](bugs/given-up-export-is-empty.md): `audit --given-up` exported nothing from the disk of a removed node, and passed
- [given-up-export-lists-events-that-count](bugs/given-up-export-lists-events-that-count.md): `audit --given-up` also exported events that count, and each several times
- [given-up-folders-save-events](bugs/given-up-folders-save-events.md): Nodes that had asked to be emptied went on to save events
- [given-up-lists-what-it-cannot-read](bugs/given-up-lists-what-it-cannot-read.md): `audit --given-up` listed payments that count, if it could not read their entries
- [given-up-lists-what-keep-removed](bugs/given-up-lists-what-keep-removed.md): `audit --given-up` listed payments that had counted, once `keep` had removed them
- [given-up-node-serves-history](bugs/given-up-node-serves-history.md): A node that was given up still served its history, and wrote to the store
- [given-up-omits-a-resent-payment](bugs/given-up-omits-a-resent-payment.md): A lost payment that had been resent was not exported, and its look-up gave 503 for good
- [going-back-to-0.3.0-stalls](bugs/going-back-to-0.3.0-stalls.md): The manual's way back to 0.3.0 ended in a stall
- [gone-advised-in-partition](bugs/gone-advised-in-partition.md): Nodes that are only cut off can be given up, and go on confirming events
- [gone-names-year-38504](bugs/gone-names-year-38504.md): `--gone` named a time in the year 38504
- [gone-never-starts-new-cluster](bugs/gone-never-starts-new-cluster.md): With a founder that never started, `--gone` waited for ever, and `--accept-loss` named nothing
- [gone-omits-a-lane-that-moved](bugs/gone-omits-a-lane-that-moved.md): `--gone` did not at first name a lane that had lost all its holders
- [gone-removes-on-one-missed-survey](bugs/gone-removes-on-one-missed-survey.md): `--gone` removed a running node that missed one survey
- [gone-saw-a-passing-loss](bugs/gone-saw-a-passing-loss.md): `members remove --gone` asked for `--accept-loss` when nothing was lost
- [gone-silences-a-running-node](bugs/gone-silences-a-running-node.md): A holder that had just started marked a running node as gone
- [gone-stops-a-node-that-just-started](bugs/gone-stops-a-node-that-just-started.md): `--gone` could stop a named node that had just started
- [gone-takes-silence-for-safety](bugs/gone-takes-silence-for-safety.md): `members remove --gone` took silence for "nothing is at risk"
- [gossip-forgets-rollback](bugs/gossip-forgets-rollback.md): Gossip forgot the entry that proved a rollback
- [half-a-straddler-halts-a-view](bugs/half-a-straddler-halts-a-view.md): Owners that differ in incomplete windows could halt a view, or leave its later bounds wrong
- [half-restored-folder-founds-a-cluster](bugs/half-restored-folder-founds-a-cluster.md): A node that started on half of its backup founded a new cluster unasked
- [having-takes-alias-for-grouping-column](bugs/having-takes-alias-for-grouping-column.md): `HAVING` took a grouping column's name for an aggregate of the same name
- [head-is-no-read](bugs/head-is-no-read.md): `HEAD` did a read's work outside the rules for reads
- [healed-cut-gives-short-totals](bugs/healed-cut-gives-short-totals.md): Reads gave zeros as a cut healed
- [healthy-node-halts-after-a-loss](bugs/healthy-node-halts-after-a-loss.md): After an accepted loss, a healthy node halted as if it had been replaced
- [high-copy-rate-overflows](bugs/high-copy-rate-overflows.md): A very high `copy_mb_per_s` stopped a node that copied
- [history-copied-by-a-long-detour](bugs/history-copied-by-a-long-detour.md): A node copied its history by a long detour, though a nearer node had it
- [hold-confirmed-after-a-long-pause](bugs/hold-confirmed-after-a-long-pause.md): After a long pause, a node confirms a move of a hold that its lane has passed
- [hold-delays-stand-ins-for-half-the-cluster](bugs/hold-delays-stand-ins-for-half-the-cluster.md): Under a hold, stand-ins came late if half of the regions died
- [hold-is-confirmed-before-it-is-saved](bugs/hold-is-confirmed-before-it-is-saved.md): A hold was confirmed before it was saved
- [hold-left-on-a-paused-node-stops-finals](bugs/hold-left-on-a-paused-node-stops-finals.md): A hold that the Kafka sink left on a paused node stopped all finals
- [hold-look-ups-give-503](bugs/hold-look-ups-give-503.md): Under a long hold with little memory, every look-up of an absent event gave 503
- [hold-refused-in-a-restart](bugs/hold-refused-in-a-restart.md): A node refuses to move a hold around a restart
- [holders-all-send-the-backlog](bugs/holders-all-send-the-backlog.md): After a long cut, all of a lane's holders sent a relay the same backlog
- [hot-key-stalls-a-view](bugs/hot-key-stalls-a-view.md): Under short memory, one hot key stalled a view for minutes
- [hot-owners-fall-one-by-one](bugs/hot-owners-fall-one-by-one.md): The owners of a full partition fell one by one, and the last stood still
- [hot-window-exhausts-heap](bugs/hot-window-exhausts-heap.md): One hot merchant's window ran all its owners out of memory, at every start
- [http-swallows-engine-failure](bugs/http-swallows-engine-failure.md): A failure of the engine in an HTTP call left the node running
- [http10-large-window-cut-short](bugs/http10-large-window-cut-short.md): Over HTTP/1.0, a large final window lost its last keys and looked whole
- [http10-partial-window](bugs/http10-partial-window.md): Over HTTP/1.0, a window's listing could end early and look whole
- [hub-falls-behind-after-a-loss](bugs/hub-falls-behind-after-a-loss.md): A busy hub that had lost a node fell far behind
- [huge-open-window-is-invalid](bugs/huge-open-window-is-invalid.md): Listing a huge open window was called a bad request
- [hung-read-and-a-restart-stop-all-finals](bugs/hung-read-and-a-restart-stop-all-finals.md): One hung read and another node's restart stopped all finals and receipts
- [hung-read-keeps-healthy-node-unready](bugs/hung-read-keeps-healthy-node-unready.md): Reads that hung on one node kept another unready
- [hung-read-under-load-and-a-restart-stop-finals](bugs/hung-read-under-load-and-a-restart-stop-finals.md): Under load, one hung read and another node's restart still stopped all finals
- [hung-stand-in-delays-finals](bugs/hung-stand-in-delays-finals.md): A leader whose disk hung delayed finals, or kept its lane
- [hung-store-blocks-fresh-lists](bugs/hung-store-blocks-fresh-lists.md): While the cold store hung, two reads of old pairs made lists of new windows fail
- [id-prefixes-collide](bugs/id-prefixes-collide.md): Two files with different `--id-prefix` could share ids
- [idle-partitions-keep-buffers-until-heap-ends](bugs/idle-partitions-keep-buffers-until-heap-ends.md): Each partition kept the buffers of its largest batch
- [idle-script-forgets-its-key](bugs/idle-script-forgets-its-key.md): A script that changes nothing runs again under the same `Idempotency-Key`
- [import-believes-an-older-coverage](bugs/import-believes-an-older-coverage.md): An import believed the coverage of an earlier export
- [import-calls-cut-windows-final](bugs/import-calls-cut-windows-final.md): An import called windows final whose events the export lacked
- [import-denies-the-time-that-it-lacks](bugs/import-denies-the-time-that-it-lacks.md): An imported cluster denied the windows that its export had lacked
- [import-ends-in-the-future](bugs/import-ends-in-the-future.md): With a long `window`, an import of fresh records put the frontier into the future
- [incomplete-window-lacks-a-survivors-event](bugs/incomplete-window-lacks-a-survivors-event.md): After several losses, an incomplete window lacks an event that a survivor had
- [init-makes-absolute-data-relative](bugs/init-makes-absolute-data-relative.md): `init` made an absolute data folder relative
- [insecure-node-opens-all-addresses](bugs/insecure-node-opens-all-addresses.md): A node without credentials listened on all addresses unasked
- [intake-replaces-nulls-against-its-setting](bugs/intake-replaces-nulls-against-its-setting.md): The intake put a schema's default in the place of a null, though its converter was told not to
- [intake-skips-records-after-log-is-cut](bugs/intake-skips-records-after-log-is-cut.md): After a power cut had shortened a log, the intake skipped new records, or wrote letters again
- [intakes-of-one-name-share-a-hold](bugs/intakes-of-one-name-share-a-hold.md): Two intakes of one name with other topics can let a new topic's first records grow late
- [java-client-drops-signals-amount](bugs/java-client-drops-signals-amount.md): The Java client dropped a signal's amount without a word
- [java-client-leaves-its-hold](bugs/java-client-leaves-its-hold.md): The Java client took another node's `frontier-passed` for the answer of the node with the hold
- [java-client-saves-broken-names](bugs/java-client-saves-broken-names.md): The Java client made one event of two
- [java-hold-in-milliseconds-stops-finals](bugs/java-hold-in-milliseconds-stops-finals.md): A Java hold in milliseconds stopped finals
- [java-lookup-denies-old-event](bugs/java-lookup-denies-old-event.md): Java's `findEvent` without `sent` seemed to say that an event was never saved
- [java-page-limit-breaks-the-frame](bugs/java-page-limit-breaks-the-frame.md): Java's pages failed with the largest limit
- [java-position-skips-new-views-first-alerts](bugs/java-position-skips-new-views-first-alerts.md): A Java reader's position skipped the first window of the new view
- [java-start-by-time-skips-a-replaced-window](bugs/java-start-by-time-skips-a-replaced-window.md): Java's start at a time skipped a replaced view's last window
- [java-update-stops-all-ingest](bugs/java-update-stops-all-ingest.md): An update of Java beneath running nodes made all of them refuse events
- [joined-files-swap-columns](bugs/joined-files-swap-columns.md): A pipe of two CSV files saved rows with their columns swapped
- [joiner-halts-when-all-members-stop](bugs/joiner-halts-when-all-members-stop.md): A joining node halted when all members were stopped
- [joiner-loses-most-holders](bugs/joiner-loses-most-holders.md): A node stays joining if most holders of its new lane are removed
- [joiner-stays-joining](bugs/joiner-stays-joining.md): A joining node whose lane had lost its holders was made active, and all finals stopped
- [joiners-blind-failure-detector](bugs/joiners-blind-failure-detector.md): Nodes that were added but not started switched the failure detector off
- [joiners-lane-has-two-lives](bugs/joiners-lane-has-two-lives.md): A joining node began its lane again beside a member that knew the first
- [joiners-never-join-after-accepted-loss](bugs/joiners-never-join-after-accepted-loss.md): After `--accept-loss`, added nodes never became active
- [journal-grows-without-inodes](bugs/journal-grows-without-inodes.md): The journal's segment grew while no file could be created
- [journal-rot-in-turn-loses-event](bugs/journal-rot-in-turn-loses-event.md): Old rot in two journals lost the newest saved event
- [json-names-stay](bugs/json-names-stay.md): Long member names stayed on the heap
- [json-record-key-is-still-forced](bugs/json-record-key-is-still-forced.md): A Kafka record's JSON key counted as another key
- [jumped-clocks-blame-the-right-one](bugs/jumped-clocks-blame-the-right-one.md): When two of three clocks jumped, the third looked wrong
- [keep-during-search-gives-410](bugs/keep-during-search-gives-410.md): A look-up got a 410 for an event that was still kept
- [keep-late-by-a-week](bugs/keep-late-by-a-week.md): `keep` ended 13 months of history up to a week late
- [keep-late-by-two-horizons](bugs/keep-late-by-two-horizons.md): `keep` is late by two horizons
- [keep-not-noted-on-a-full-disk](bugs/keep-not-noted-on-a-full-disk.md): A `keep` that was set on full disks failed the audit
- [keep-removes-a-replaced-views-events](bugs/keep-removes-a-replaced-views-events.md): `keep` removed the events of a replaced view's last windows
- [keep-starves-a-slow-salvage](bugs/keep-starves-a-slow-salvage.md): With `keep`, a slow salvage was never recorded, and all nodes stayed frozen
- [keys-garbled-without-a-locale](bugs/keys-garbled-without-a-locale.md): `get Café` failed without a locale
- [keys-of-one-window-overflow](bugs/keys-of-one-window-overflow.md): With a large heap, 2 GB of keys in one window would end all its owners
- [keys-that-0.3.0-left-raised-stay-raised](bugs/keys-that-0.3.0-left-raised-stay-raised.md): Keys that 0.3.0 left raised stay raised (open)
- [lane-begun-again-at-a-late-founding](bugs/lane-begun-again-at-a-late-founding.md): A lane began a second time when its cluster got its identity late
- [lane-without-a-leader-in-status](bugs/lane-without-a-leader-in-status.md): While node after node failed, no node's status said that it led one lane
- [lanes-move-more-than-planned](bugs/lanes-move-more-than-planned.md): On some seeds, lanes move more than two stories allow
- [lanes-used-up-each-others-reserves](bugs/lanes-used-up-each-others-reserves.md): Lanes used up the room that another lane's majority needed
- [large-finals-end-subscriptions](bugs/large-finals-end-subscriptions.md): A window with very many keys ended every stream that came to it
- [large-finals-never-copied](bugs/large-finals-never-copied.md): A window with over 64 MB of finals could not be copied
- [large-new-cluster-crashes-at-start](bugs/large-new-cluster-crashes-at-start.md): Nodes of a large new cluster crashed as it first started
- [large-requests-exhaust-heap](bugs/large-requests-exhaust-heap.md): Legal requests of wide events ran nodes out of heap
- [larger-side-of-a-cut-gives-zeros](bugs/larger-side-of-a-cut-gives-zeros.md): The larger side of a cut gave zeros while the smaller saved payments
- [largest-limit-refuses-all](bugs/largest-limit-refuses-all.md): The largest limit on connections refused every connection
- [last-copy-waits-for-a-dead-source](bugs/last-copy-waits-for-a-dead-source.md): The last copy of recent entries waited for a source that had failed
- [last-finals-change-after-loss](bugs/last-finals-change-after-loss.md): After an accepted loss, some finals may be given again without the lost events
- [late-deletion-loses-history](bugs/late-deletion-loses-history.md): A deletion that waited for the disk lost history that its node needed again
- [late-disk-deletes-its-tail](bugs/late-disk-deletes-its-tail.md): A disk that came back after its loss was accepted deleted the last copies of saved events
- [late-final-seed-5601407](bugs/late-final-seed-5601407.md): A final takes 2.03 s beside a hung disk
- [late-gossip-cuts-a-rollback-too-late](bugs/late-gossip-cuts-a-rollback-too-late.md): Gossip that was held up past a revert cut the lane too late
- [late-greeting-takes-a-gateways-vote](bugs/late-greeting-takes-a-gateways-vote.md): A gateway stopped being a witness if an abandoned connection greeted last
- [late-partitions-and-frames-outside-the-budget](bugs/late-partitions-and-frames-outside-the-budget.md): Gateways' unfinished frames, and later partitions, were outside every limit
- [late-subscribers-never-catch-up](bugs/late-subscribers-never-catch-up.md): A thousand subscribers that had fallen behind did not catch up
- [later-havings-stop-a-long-view](bugs/later-havings-stop-a-long-view.md): Many changes of HAVING within one window's size can stop a view
- [later-header-saved-as-a-signal](bugs/later-header-saved-as-a-signal.md): A later header can be a valid signal
- [later-pages-of-pairs-get-no-wait](bugs/later-pages-of-pairs-get-no-wait.md): Our own clients could not list sparse pairs
- [launcher-takes-warning-for-flags](bugs/launcher-takes-warning-for-flags.md): The launcher took a JVM's warning for a node's flags
- [leap-of-both-clocks-moves-frontiers](bugs/leap-of-both-clocks-moves-frontiers.md): A leap of both clocks of one node moved its lanes' frontiers
- [learner-hides-a-stranded-lane](bugs/learner-hides-a-stranded-lane.md): A record did not end a lane that waited for a damaged entry
- [letters-need-the-consumers-rights](bugs/letters-need-the-consumers-rights.md): The intake ended if only its producer had rights on the letters
- [lifted-hold-fails-fresh-reads](bugs/lifted-hold-fails-fresh-reads.md): Fresh reads failed for over a second when a long hold ended
- [linked-folder-removed](bugs/linked-folder-removed.md): A linked `lanes/` was deleted at the first checkpoint
- [list-overlooks-hung-disk](bugs/list-overlooks-hung-disk.md): `members list` counted a node whose disk hangs
- [list-overlooks-leaving-lane](bugs/list-overlooks-leaving-lane.md): `members list` overlooked a stall in a leaving node's lane
- [list-says-false-things](bugs/list-says-false-things.md): `members list` called flowing finals stalled, and copies missing that were there
- [lists-of-a-large-window-exhaust-heap](bugs/lists-of-a-large-window-exhaust-heap.md): Many lists of one large window ran an owner out of heap
- [lists-of-a-large-window-make-a-node-deaf](bugs/lists-of-a-large-window-make-a-node-deaf.md): Lists of a large window left a small node deaf after their readers had gone
- [live-backup-lacks-a-part](bugs/live-backup-lacks-a-part.md): A backup of a running node could lack the part that its head names
- [live-export-has-unsaved-events](bugs/live-export-has-unsaved-events.md): An export from data folders passed with an event that was never saved
- [live-stream-waits-behind-long-reads](bugs/live-stream-waits-behind-long-reads.md): A live stream of a large window waited behind its token's costly reads
- [local-chronyd-is-trusted](bugs/local-chronyd-is-trusted.md): A chronyd without a source is trusted
- [local-read-stops-waiting-at-60s](bugs/local-read-stops-waiting-at-60s.md): With `local=true`, a read silently stopped waiting after 60 s
- [logs-not-whole-after-faults](bugs/logs-not-whole-after-faults.md): A node had not shown its logs whole 30 s after all faults had ended
- [lone-node-forgets-accepted-loss](bugs/lone-node-forgets-accepted-loss.md): A cluster of one node forgot its accepted losses if their file was damaged
- [long-audit-fails-under-keep](bugs/long-audit-fails-under-keep.md): A long audit failed on a running cluster with `keep`
- [long-away-after-keeps-node-out](bugs/long-away-after-keeps-node-out.md): With a long `away_after`, a restarted node never took events again
- [long-far-reads-are-slow](bugs/long-far-reads-are-slow.md): A long read of history over far links gets one answer for each round trip
- [long-history-makes-manifests-large](bugs/long-history-makes-manifests-large.md): A long history of statements makes every manifest large
- [long-history-of-views-is-unreadable](bugs/long-history-of-views-is-unreadable.md): After 64 MiB of statements, a restart lost every view and field
- [long-history-shuts-out-a-node](bugs/long-history-shuts-out-a-node.md): With a long history, a node that had missed one statement never came back
- [long-horizon-halts-partition](bugs/long-horizon-halts-partition.md): A partition halted when two horizons needed over 2,097,152 pages
- [long-key-look-up-halts-owners](bugs/long-key-look-up-halts-owners.md): A look-up with too long a key halted every owner that was asked
- [long-keys-refused-without-totals](bugs/long-keys-refused-without-totals.md): Long keys could not be followed in a window that had lost its totals
- [long-reach-exhausts-heap](bugs/long-reach-exhausts-heap.md): A `within` or `max_uncertainty` of thousands of windows kept them on the heap
- [long-rule-overflows-the-stack](bugs/long-rule-overflows-the-stack.md): A legal rule of many conditions overflowed a worker's stack
- [long-stall-hides-a-taken-prefix](bugs/long-stall-hides-a-taken-prefix.md): After a long stall, a pipe called a taken prefix free
- [long-stall-never-catches-up](bugs/long-stall-never-catches-up.md): After a stall of a minute, finals fell further behind for as long as the load lasted
- [long-stall-sheds-events](bugs/long-stall-sheds-events.md): After a long stall under heavy load, finals are slow to return, and producers give up
- [long-walk-back-never-ends](bugs/long-walk-back-never-ends.md): The look-up of an id that was repeated for hours gave 503 every time
- [long-within-looks-like-overload](bugs/long-within-looks-like-overload.md): A long `within` looked like overload
- [longer-keep-leaves-a-hole-in-the-store](bugs/longer-keep-leaves-a-hole-in-the-store.md): A new store took what an earlier `keep` had removed for missing
- [longer-keep-never-whole](bugs/longer-keep-never-whole.md): No node became whole if one brought history from before what keep had removed
- [longer-route-gets-events-refused](bugs/longer-route-gets-events-refused.md): After routes get longer, a short surge gets events refused for over a minute
- [longer-route-keeps-a-lane-from-its-home](bugs/longer-route-keeps-a-lane-from-its-home.md): Behind a longer route, a node never got its lane back
- [look-up-503-beside-lost-windows](bugs/look-up-503-beside-lost-windows.md): Look-ups of intact events beside lost windows gave 503 for good
- [look-up-denies-in-lost-windows](bugs/look-up-denies-in-lost-windows.md): A look-up gave a final 404 for a time whose events were lost
- [look-up-ignores-pace](bugs/look-up-ignores-pace.md): At a slow pace, a healthy cluster could not deny an event
- [look-up-lost-while-copying](bugs/look-up-lost-while-copying.md): A look-up called an event lost while its owner was still copying its window
- [look-up-of-event-left-in-lanes](bugs/look-up-of-event-left-in-lanes.md): The look-up of a saved event that an owner has left in the lanes gives 503
- [look-up-reads-beyond-the-archive-after-a-loss](bugs/look-up-reads-beyond-the-archive-after-a-loss.md): A look-up among lost times took the end of the archive for damage
- [look-ups-beyond-capacity-time-out](bugs/look-ups-beyond-capacity-time-out.md): Look-ups beyond an owner's capacity failed only when their time was up
- [look-ups-starve-a-late-subscriber](bugs/look-ups-starve-a-late-subscriber.md): Look-ups starve a subscriber of the same token that is behind
- [lookup-404-after-late-repeat](bugs/lookup-404-after-late-repeat.md): A look-up gave 404 for an event that had just been saved, or gave another event of the same id
- [lookup-gives-another-event](bugs/lookup-gives-another-event.md): A look-up with `sent` gave another event of the same id
- [loss-after-a-stall-replays-it-many-times](bugs/loss-after-a-stall-replays-it-many-times.md): After an accepted loss, owners are fed the stall's events several times before any final
- [loss-marks-windows-that-a-survivor-served](bugs/loss-marks-windows-that-a-survivor-served.md): An accepted loss marked a few windows that a survivor still served as final
- [loss-passes-for-removal-after-upgrade](bugs/loss-passes-for-removal-after-upgrade.md): A loss passed for a removal after an upgrade
- [loss-withholds-windows-before-it](bugs/loss-withholds-windows-before-it.md): An accepted loss withheld windows that end before the times it names
- [lost-copy-delays-a-window](bugs/lost-copy-delays-a-window.md): A lost packet delays a window if its copy is lost too
- [lost-description-goes-unnoticed](bugs/lost-description-goes-unnoticed.md): A store that had lost its description counted as healthy
- [lost-disk-brings-back-members](bugs/lost-disk-brings-back-members.md): A disk that was given up brought back a change to the members
- [lost-event-read-as-zero-in-open-window](bugs/lost-event-read-as-zero-in-open-window.md): After an accepted loss, a key whose event was lost was a final zero if its window was still open
- [lost-field-gets-another-name](bugs/lost-field-gets-another-name.md): After an accepted loss, a card's number was saved and shown as a country
- [lost-first-copy-fails-a-look-up](bugs/lost-first-copy-fails-a-look-up.md): A look-up without `sent` failed if the event's first copy was lost
- [lost-lane-read-as-final-zeros](bugs/lost-lane-read-as-final-zeros.md): After an accepted loss, lost history was read as final zeros
- [lost-old-history-passes-as-removed-gap](bugs/lost-old-history-passes-as-removed-gap.md): History that is lost just before a removed gap passes for removed
- [lost-signal-pairs-on-one-owner](bugs/lost-signal-pairs-on-one-owner.md): After `--accept-loss`, a lost signal paired with later events on some owners only
- [lost-store-cannot-be-given-up-in-a-loss](bugs/lost-store-cannot-be-given-up-in-a-loss.md): A loss counted stored history that the store had lost
- [lost-store-cannot-be-given-up](bugs/lost-store-cannot-be-given-up.md): A lost cold store could not be given up
- [lost-store-puts-no-event-at-risk](bugs/lost-store-puts-no-event-at-risk.md): Status said that no event was at risk when the store had lost the only copy
- [many-key-asks](bugs/many-key-asks.md): One ask that named very many keys held a node's loop for 50 to 120 ms
- [many-open-windows-exhaust-heap](bugs/many-open-windows-exhaust-heap.md): Very many open windows ran an owner out of memory
- [many-partitions-fill-a-small-heap](bugs/many-partitions-fill-a-small-heap.md): Thousands of partitions filled a small heap
- [many-partitions-freeze-all](bugs/many-partitions-freeze-all.md): With many partitions, adding a node froze every node
- [many-partitions-never-ready](bugs/many-partitions-never-ready.md): With 4,096 partitions a cluster never got ready
- [many-partitions-never-whole](bugs/many-partitions-never-whole.md): With thousands of partitions, an emptied node did not become whole
- [mark-misses-a-revert-past-a-restore](bugs/mark-misses-a-revert-past-a-restore.md): `mark_dir` misses a revert to before a restore
- [members-fails-on-host-with-underscore](bugs/members-fails-on-host-with-underscore.md): One host with `_` in its name made `members remove --gone` fail
- [members-rewrites-data-paths](bugs/members-rewrites-data-paths.md): A change of members moved every node's data folder in the cluster file
- [memory-mb-above-heap](bugs/memory-mb-above-heap.md): A `memory_mb` above the heap turned spilling off
- [mended-manifest-has-no-version](bugs/mended-manifest-has-no-version.md): 0.2.0 would have deleted the rest of a piece that this release had mended
- [missing-keys-count-a-file-twice](bugs/missing-keys-count-a-file-twice.md): A file could count twice after a restore, if its table of keys was missing
- [missing-record-vouches-for-no-fields](bugs/missing-record-vouches-for-no-fields.md): A node whose record of changes was missing refused valid events as malformed
- [money-in-a-field-loses-its-scale](bugs/money-in-a-field-loses-its-scale.md): Money in an integer field was read a hundred times too small
- [moved-folders-are-never-synced](bugs/moved-folders-are-never-synced.md): A power cut after a move emptied the history on every holder
- [narrow-links-delay-finals-in-a-flood](bugs/narrow-links-delay-finals-in-a-flood.md): A flood behind narrow links delays finals by over a second
- [nested-case-hangs-statements](bugs/nested-case-hangs-statements.md): Nested `CASE x WHEN` hung a node's compiler
- [nested-element-fails-batch](bugs/nested-element-fails-batch.md): One deeply nested element failed its whole batch
- [nested-exists-halts-every-node](bugs/nested-exists-halts-every-node.md): A view that could not be read back kept every node from starting
- [nested-file-hides-history](bugs/nested-file-hides-history.md): A file that lay inside another's range hid the positions before it
- [new-holder-passes-a-hold](bugs/new-holder-passes-a-hold.md): A lane's new holder took the lead before it had heard of a hold
- [new-streams-keep-a-queue-full](bugs/new-streams-keep-a-queue-full.md): After an overload, new streams kept a relay's network queue full
- [newest-view-result-is-stale-final](bugs/newest-view-result-is-stale-final.md): A cut-off node gave an old window as a view's newest final
- [node-binds-to-debians-loopback-name](bugs/node-binds-to-debians-loopback-name.md): A node listened only at the 127.0.1.1 that Debian gives its own name
- [node-on-old-store-deletes-its-files](bugs/node-on-old-store-deletes-its-files.md): A node on a moved store's old URL deleted its files
- [nodes-accept-different-statements](bugs/nodes-accept-different-statements.md): The simulator demanded a new member that a restore had rightly lost
- [nodes-stay-out-after-faults](bugs/nodes-stay-out-after-faults.md): Nodes whose messages had queued stayed out long after the last fault
- [nodes-trust-commented-out-authority](bugs/nodes-trust-commented-out-authority.md): Nodes trusted an authority that was commented out
- [note-condemns-a-newer-folder](bugs/note-condemns-a-newer-folder.md): A machine's note took a newer folder for an old copy
- [old-alerts-stop-the-live-view](bugs/old-alerts-stop-the-live-view.md): A reader of old alerts stopped the view for everyone
- [old-client-skips-a-put-off-window](bugs/old-client-skips-a-put-off-window.md): A Java client of 0.4.0 skipped a window where two statements came in one second
- [old-damaged-journals-exhaust-heap-at-start](bugs/old-damaged-journals-exhaust-heap-at-start.md): Old damaged journals exhausted the heap at a start
- [old-failure-refuses-fresh-reads](bugs/old-failure-refuses-fresh-reads.md): A fresh read that failed in an outage got reads refused long after it
- [old-havings-are-computed-for-ever](bugs/old-havings-are-computed-for-ever.md): Every aggregate that a view's `HAVING` had ever had was computed for each new event
- [old-java-reader-skips-a-views-first-window](bugs/old-java-reader-skips-a-views-first-window.md): With long windows, a Java reader of 0.2.0 skipped a new view's first alerts
- [old-look-ups-fail-together](bugs/old-look-ups-fail-together.md): Look-ups of old events fail when several are open at once
- [old-news-looks-new](bugs/old-news-looks-new.md): Old news of a dead node looked new
- [old-offset-hides-a-dropped-view](bugs/old-offset-hides-a-dropped-view.md): Places that 0.2.0 had kept hid a dropped or replaced view
- [old-row-makes-a-free-prefix-look-taken](bugs/old-row-makes-a-free-prefix-look-taken.md): One old row made a free prefix look taken
- [old-terms-are-forgotten](bugs/old-terms-are-forgotten.md): A holder that had missed over 256 leaders dropped entries that it may have acknowledged
- [one-batch-ends-node-with-small-heap](bugs/one-batch-ends-node-with-small-heap.md): One allowed batch ended a node with a small heap
- [one-busy-key-throttles-all](bugs/one-busy-key-throttles-all.md): One busy key gets all other keys' events refused
- [one-clock-outvotes-all](bugs/one-clock-outvotes-all.md): One running node's wrong clock outvoted the right clocks of all that started
- [one-full-disk-and-a-restart-stop-finals](bugs/one-full-disk-and-a-restart-stop-finals.md): One full disk and a restart stopped all finals
- [one-id-many-copies-exhausts-heap](bugs/one-id-many-copies-exhausts-heap.md): Many small copies of one id ran an owner out of memory
- [one-instant-ends-all-owners](bugs/one-instant-ends-all-owners.md): Events with one `earliest` ran their owners out of heap together
- [one-large-request-costs-the-lane](bugs/one-large-request-costs-the-lane.md): One large request got `unknown` from an idle cluster
- [one-letter-stops-the-intake](bugs/one-letter-stops-the-intake.md): One letter that could not be written stalled all finals, and made good records late
- [one-loss-takes-two-runs](bugs/one-loss-takes-two-runs.md): One loss could take two runs of the command
- [one-node-refuses-its-backup](bugs/one-node-refuses-its-backup.md): A cluster of one refused a backup that was taken while it ran
- [one-owner-refuses-a-bearable-rise](bugs/one-owner-refuses-a-bearable-rise.md): One owner's pause made all nodes refuse a bearable rise
- [one-page-of-pairs-blocks-reads](bugs/one-page-of-pairs-blocks-reads.md): One page of pairs kept every other reader of the partition waiting for minutes
- [one-revert-and-one-damaged-entry-give-final-zero](bugs/one-revert-and-one-damaged-entry-give-final-zero.md): One revert and one damaged entry gave a final 0
- [one-short-keep-empties-the-store](bugs/one-short-keep-empties-the-store.md): One node's short `keep` emptied the cold store
- [one-slow-lane-refuses-through-gateways](bugs/one-slow-lane-refuses-through-gateways.md): Gateways passed on one node's refusals, while its neighbours had room
- [only-the-coordinator-knows-a-joiner](bugs/only-the-coordinator-knows-a-joiner.md): A restore that waited for an added member could be finished at only one node
- [only-witness-of-rollback-is-away](bugs/only-witness-of-rollback-is-away.md): A lane that went back gives finals while the only node that knows is away
- [orderly-change-of-a-transform-fails-the-sink](bugs/orderly-change-of-a-transform-fails-the-sink.md): A harmless change of a transform failed a healthy sink
- [orderly-stop-leaves-saved-records-uncommitted](bugs/orderly-stop-leaves-saved-records-uncommitted.md): Records counted twice after a transform was changed as the manual says
- [other-format-is-mended](bugs/other-format-is-mended.md): A folder of another format was searched for bad sectors, and changed
- [outage-after-a-bad-record-makes-letters](bugs/outage-after-a-bad-record-makes-letters.md): In the first second of a registry's outage, a sound record could become a letter
- [output-errors-go-unnoticed](bugs/output-errors-go-unnoticed.md): The commands never noticed that their output was lost
- [outvoted-owner-is-waited-for](bugs/outvoted-owner-is-waited-for.md): A lane waited for a node that could not be elected
- [overload-after-a-stall-is-not-steered](bugs/overload-after-a-stall-is-not-steered.md): An overload soon after a stall delayed all finals by 14 s
- [owner-begins-before-the-salvage](bugs/owner-begins-before-the-salvage.md): An emptied owner computed an incomplete window without events that an archive had
- [owner-behind-becomes-unready](bugs/owner-behind-becomes-unready.md): An owner that was far behind took its node out of the load balancer
- [owners-crowd-into-a-large-region](bugs/owners-crowd-into-a-large-region.md): Owners in all regions survived less than `survive` asked for
- [pacer-starves-views](bugs/pacer-starves-views.md): Views that were behind were starved by pauses that they did not cause
- [page-hides-a-replaced-views-alerts](bugs/page-hides-a-replaced-views-alerts.md): The page left out the alerts of a replaced version
- [page-looks-healthy-when-it-cannot-know](bugs/page-looks-healthy-when-it-cannot-know.md): The page looked healthy when it could not know, and blamed a healthy node
- [page-says-false-things](bugs/page-says-false-things.md): The web page said three false things
- [page-shows-old-figures-as-live](bugs/page-shows-old-figures-as-live.md): The web page showed old figures as live ones
- [paged-window-is-named-incomplete-late](bugs/paged-window-is-named-incomplete-late.md): A stream named an incomplete window only after its results
- [pairs-of-empty-authorization-lists-all](bugs/pairs-of-empty-authorization-lists-all.md): `pairs --authorization ""` listed every authorization's pairs
- [parking-takes-finals-back](bugs/parking-takes-finals-back.md): An owner that parked windows called provisional what it had called final
- [partitions-never-split](bugs/partitions-never-split.md): A cluster that has grown computes on few of its nodes
- [passing-read-error-ruins-files](bugs/passing-read-error-ruins-files.md): A read error that passed left garbage in the place of sound files
- [pause-loses-hold](bugs/pause-loses-hold.md): A live node lost its hold in a short pause
- [paused-home-passes-the-hold](bugs/paused-home-passes-the-hold.md): A home that was paused for over a horizon passed a hold that was on every holder
- [paused-owner-makes-a-bystander-refuse](bugs/paused-owner-makes-a-bystander-refuse.md): Beside an owner that pauses, another node sometimes refuses a bearable rise
- [paused-shell-ends-the-clocks-bound](bugs/paused-shell-ends-the-clocks-bound.md): A node never asked chronyd again once its shell was paused
- [pauses-use-up-a-full-disks-reserve](bugs/pauses-use-up-a-full-disks-reserve.md): Pauses of another holder used up a full disk's reserve
- [peer-port-lockout](bugs/peer-port-lockout.md): A stranger's TLS hellos kept nodes from connecting
- [pipe-changes-line-ends-in-cells](bugs/pipe-changes-line-ends-in-cells.md): A pipe changed the line ends within a quoted cell
- [pipe-misjudges-open-quotes](bugs/pipe-misjudges-open-quotes.md): A pipe missed an open quote after a tab, and took a closing one for open
- [pipe-stops-without-saying-so](bugs/pipe-stops-without-saying-so.md): A pipe stopped without saying so, or for no reason
- [piped-files-with-other-columns](bugs/piped-files-with-other-columns.md): `send` took a second file's fees for amounts
- [piped-header-missed-beside-row-numbers](bugs/piped-header-missed-beside-row-numbers.md): A column of row numbers hid a pipe's later header
- [piped-header-with-moved-or-renamed-columns](bugs/piped-header-with-moved-or-renamed-columns.md): A pipe missed a header whose columns had both moved and changed
- [piped-long-cell-lines-become-payments](bugs/piped-long-cell-lines-become-payments.md): Lines inside a broken cell of a pipe are saved as payments
- [piped-open-quote-swallows-rows](bugs/piped-open-quote-swallows-rows.md): One open quote in a pipe made `send` drop the good rows after it
- [piped-second-header-with-two-read-columns](bugs/piped-second-header-with-two-read-columns.md): With two columns to read, a pipe saved a second file's fees as amounts
- [piped-sound-cell-lines-become-payments](bugs/piped-sound-cell-lines-become-payments.md): Lines of a rightly quoted cell in a pipe were saved as payments
- [plain-read-gives-a-future-window](bugs/plain-read-gives-a-future-window.md): A read without `window_end` gave a window that had not begun
- [planned-restart-outlier](bugs/planned-restart-outlier.md): A planned stop just before a final made that final late
- [position-hangs-after-close](bugs/position-hangs-after-close.md): `ResultStream.position()` never completed once the client was closed
- [power-cut-drops-pooled-change](bugs/power-cut-drops-pooled-change.md): A power cut after an accepted loss dropped a change of members, on some nodes or on all
- [prefix-is-unchecked-beside-a-cut-node](bugs/prefix-is-unchecked-beside-a-cut-node.md): With one node cut off, two pipes with one prefix still lost rows
- [preview-counts-resend-again](bugs/preview-counts-resend-again.md): In a stall, a resend counted again in provisional results
- [preview-gives-up-window-as-zeros](bugs/preview-gives-up-window-as-zeros.md): A window was read as zeros at the moment when a preview gave it up
- [preview-of-long-window-exhausts-heap](bugs/preview-of-long-window-exhausts-heap.md): With a long window, a short standstill ran the owners out of memory
- [preview-waits-for-damaged-page](bugs/preview-waits-for-damaged-page.md): A preview waited for ever for a damaged page of a window that it had given up
- [provisional-is-never-taken-back](bugs/provisional-is-never-taken-back.md): A provisional stream left a payment counted in two windows for good
- [provisional-lacks-waiting-lanes](bugs/provisional-lacks-waiting-lanes.md): After a restart of all nodes but one, provisional results lack saved events
- [provisional-list-lacks-keys](bugs/provisional-list-lacks-keys.md): Provisional lists silently lacked keys when a window's totals did not fit
- [provisional-result-hides-a-loss](bugs/provisional-result-hides-a-loss.md): After an accepted loss, a provisional result claimed to have the lost time's events
- [provisional-view-lacks-event-before-complete-before](bugs/provisional-view-lacks-event-before-complete-before.md): A provisional result of a view lacked events from before its `complete_before`
- [provisional-view-outside-its-bounds](bugs/provisional-view-outside-its-bounds.md): A view's provisional value lay outside its bounds, and could be graded `certain`
- [python-alerts-with-end-drop-the-first](bugs/python-alerts-with-end-drop-the-first.md): Python's `alerts(end=...)` blocked, and dropped its first alert
- [python-boolean-key-reads-zeros](bugs/python-boolean-key-reads-zeros.md): The Python client read a boolean key as `True`, and got zeros
- [python-enum-key-reads-zeros](bugs/python-enum-key-reads-zeros.md): The Python client read an enum's key by its name, and got zeros
- [python-example-dies-on-problem](bugs/python-example-dies-on-problem.md): The Python example died when its node was stopped gracefully
- [python-example-replaces-sent](bugs/python-example-replaces-sent.md): The Python example replaced an event's `sent`, and kept the new one to itself
- [python-tries-each-dropped-connection](bugs/python-tries-each-dropped-connection.md): Python could spend its patience on connections that a balancer had dropped
- [python-upload-has-3s-in-all](bugs/python-upload-has-3s-in-all.md): The Python client gave a whole upload only 3 s
- [python-wait-never-fails-over](bugs/python-wait-never-fails-over.md): The Python client gave up on a long wait without trying a second address
- [raised-keep-leaves-finals-removed](bugs/raised-keep-leaves-finals-removed.md): With a cold store, a raised `keep` does not bring back finals whose events are still there
- [raised-page-of-no-keys-halts-owner](bugs/raised-page-of-no-keys-halts-owner.md): A query for a page of no raised keys halted its owner
- [read-of-a-future-view-window-halts-node](bugs/read-of-a-future-view-window-halts-node.md): A read of a view's window that had only just begun halted a node
- [read-retry-collapse](bugs/read-retry-collapse.md): An overload of reads outlasted its cause
- [reading-finals-seed-92008](bugs/reading-finals-seed-92008.md): An owner took over 30 s to give all its finals
- [reads-of-open-window-exhaust-heap](bugs/reads-of-open-window-exhaust-heap.md): Eight reads at once of an open window ran an owner out of memory
- [ready-before-finals-are-counted](bugs/ready-before-finals-are-counted.md): A restarted node said `ready` and `whole` while it counted a final again, for minutes
- [ready-node-refuses-a-direct-call](bugs/ready-node-refuses-a-direct-call.md): A node that says it is ready refuses the first call that comes to it directly
- [ready-owner-refuses-empty-finals-under-hold](bugs/ready-owner-refuses-empty-finals-under-hold.md): After a restart under a hold, a ready owner refused old empty finals
- [recent-totals-name-an-old-window](bugs/recent-totals-name-an-old-window.md): Recent totals ended with a window that had closed seconds before
- [recomputations-throw-work-away](bugs/recomputations-throw-work-away.md): Owners that computed the same gap threw each other's work away
- [record-key-forced-by-default-or-type](bugs/record-key-forced-by-default-or-type.md): A schema's default, float or boolean gave a Kafka record another key
- [refusal-omits-withheld-times](bugs/refusal-omits-withheld-times.md): `--gone` did not name the earlier times that an accepted loss withholds
- [refusals-end-a-gateways-link](bugs/refusals-end-a-gateways-link.md): A backlog of expired events ended a gateway's link
- [refused-records-fill-the-intake](bugs/refused-records-fill-the-intake.md): An intake stops reading once too many refused records wait
- [refused-token-skips-a-replaced-views-alerts](bugs/refused-token-skips-a-replaced-views-alerts.md): A source whose token was refused for a while skipped a replaced view's alerts
- [registry-without-url-makes-letters](bugs/registry-without-url-makes-letters.md): Sound records became letters in a registry's outage, if no setting of their converter was a URL
- [rehearsal-freezes-the-live-cluster](bugs/rehearsal-freezes-the-live-cluster.md): A rehearsal reached live members that only its history knew of
- [rehearsal-overwrites-live-marks](bugs/rehearsal-overwrites-live-marks.md): A rehearsal of `restore --cold` replaced the real cluster's marks
- [rehearsal-removes-a-live-member](bugs/rehearsal-removes-a-live-member.md): A rehearsal stopped a member of the live cluster for good
- [rehearsal-shuts-out-the-live-cluster](bugs/rehearsal-shuts-out-the-live-cluster.md): A rehearsal that was given the live store shut the running cluster out
- [rehearsal-takes-store-if-its-claim-fails](bugs/rehearsal-takes-store-if-its-claim-fails.md): A rehearsal took a running cluster's store if it could not write its claim
- [relay-spins-at-contradicting-holder](bugs/relay-spins-at-contradicting-holder.md): A relay asked a holder again and again, as fast as the network allowed
- [relay-spins-at-holders-gap](bugs/relay-spins-at-holders-gap.md): A relay asked one holder for ever for what it lacked
- [remade-view-hides-unread-alerts](bugs/remade-view-hides-unread-alerts.md): A view that was dropped and made again hid the gap from readers that resumed
- [removal-ends-survival-of-a-region](bugs/removal-ends-survival-of-a-region.md): A removal could end the survival of a region, without a word
- [removal-stops-stream-watchdog](bugs/removal-stops-stream-watchdog.md): Once a row had closed, a stream on a node that had fallen behind never ended
- [remove-blames-absent-node](bugs/remove-blames-absent-node.md): `members remove` named an absent node, and hid what it waited for
- [removed-alerts-hang-a-stream](bugs/removed-alerts-hang-a-stream.md): A stream of alerts whose place had been removed could wait for ever
- [removed-holder-stalls-joiner](bugs/removed-holder-stalls-joiner.md): A node stayed joining for good if a holder of its new lane was removed
- [removed-joiners-lane-stops-node](bugs/removed-joiners-lane-stops-node.md): The lane of a joiner that was removed could stop a node, or pass for one at risk
- [removed-token-silences-subscription](bugs/removed-token-silences-subscription.md): A subscription whose token had been removed fell silent
- [removed-window-reads-as-zeros](bugs/removed-window-reads-as-zeros.md): A removed window read as zeros while one owner was cut off
- [removing-nodes-drops-the-holds-of-a-running-sink](bugs/removing-nodes-drops-the-holds-of-a-running-sink.md): Removing the nodes that had the Kafka sink's holds made dead letters
- [renew-signs-for-first-authority](bugs/renew-signs-for-first-authority.md): With several authorities in `ca.pem`, `init --renew` wrote a certificate that no node accepted
- [repeated-accept-loss-forces-again](bugs/repeated-accept-loss-forces-again.md): A repeated `--accept-loss` gave up events that were saved after the loss
- [repeated-event-stalls-finals](bugs/repeated-event-stalls-finals.md): A million repeats of one event stopped a partition's finals for minutes
- [repeated-header-saved-as-an-event](bugs/repeated-header-saved-as-an-event.md): A repeated CSV header was saved as an event, if only one column was read
- [repeated-word-without-a-run](bugs/repeated-word-without-a-run.md): An accepted loss that is repeated without `run` may be recorded again
- [replaced-view-never-grades-its-last-windows](bugs/replaced-view-never-grades-its-last-windows.md): Replacing a view dropped the alerts of payments from before the statement
- [replaced-views-alert-never-clears](bugs/replaced-views-alert-never-clears.md): A replaced or dropped view left its keys raised
- [replaced-views-lag-after-power-cuts](bugs/replaced-views-lag-after-power-cuts.md): Alerts of views that are replaced all the time lag after power cuts
- [replaced-views-never-stop](bugs/replaced-views-never-stop.md): Frequent statements kept every replaced view computing
- [replacement-window-repeats-on-resume](bugs/replacement-window-repeats-on-resume.md): A reader that resumed within a replaced view's last window got it again
- [replay-after-lost-older-history-withholds-two-horizons](bugs/replay-after-lost-older-history-withholds-two-horizons.md): After lost older history, a replay gives up two horizons of new finals (a cost that was kept)
- [replay-begins-before-whole-lane-loss-is-heard](bugs/replay-begins-before-whole-lane-loss-is-heard.md): With wide stamps, a loss of several lanes withheld two horizons of new finals
- [replay-files-dates-in-1970](bugs/replay-files-dates-in-1970.md): `replay` read `20261214` as microseconds
- [replay-takes-milliseconds-beside-a-zero](bugs/replay-takes-milliseconds-beside-a-zero.md): `replay` read seconds and milliseconds as microseconds if one row's time was 0
- [reseated-lane-never-uploads](bugs/reseated-lane-never-uploads.md): A reseated lane never reached the cold store
- [reseating-skips-a-gone-member](bugs/reseating-skips-a-gone-member.md): A reseating left out a member that came back with more entries
- [resend-after-loss-counts-twice-on-one-owner](bugs/resend-after-loss-counts-twice-on-one-owner.md): After `--accept-loss`, a resend counted on some owners only
- [resend-after-whole-lane-loss-withholds-two-horizons](bugs/resend-after-whole-lane-loss-withholds-two-horizons.md): After a lane had lost all its entries, one resend withheld two horizons of new finals
- [resend-with-new-sent](bugs/resend-with-new-sent.md): An event that is sent again with a new `sent`, over two horizons later, counts twice
- [resend-without-sent-counts-twice](bugs/resend-without-sent-counts-twice.md): An event with no time of its own counted twice
- [rest-of-a-pipe-reuses-ids](bugs/rest-of-a-pipe-reuses-ids.md): The rest of a pipe got the ids of its first rows
- [restart-ends-healthy-owners-out-of-heap](bugs/restart-ends-healthy-owners-out-of-heap.md): One node's restart ran both healthy owners out of heap
- [restart-forgets-found-damage](bugs/restart-forgets-found-damage.md): A restart made a node `whole` whose history was known to be damaged
- [restart-forgets-the-stores-loss](bugs/restart-forgets-the-stores-loss.md): Given-up folders forgot at a restart that the cold store had shown their loss
- [restart-in-a-stall-hides-idle-windows](bugs/restart-in-a-stall-hides-idle-windows.md): After a restart in a stall, old windows without events gave 503
- [restart-in-a-stall-reads-the-backlog](bugs/restart-in-a-stall-reads-the-backlog.md): An owner that restarts in a stall is not current until it has read the whole backlog
- [restart-with-dead-member-stalls](bugs/restart-with-dead-member-stalls.md): With one node dead, a joint restart of two others stopped their lanes and all finals
- [restarted-home-passes-its-holders-hold](bugs/restarted-home-passes-its-holders-hold.md): A restarted home moved its lane past a hold that its other holders still had
- [restarted-source-skips-a-replaced-views-first-window](bugs/restarted-source-skips-a-replaced-views-first-window.md): A source that restarted before its first window ended skipped a replaced view
- [restarted-task-takes-a-frozen-broker-for-stopped](bugs/restarted-task-takes-a-frozen-broker-for-stopped.md): A restarted task took a frozen broker for a stopped one
- [restarts-forgive-a-jump](bugs/restarts-forgive-a-jump.md): A jump that all nodes had refused was believed when all but one restarted
- [restore-cold-denies-stored-windows](bugs/restore-cold-denies-stored-windows.md): During `restore --cold`, stored windows read as 404
- [restore-cold-gives-up-all-history](bugs/restore-cold-gives-up-all-history.md): `restore --cold` gave up all history if the first node did not see the store
- [restore-cold-hangs-on-lost-lane-object](bugs/restore-cold-hangs-on-lost-lane-object.md): `restore --cold` never ended if the store lacked a recent object of a lane
- [restore-cold-ignores-the-named-store](bugs/restore-cold-ignores-the-named-store.md): `restore --cold` restored from another store than it was given
- [restore-cold-revives-old-keep](bugs/restore-cold-revives-old-keep.md): `restore --cold` brought back an old `keep`, which deleted the only copy of history
- [restore-fails-while-engines-restart](bugs/restore-fails-while-engines-restart.md): A repeated `restore` failed while the engines restarted
- [restore-gives-up-current-folders](bugs/restore-gives-up-current-folders.md): `restore --dir` made a loss where every lane had a current majority
- [restore-spoils-healthy-stopped-cluster](bugs/restore-spoils-healthy-stopped-cluster.md): `restore --accept-loss --dir` recorded a loss on a stopped, healthy cluster
- [restore-takes-an-older-description](bugs/restore-takes-an-older-description.md): If the cold store had lost its newest description, its readers took an older one
- [restore-takes-the-founders-keep](bugs/restore-takes-the-founders-keep.md): A restored cluster took the removals of its running founder
- [restore-waits-for-a-full-store](bugs/restore-waits-for-a-full-store.md): A restore waited while the cold store was full or read-only
- [restore-waits-for-a-later-node](bugs/restore-waits-for-a-later-node.md): `restore` waited without end if the members had changed since the backup
- [restore-waits-for-removed-history](bugs/restore-waits-for-removed-history.md): `restore --cold` did not end if `keep` had removed anything from the store
- [restore-with-new-file-voids-checkpoints](bugs/restore-with-new-file-voids-checkpoints.md): After a restore with a new cluster file, earlier checkpoints failed as damage
- [restored-holder-hears-nobody](bugs/restored-holder-hears-nobody.md): A restored holder voted without hearing from anybody
- [restored-joiner-stays-joining](bugs/restored-joiner-stays-joining.md): A joining node stayed joining after a restore
- [resume-limit-counts-the-stores-outage](bugs/resume-limit-counts-the-stores-outage.md): A seed asked for finals while their only entries were in a store that was out
- [resumed-reader-skips-a-restored-window](bugs/resumed-reader-skips-a-restored-window.md): A reader from a lost version of a view skipped a window, and was not told of the loss
- [resumed-sink-sleeps-for-a-minute](bugs/resumed-sink-sleeps-for-a-minute.md): After a pause on a quiet topic, the Kafka sink stopped moving its holds
- [resumed-span-ends-early-at-a-longer-step](bugs/resumed-span-ends-early-at-a-longer-step.md): A resumed span of alerts got 204 long before its `to`
- [resumed-stream-begins-without-an-id](bugs/resumed-stream-begins-without-an-id.md): A resumed stream of results could begin without an id
- [resumed-stream-holds-back-its-backlog](bugs/resumed-stream-holds-back-its-backlog.md): A stream with provisional results gave no final until it had searched its whole backlog
- [resumed-stream-keeps-a-provisional-row](bugs/resumed-stream-keeps-a-provisional-row.md): A resumed stream did not take back a provisional row that no final replaces
- [resumed-stream-skips-new-view](bugs/resumed-stream-skips-new-view.md): A stream of alerts that resumed after `CREATE OR REPLACE` skipped up to a day
- [retention-deletes-an-old-records-letter](bugs/retention-deletes-an-old-records-letter.md): Kafka's retention deleted the dead letter of an old record at once
- [retried-batch-damages-the-journal](bugs/retried-batch-damages-the-journal.md): A batch that waited for `mark_dir` was written again, and a crash then left damage
- [returned-node-hides-a-left-pattern](bugs/returned-node-hides-a-left-pattern.md): A node that was down when an intake stopped hid that intake's topics from the others
- [returned-object-loses-to-a-poorer-window](bugs/returned-object-loses-to-a-poorer-window.md): An object that is put back loses to a poorer window
- [returning-nodes-catch-up-late](bugs/returning-nodes-catch-up-late.md): Nodes that returned after a long stall gave no finals for over a minute
- [revert-past-a-loss-ignores-the-store](bugs/revert-past-a-loss-ignores-the-store.md): A revert to before an accepted loss gave a final 0, though the cold store had the event
- [reverted-claims-other-machines](bugs/reverted-claims-other-machines.md): `recover reverted` claimed the folders of other machines
- [reverted-snapshots-give-wrong-finals](bugs/reverted-snapshots-give-wrong-finals.md): Disks that are reverted to block snapshots can give a wrong final
- [revoked-token-survives-a-failed-read](bugs/revoked-token-survives-a-failed-read.md): A revoked token stayed valid if the cluster file could not be read just then
- [rollback-is-dated-by-its-last-term](bugs/rollback-is-dated-by-its-last-term.md): A lane that had gone back named too little of its past as lost, or far too much
- [rollback-keeps-entries-in-which-copies-differ](bugs/rollback-keeps-entries-in-which-copies-differ.md): After a revert and an accepted loss, a lane's holders may never become whole
- [rollback-under-a-hold-is-dated-too-late](bugs/rollback-under-a-hold-is-dated-too-late.md): Under a hold, a lane that had gone back named too few windows as lost
- [rollback-unseen-though-finals-stored](bugs/rollback-unseen-though-finals-stored.md): A rollback went unnoticed though other disks had finals that proved it
- [rolled-back-lane-commits-before-it-stops](bugs/rolled-back-lane-commits-before-it-stops.md): A lane that was known to have gone back committed once more, and finals changed
- [rolling-restart-drops-the-holds-of-a-paused-sink](bugs/rolling-restart-drops-the-holds-of-a-paused-sink.md): A rolling restart dropped all holds of a paused Kafka sink
- [rot-and-backup-lose-event](bugs/rot-and-backup-lose-event.md): Rot on one holder and a restored backup on the other lost a saved event
- [rot-in-last-write-loses-event](bugs/rot-in-last-write-loses-event.md): Damage to the last write before a power cut lost a saved event
- [rule-on-unknown-kind-never-alerts](bugs/rule-on-unknown-kind-never-alerts.md): A rule on a misspelt kind was accepted, and never alerted
- [run-that-saved-nothing-keeps-its-prefix](bugs/run-that-saved-nothing-keeps-its-prefix.md): A run whose rows were all refused kept its prefix
- [salvage-skips-owner-without-frontier](bugs/salvage-skips-owner-without-frontier.md): The salvage left out an owner that had started during the stall
- [scripted-found](bugs/scripted-found.md): A script that runs `found` on empty disks gets final zeros for times that had events
- [second-ballot-brings-back-a-lost-statement](bugs/second-ballot-brings-back-a-lost-statement.md): A second ballot could bring back a statement that its record called lost
- [second-force-keeps-too-much](bugs/second-force-keeps-too-much.md): A second forced change could keep numbers that the lane used again
- [second-gone-gives-up-intact-nodes](bugs/second-gone-gives-up-intact-nodes.md): After one accepted loss, the same word gave up those nodes though they had their data
- [second-loss-of-whole-lane-looks-rolled-back](bugs/second-loss-of-whole-lane-looks-rolled-back.md): A lane that was forced before and then loses all its holders is taken for rolled back
- [second-loss-outgrows-its-file](bugs/second-loss-outgrows-its-file.md): With 33 MiB of statements, a second accepted loss could never be recorded
- [second-upgrade-stalls-after-going-back](bugs/second-upgrade-stalls-after-going-back.md): After going back to 926ea8bf, the second upgrade stalled until `adopt`
- [seen-clock-step-is-forgotten](bugs/seen-clock-step-is-forgotten.md): A node forgot a step of its clock within a second, and its stamps missed the true time
- [send-counts-distant-repeat-twice](bugs/send-counts-distant-repeat-twice.md): `send` counted a repeated row twice if the file took over two horizons
- [send-forgets-an-id-whose-repeat-was-saved](bugs/send-forgets-an-id-whose-repeat-was-saved.md): `send` from a pipe called a row saved that could never count
- [send-holds-back-last-csv-row](bugs/send-holds-back-last-csv-row.md): `send` kept a piped CSV row back until the next began
- [send-saves-cut-off-row](bugs/send-saves-cut-off-row.md): `send` saved a CSV row that was cut off
- [send-saves-half-of-an-old-file](bugs/send-saves-half-of-an-old-file.md): `send` saved the recent rows of a file whose others were too old
- [send-saves-rows-that-never-count](bugs/send-saves-rows-that-never-count.md): `send` called rows saved that could never count, and saved part of a file in the wrong unit
- [set-aside-entries-not-taken-back](bugs/set-aside-entries-not-taken-back.md): Sound entries stayed in set-aside journals once a lane had skipped past them
- [set-aside-entries-outvoted](bugs/set-aside-entries-outvoted.md): Two holders outvoted the only one that had a saved event
- [set-aside-entries-return-after-loss](bugs/set-aside-entries-return-after-loss.md): Entries whose loss was accepted came back from an old `*.damaged` file
- [shared-changes-missed-at-wrap](bugs/shared-changes-missed-at-wrap.md): Shared provisional results missed changes when a token's count wrapped round
- [short-horizon-shuts-clients-out](bugs/short-horizon-shuts-clients-out.md): A very short horizon hung a node, or closed its clients' connections
- [short-outage-keeps-a-stopped-tasks-hold](bugs/short-outage-keeps-a-stopped-tasks-hold.md): A node that was down for seconds while an intake stopped stalled all finals
- [short-windows-catch-up-slowly](bugs/short-windows-catch-up-slowly.md): Windows of 10 ms caught up at about the speed of time
- [shorter-step-leaves-open-step-ungraded](bugs/shorter-step-leaves-open-step-ungraded.md): A replacement by a shorter step left the old view's open step ungraded
- [shorter-step-leaves-payments-ungraded](bugs/shorter-step-leaves-payments-ungraded.md): Payments in a replaced view's open step alerted in no version
- [silent-chronyd-delays-revocation](bugs/silent-chronyd-delays-revocation.md): While chronyd did not answer, a removed token went on working for eight seconds
- [simulated-burst-exceeds-any-request](bugs/simulated-burst-exceeds-any-request.md): A simulated producer sent a request of 475 MB
- [simulated-loss-had-no-bound](bugs/simulated-loss-had-no-bound.md): The simulation let a forced lane give up any windows
- [simulated-operator-skips-the-restore](bugs/simulated-operator-skips-the-restore.md): The simulated operator did not restore a cluster that had lost every disk
- [simulator-asks-a-start-for-too-much](bugs/simulator-asks-a-start-for-too-much.md): The simulation asked a lane to start without one holder, beside a disk that was known to be old
- [simulator-counts-a-file-that-is-set-aside](bugs/simulator-counts-a-file-that-is-set-aside.md): The simulation blamed a former holder for a file that it had set aside
- [simulator-overlooks-the-note-at-a-start](bugs/simulator-overlooks-the-note-at-a-start.md): The simulation asked for a start without one holder, beside a disk that its machine's note showed to be old
- [simulator-reads-a-handover-from-the-disk](bugs/simulator-reads-a-handover-from-the-disk.md): The simulation blamed a node for a bad file that it had just left to the cold store
- [simulator-takes-a-first-start-for-finished](bugs/simulator-takes-a-first-start-for-finished.md): The simulation took a first start for finished once it had a journal
- [simulator-waits-for-a-forgotten-joiner](bugs/simulator-waits-for-a-forgotten-joiner.md): The simulation waited for a joining node that a restore of all others had forgotten
- [sink-amount-check-has-gaps](bugs/sink-amount-check-has-gaps.md): An amount that was renamed and then cut by `Cast` counted
- [sink-bad-name-blocks-offsets](bugs/sink-bad-name-blocks-offsets.md): One record with a bad name stopped the Kafka sink's offsets for good
- [sink-changed-list-look-ups-make-backlog-late](bugs/sink-changed-list-look-ups-make-backlog-late.md): After a change to `tidemark.ignore`, the Kafka sink's backlog grew late
- [sink-changed-transform](bugs/sink-changed-transform.md): Records counted twice, or were dead letters too, if a transform or converter changed before their second delivery
- [sink-commits-past-failed-dead-letter](bugs/sink-commits-past-failed-dead-letter.md): The Kafka sink committed past a refused record whose dead letter Kafka had not taken
- [sink-commits-past-unsaved-records-after-rebalance](bugs/sink-commits-past-unsaved-records-after-rebalance.md): The Kafka sink committed past records that it never saved, if a rebalance came while it retried them
- [sink-converters-letter-has-no-note](bugs/sink-converters-letter-has-no-note.md): A dead letter that a converter had caused could also count
- [sink-copy-follows-dead-letter-after-clock-step](bugs/sink-copy-follows-dead-letter-after-clock-step.md): After the clocks stepped back, a held-up copy could follow the Kafka sink's dead letter
- [sink-counts-aborted-records](bugs/sink-counts-aborted-records.md): The Kafka sink counted the records of aborted transactions
- [sink-counts-twice-after-ignore-changes](bugs/sink-counts-twice-after-ignore-changes.md): The Kafka sink counted records twice after `tidemark.ignore` was changed
- [sink-counts-twice-after-reset-and-changed-list](bugs/sink-counts-twice-after-reset-and-changed-list.md): The Kafka sink counted records twice if `tidemark.ignore` was changed and the offsets were reset
- [sink-counts-twice-by-another-time](bugs/sink-counts-twice-by-another-time.md): After a change to `tidemark.ignore`, the Kafka sink counted a record again by another of its times
- [sink-counts-wrapped-amount](bugs/sink-counts-wrapped-amount.md): The Kafka sink counted an amount of 2^64 + 5 as 5
- [sink-dead-letter-also-counts](bugs/sink-dead-letter-also-counts.md): A record that the Kafka sink had dead-lettered as `in-the-future` counted after a crash
- [sink-dead-letter-counts-after-field-is-read-again](bugs/sink-dead-letter-counts-after-field-is-read-again.md): A saved record became a dead letter after a field was taken out of `tidemark.ignore`
- [sink-dead-letter-has-a-copy-on-its-way](bugs/sink-dead-letter-has-a-copy-on-its-way.md): A dead letter of the Kafka sink counted, because an earlier attempt's copy was still on its way
- [sink-dead-letters-count-after-ignore-changes](bugs/sink-dead-letters-count-after-ignore-changes.md): Dead letters of the Kafka sink counted after `tidemark.ignore` was changed, as they advised
- [sink-dead-letters-counted-after-clocks-step-back](bugs/sink-dead-letters-counted-after-clocks-step-back.md): After the clocks stepped back, the Kafka sink made dead letters of records that counted
- [sink-dead-letters-slower-than-stream](bugs/sink-dead-letters-slower-than-stream.md): After a short outage, a Kafka sink that easily carried its stream made dead letters of all of it
- [sink-dies-without-read-right](bugs/sink-dies-without-read-right.md): With the documented token, one late record stopped the Kafka sink for good
- [sink-drops-part-of-a-record](bugs/sink-drops-part-of-a-record.md): The Kafka sink dropped what followed a record's first JSON value, and counted a member that was given twice
- [sink-fails-with-the-documented-settings-for-30s](bugs/sink-fails-with-the-documented-settings-for-30s.md): The Kafka sink failed with the manual's settings for the default horizon
- [sink-fast-clock-stalls-finals](bugs/sink-fast-clock-stalls-finals.md): A producer whose clock was 4.8 s fast stopped all finals behind the Kafka sink
- [sink-fast-clocks-pass-backlog](bugs/sink-fast-clocks-pass-backlog.md): Two polls of records from fast clocks moved the Kafka sink's hold past a backlog
- [sink-fence-commits-old-offset-on-new-topic](bugs/sink-fence-commits-old-offset-on-new-topic.md): The Kafka sink committed an old topic's offset on the topic that was made again, and skipped records
- [sink-files-backlog-by-arrival](bugs/sink-files-backlog-by-arrival.md): With its defaults, the Kafka sink misfiled a backlog, and lost records behind a dead worker
- [sink-first-topic-has-no-hold](bugs/sink-first-topic-has-no-hold.md): A Kafka sink's task without partitions had no hold, so a new one lost its first records
- [sink-future-stamp-moves-hold](bugs/sink-future-stamp-moves-hold.md): One record from a fast clock made the Kafka sink refuse its backlog
- [sink-gives-producers-no-4s](bugs/sink-gives-producers-no-4s.md): After an outage of Kafka, the first producer that was back moved the sink's hold past what the others had kept
- [sink-good-records-dead-lettered](bugs/sink-good-records-dead-lettered.md): An old topic's note of many refusals refused good records of a new topic
- [sink-heap-too-small-to-catch-up](bugs/sink-heap-too-small-to-catch-up.md): A Kafka sink whose heap was too small never caught up after an outage
- [sink-hold-follows-workers-clock](bugs/sink-hold-follows-workers-clock.md): On a worker with a fast clock, the Kafka sink's hold held nothing back
- [sink-hold-of-deleted-topic-stalls-finals](bugs/sink-hold-of-deleted-topic-stalls-finals.md): The hold of a deleted topic stopped all finals for a horizon
- [sink-hold-passes-added-partition](bugs/sink-hold-passes-added-partition.md): The Kafka sink's holds passed a new partition before any task had it
- [sink-idle-task-misses-others-holds](bugs/sink-idle-task-misses-others-holds.md): A new partition lost its first records if it went to an idle task in another region
- [sink-ids-collide-between-topics](bugs/sink-ids-collide-between-topics.md): The Kafka sink made one event of two records in the same place
- [sink-keeps-late-records-without-limit](bugs/sink-keeps-late-records-without-limit.md): The Kafka sink kept any number of late records in memory
- [sink-lifts-hold-for-stale-broker](bugs/sink-lifts-hold-for-stale-broker.md): The Kafka sink lifted a partition's hold on the word of one broker
- [sink-loses-backlog-with-its-holds-node](bugs/sink-loses-backlog-with-its-holds-node.md): The Kafka sink lost its backlog with the node that had its holds
- [sink-misses-added-partition](bugs/sink-misses-added-partition.md): The Kafka sink did not read a new partition for 5 minutes
- [sink-never-catches-up-at-its-bound](bugs/sink-never-catches-up-at-its-bound.md): After one outage, a Kafka sink that kept 100,000 late records never caught up
- [sink-never-catches-up-behind-its-hold](bugs/sink-never-catches-up-behind-its-hold.md): After an outage longer than the horizon, a Kafka sink with a hold never caught up
- [sink-new-settings-lose-holds](bugs/sink-new-settings-lose-holds.md): A change to the Kafka sink's `tidemark.nodes` lost its holds
- [sink-note-outlives-its-topic](bugs/sink-note-outlives-its-topic.md): The Kafka sink made dead letters of a topic that was made again
- [sink-note-written-to-new-topic](bugs/sink-note-written-to-new-topic.md): The Kafka sink wrote the old topic's note of a refusal onto a topic that was made again
- [sink-overlooks-late-records](bugs/sink-overlooks-late-records.md): The Kafka sink moved its hold past a partition whose records came too late
- [sink-pause-looks-like-silence](bugs/sink-pause-looks-like-silence.md): A paused Kafka sink moved its hold past all that came meanwhile
- [sink-paused-as-it-joins-forgets-its-partitions](bugs/sink-paused-as-it-joins-forgets-its-partitions.md): A Kafka sink that was paused as it got its partitions ignored their notes, and committed no offsets
- [sink-paused-as-it-leaves-commits-unsaved-records](bugs/sink-paused-as-it-leaves-commits-unsaved-records.md): A Kafka sink that was paused as it gave up a partition later committed past records that were never saved
- [sink-paused-worker-counts-dead-letters](bugs/sink-paused-worker-counts-dead-letters.md): A Connect worker that woke from a pause made `in-the-future` dead letters count
- [sink-rebalance-refuses-held-records](bugs/sink-rebalance-refuses-held-records.md): A partition that moved to another task left its hold behind
- [sink-refuses-good-record-by-low-bits](bugs/sink-refuses-good-record-by-low-bits.md): The Kafka sink refused good records for digits in other fields
- [sink-reset-forgets-its-letters](bugs/sink-reset-forgets-its-letters.md): A dead letter can count after the connector's offsets are reset
- [sink-restart-passes-unread-partitions](bugs/sink-restart-passes-unread-partitions.md): The Kafka sink moved its hold past partitions that it had not read yet
- [sink-schema-changes-amount](bugs/sink-schema-changes-amount.md): Under a JSON schema, the Kafka sink counted 5.7 as 5
- [sink-sends-renamed-records-of-a-lost-partition](bugs/sink-sends-renamed-records-of-a-lost-partition.md): The Kafka sink sent records of a partition that it had lost, if a transform renamed their topic
- [sink-skips-start-of-new-topic-after-rebalance](bugs/sink-skips-start-of-new-topic-after-rebalance.md): The Kafka sink skipped the first poll of a topic that was made again, if a rebalance came just then
- [sink-slow-clock-stalls-finals](bugs/sink-slow-clock-stalls-finals.md): A producer whose clock was an hour slow stopped all finals behind the Kafka sink
- [sink-stalls-when-another-topic-is-deleted](bugs/sink-stalls-when-another-topic-is-deleted.md): Deleting one of a Kafka sink's topics stopped it for a minute
- [sink-stays-on-node-that-refuses](bugs/sink-stays-on-node-that-refuses.md): The Kafka sink stayed on a node that took its holds but refused its records
- [sink-stuck-at-lost-windows](bugs/sink-stuck-at-lost-windows.md): After an accepted loss, the Kafka sink stopped for good
- [sink-stuck-on-late-backlog](bugs/sink-stuck-on-late-backlog.md): After a long outage, the Kafka sink never caught up on a busy cluster
- [sink-stuck-on-notes-of-many-partitions](bugs/sink-stuck-on-notes-of-many-partitions.md): The Kafka sink stopped for good when one poll had refusals in over about 370 partitions
- [sink-takes-stuck-watermark-for-silence](bugs/sink-takes-stuck-watermark-for-silence.md): The Kafka sink took a high watermark that stood still for silence
- [sink-takes-unreachable-broker-for-silence](bugs/sink-takes-unreachable-broker-for-silence.md): The Kafka sink took one unreachable broker for a silent partition
- [sink-task-dies-with-consumer-protocol](bugs/sink-task-dies-with-consumer-protocol.md): With `group.protocol=consumer`, a Kafka sink's task failed for good in a rebalance
- [sink-task-that-waits-for-a-node-loses-its-records](bugs/sink-task-that-waits-for-a-node-loses-its-records.md): While one task of the Kafka sink waited for a node, another moved the hold past its partitions
- [sink-transform-changes-amount](bugs/sink-transform-changes-amount.md): A transform made the Kafka sink count 70,000 as 4,464
- [sink-trusts-deposed-leader](bugs/sink-trusts-deposed-leader.md): The Kafka sink trusted a leader that did not know that it was deposed
- [sink-wrapped-amount-with-leading-zero](bugs/sink-wrapped-amount-with-leading-zero.md): The Kafka sink still counted 2^64 + 5 as 5 if it had a leading zero
- [skip-file-is-not-written-again](bugs/skip-file-is-not-written-again.md): A skip's terms were never saved if the disk refused them once
- [slow-audit-fails-on-running-cluster](bugs/slow-audit-fails-on-running-cluster.md): A slow audit failed on a sound, running cluster
- [slow-backup-gives-no-finals](bugs/slow-backup-gives-no-finals.md): A backup that took longer than `keep` gave no finals after its restore
- [slow-clocks-end-a-loss-too-early](bugs/slow-clocks-end-a-loss-too-early.md): With slow clocks on the new machines, a final of 1200 became a final 0
- [slow-clocks-hide-a-loss](bugs/slow-clocks-hide-a-loss.md): Slow clocks hid a loss
- [slow-converter-stops-the-intake](bugs/slow-converter-stops-the-intake.md): A burst of records with an unknown schema stopped the intake for good
- [slow-hub-delays-finals](bugs/slow-hub-delays-finals.md): A hub whose disks are all slow delays finals by over 100 ms
- [slow-leader-hands-over-too-soon](bugs/slow-leader-hands-over-too-soon.md): A slow leader handed its lane over too soon
- [slow-link-keeps-stand-ins](bugs/slow-link-keeps-stand-ins.md): A node behind a slow link kept its stand-in relays for seconds too long
- [slow-nodes-are-not-replaced](bugs/slow-nodes-are-not-replaced.md): A node behind a slow link is not replaced, and delays all finals
- [slow-path-never-ends](bugs/slow-path-never-ends.md): After one shortage of memory, short windows never got running totals again
- [slow-query-pins-evicted-pages](bugs/slow-query-pins-evicted-pages.md): While one query ran long, no evicted page was freed
- [slow-start-steps-bunch](bugs/slow-start-steps-bunch.md): Nodes that started together took their later steps at the same time
- [slow-store-prolongs-a-loss](bugs/slow-store-prolongs-a-loss.md): A slow cold store keeps all nodes standing still for long while a loss is recorded
- [sluggish-node-kept-full-ones-at-work](bugs/sluggish-node-kept-full-ones-at-work.md): One sluggish node kept six full ones at work
- [snapshot-chunk-outgrows-the-heap](bugs/snapshot-chunk-outgrows-the-heap.md): A slow copy of a snapshot ran both of its sources out of heap
- [snapshot-computes-lost-windows](bugs/snapshot-computes-lost-windows.md): An owner that started from a snapshot stored lost windows as final zeros
- [snapshot-never-catches-a-hot-partition](bugs/snapshot-never-catches-a-hot-partition.md): A snapshot never caught up with a hot partition
- [snapshot-of-a-busy-past-is-slow](bugs/snapshot-of-a-busy-past-is-slow.md): An owner that returned after a flood stayed unready for long
- [snapshot-repeats-an-adoption](bugs/snapshot-repeats-an-adoption.md): A snapshot of a folder that had just been adopted passed for current, despite `mark_dir`
- [snapshot-writes-to-shared-pages](bugs/snapshot-writes-to-shared-pages.md): A snapshot's job wrote to the pages that it read
- [sniffer-releases-buffer-twice](bugs/sniffer-releases-buffer-twice.md): A client's first bytes were released twice if its connection was closed on its way to an HTTP loop
- [source-aborts-closing-alerts](bugs/source-aborts-closing-alerts.md): With `transaction.boundary=interval`, a dropped view's last alerts never reached Kafka
- [source-hides-gap-after-early-crash](bugs/source-hides-gap-after-early-crash.md): A new Kafka source that crashed before its first flush left a silent gap
- [source-never-starts-with-keep](bugs/source-never-starts-with-keep.md): With `keep` set and one owner dead, a new Kafka source wrote nothing
- [source-repeats-a-cut-window](bugs/source-repeats-a-cut-window.md): An exactly-once source wrote the alerts of a cut window twice
- [source-skips-a-dropped-view](bugs/source-skips-a-dropped-view.md): A source skipped alerts if its view was dropped and made again
- [source-stalls-without-progress-topic](bugs/source-stalls-without-progress-topic.md): The Kafka source stalled without its progress topic, and did not say why
- [source-stops-after-quiet-time](bugs/source-stops-after-quiet-time.md): After a quiet time longer than `keep`, a restarted Kafka source stopped
- [sparse-pairs-never-listed](bugs/sparse-pairs-never-listed.md): A page of sparse pairs could take longer than any read is given
- [spill-fills-the-disk-for-good](bugs/spill-fills-the-disk-for-good.md): After a stall, spill files kept the room that the archives needed
- [spilled-id-tables-use-up-mappings](bugs/spilled-id-tables-use-up-mappings.md): A node with 134 partitions used up its memory mappings
- [spilled-ids-multiply-checks](bugs/spilled-ids-multiply-checks.md): Each spill of ids made an id that keeps coming cost more
- [spilled-ids-unchecked](bugs/spilled-ids-unchecked.md): One damaged scratch file made a node count resends twice
- [sql-gives-up-with-a-long-window](bugs/sql-gives-up-with-a-long-window.md): With a long `window`, SQL got no answer for up to that long
- [stale-answer-beats-fresh-one](bugs/stale-answer-beats-fresh-one.md): A read preferred a stale list of unpaired authorizations to a fresh one
- [stale-certificate](bugs/stale-certificate.md): A new node kept the certificate of a mistyped host
- [stale-mark-hides-lost-write](bugs/stale-mark-hides-lost-write.md): A failed or flipped mark hid a lost write
- [stale-node-ends-a-span-without-its-alerts](bugs/stale-node-ends-a-span-without-its-alerts.md): A cut-off node said `end` for a span of alerts without giving them
- [stale-node-rewinds-an-alert-stream](bugs/stale-node-rewinds-an-alert-stream.md): A node that had missed a view's replacement rewound a resumed alert stream
- [stale-zero-beside-a-final](bugs/stale-zero-beside-a-final.md): A read gave a provisional 0 though an owner that it could reach had the final
- [stall-exact-shard-counts-resend](bugs/stall-exact-shard-counts-resend.md): In a stall, a resend counted in the last windows that the exact shards were fed
- [stall-preview-runs-out-of-heap](bugs/stall-preview-runs-out-of-heap.md): A stall under load can run an owner with a small heap out of memory
- [stamp-across-a-switch-is-only-possible](bugs/stamp-across-a-switch-is-only-possible.md): A stamp that crosses the switch from a view of events may be only `possible` (open)
- [stand-in-closed-by-its-own-margin](bugs/stand-in-closed-by-its-own-margin.md): A stand-in relay closed because of its own margin
- [stand-in-copies-old-history-at-once](bugs/stand-in-copies-old-history-at-once.md): A new stand-in copied a lane's old history at once
- [stand-in-deletes-stored-history](bugs/stand-in-deletes-stored-history.md): While manifests were missing, a stand-in deleted sound pieces
- [stand-ins-heir-passes-a-hold](bugs/stand-ins-heir-passes-a-hold.md): A lane's next leader passed a hold that it had not heard of
- [start-by-time-skips-replaced-views](bugs/start-by-time-skips-replaced-views.md): A stream that started at a time left out the views that were replaced
- [start-drops-synced-entries](bugs/start-drops-synced-entries.md): A start gave up synced entries for a chunk that was never synced
- [start-on-a-backup-deletes-the-originals-mark](bugs/start-on-a-backup-deletes-the-originals-mark.md): With `mark_dir`, a start on a backup made the original a copy
- [starved-start-feeds-itself](bugs/starved-start-feeds-itself.md): A start that is short of cores feeds itself with dead connections
- [state-files-never-scrubbed](bugs/state-files-never-scrubbed.md): Damage to a small state file was never found while its node ran
- [statement-in-force-too-soon](bugs/statement-in-force-too-soon.md): A statement was answered while a node beyond a cut would still call its field `malformed`
- [status-blames-absent-region](bugs/status-blames-absent-region.md): In a rolling restart, status said that a region was away
- [status-calls-lost-entries-harmless](bugs/status-calls-lost-entries-harmless.md): Status said that no saved event was at risk when both copies of one were gone
- [status-hides-an-owner-behind](bugs/status-hides-an-owner-behind.md): `status` named no problem while an owner was a minute behind
- [status-is-silent-while-files-wait](bugs/status-is-silent-while-files-wait.md): Without a cold store, `status` said nothing while `send` was refused
- [status-names-no-heir](bugs/status-names-no-heir.md): `status` did not say what the cold store had shown
- [status-names-only-one-awaited-lane](bugs/status-names-only-one-awaited-lane.md): `status` named only one of the lanes whose entries finals waited for
- [status-overlooks-the-only-history](bugs/status-overlooks-the-only-history.md): Status said "Nothing is lost" of the only disk with a lane's history
- [status-promises-survival-in-a-stall](bugs/status-promises-survival-in-a-stall.md): Status said `survives: two-nodes` while a lane had no majority
- [status-shows-equal-clocks-apart](bugs/status-shows-equal-clocks-apart.md): `status` showed equal clocks 44 ms apart
- [status-shows-far-clock-ahead](bugs/status-shows-far-clock-ahead.md): `status` showed a right clock in a far region 288 ms ahead
- [status-waits-for-lost-history](bugs/status-waits-for-lost-history.md): `status` said to wait for history that was on no disk
- [steady-load-taken-for-a-surge](bugs/steady-load-taken-for-a-surge.md): A new owner took a steady load for a surge
- [step-is-forgotten-with-several-sources](bugs/step-is-forgotten-with-several-sources.md): With several time sources, a step of the clock was still forgotten too soon
- [stopped-broker-delays-finals](bugs/stopped-broker-delays-finals.md): A broker that was only stopped delayed finals by 35 s
- [stopped-intake-leaves-its-topics-uncovered](bugs/stopped-intake-leaves-its-topics-uncovered.md): A topic that is made while its own intake is stopped has no hold
- [stopped-nodes-stay-full](bugs/stopped-nodes-stay-full.md): Full nodes that had been stopped made all others refuse events for good
- [stopping-all-nodes-in-turn-drops-the-sinks-holds](bugs/stopping-all-nodes-in-turn-drops-the-sinks-holds.md): Stopping all nodes one after another dropped the Kafka sink's holds
- [store-audit-fails-after-lost-objects](bugs/store-audit-fails-after-lost-objects.md): `stored_before` passed history that the cold store had lost
- [store-folder-made-again-in-a-write](bugs/store-folder-made-again-in-a-write.md): A cold store's folder that went away during a write was made again
- [stored-pairs-listed-without-lost-signal](bugs/stored-pairs-listed-without-lost-signal.md): After an accepted loss, a stored window's pairs were listed without their lost signal
- [stranger-writes-log-lines](bugs/stranger-writes-log-lines.md): A stranger could write a line in the log with each connection
- [strangers-slow-a-gateways-callers](bugs/strangers-slow-a-gateways-callers.md): A gateway passed calls on before it had judged them
- [stream-behind-with-long-within](bugs/stream-behind-with-long-within.md): With a long `within`, healthy nodes ended their streams with `behind`
- [stream-ends-as-too-large](bugs/stream-ends-as-too-large.md): A stream with a slow reader ended with `too-large`
- [stream-stuck-at-lost-windows](bugs/stream-stuck-at-lost-windows.md): After an accepted loss, streams waited for the lost windows for ever
- [subscriber-gets-finals-twice-after-lost](bugs/subscriber-gets-finals-twice-after-lost.md): A Java subscriber that went on after lost windows got some finals twice
- [subscriber-on-slow-link-stalls](bugs/subscriber-on-slow-link-stalls.md): A subscriber with history to read over a slow link never got it
- [subscription-ends-through-stale-node](bugs/subscription-ends-through-stale-node.md): A subscription ended when it asked for a new node through one that had not heard of it
- [subscription-from-min-value-is-silent](bugs/subscription-from-min-value-is-silent.md): A subscription from `Long.MIN_VALUE` gave nothing, and never ended
- [subscription-never-learns-of-keep](bugs/subscription-never-learns-of-keep.md): While an owner was dead, a subscription that `keep` had overtaken hung in silence
- [sum-overflows-silently](bugs/sum-overflows-silently.md): A sum that passed 64 bits was given as a final, negative total
- [suspended-pipe-loses-its-prefix](bugs/suspended-pipe-loses-its-prefix.md): A pipe that woke from a suspension went on with a prefix that was another's
- [tail-by-url-never-moves](bugs/tail-by-url-never-moves.md): `tail` and `views alerts` with one `--url` never moved to another node
- [tail-keeps-to-replaced-nodes](bugs/tail-keeps-to-replaced-nodes.md): `tail --dir` never found the nodes that had replaced all those it knew
- [tail-of-empty-key-follows-all](bugs/tail-of-empty-key-follows-all.md): `tail ""` followed all keys
- [tail-of-quiet-key-ends-with-keep](bugs/tail-of-quiet-key-ends-with-keep.md): A quiet stream could not move to another node once its last final was older than `keep`
- [tasks-fail-if-cluster-is-down-at-start](bugs/tasks-fail-if-cluster-is-down-at-start.md): Both connectors failed for good if no node answered as they started
- [ten-byte-length-halts-all-owners](bugs/ten-byte-length-halts-all-owners.md): One event halted all three owners of its key
- [ten-byte-length](bugs/ten-byte-length.md): One event halted all three owners of its key, at every start
- [terms-lost-on-every-disk](bugs/terms-lost-on-every-disk.md): A skip dropped acknowledged entries if the leader had lost the end of their term
- [third-dead-owner-is-never-away](bugs/third-dead-owner-is-never-away.md): Once half of the regions were dead, no further node counted as away, and some keys were not served
- [three-star-comment-swallows-sql](bugs/three-star-comment-swallows-sql.md): The comment `/***/` swallowed SQL, so a view silently lost its `WHERE`
- [throwing-listener-skips-results](bugs/throwing-listener-skips-results.md): A Java listener that threw skipped that alert or final
- [timed-files-wait-until-too-late](bugs/timed-files-wait-until-too-late.md): `send` kept many timed files waiting until their events were too late
- [times-in-seconds-mark-1970](bugs/times-in-seconds-mark-1970.md): `import --lacking`, `audit` and `export` took times in seconds for 1970
- [tls-handshake-buffer](bugs/tls-handshake-buffer.md): A stranger filled the heap behind a TLS hello
- [tls-key-updates](bugs/tls-key-updates.md): One connection filled the heap with answers to TLS key updates
- [token-sent-in-clear](bugs/token-sent-in-clear.md): A token went out in clear although an authority was given
- [too-many-mappings](bugs/too-many-mappings.md): Nodes with 200 partitions used up their memory mappings
- [torn-mark-drops-a-sound-entry](bugs/torn-mark-drops-a-sound-entry.md): A mark that was torn between its lines made a start drop a sound entry
- [totals-never-spill](bugs/totals-never-spill.md): With short windows, one batch ran every node out of memory, at every start
- [trysend-saves-broken-names](bugs/trysend-saves-broken-names.md): `trySend` still made one event of two
- [twice-replaced-view-silences-its-stream](bugs/twice-replaced-view-silences-its-stream.md): A view that was replaced twice kept its readers waiting until midnight
- [twice-restarted-home-passes-the-hold](bugs/twice-restarted-home-passes-the-hold.md): A home that restarted twice passed its holders' hold
- [two-finals-for-one-view-window](bugs/two-finals-for-one-view-window.md): Two finals of one view, key and window differed
- [two-of-five-give-stale-zeros](bugs/two-of-five-give-stale-zeros.md): Two nodes of five that were cut off together gave zeros in place of 503
- [two-rolled-back-drops-new-events](bugs/two-rolled-back-drops-new-events.md): After two holders were rolled back, later events were in no final
- [two-starts-both-exit](bugs/two-starts-both-exit.md): Two processes that started under one name could end each other
- [undone-removal-explains-a-loss](bugs/undone-removal-explains-a-loss.md): A removal that had been undone was taken for the cause of a later loss
- [unfinished-suspect-file-stays](bugs/unfinished-suspect-file-stays.md): A small temporary file stayed for good in a series' folder
- [unknown-for-an-event-that-never-left](bugs/unknown-for-an-event-that-never-left.md): The client said `Unknown` of an event that had never left it
- [unknown-hides-its-sent](bugs/unknown-hides-its-sent.md): An `unknown` receipt did not say which `sent` to use
- [unknown-then-not-found-then-counts](bugs/unknown-then-not-found-then-counts.md): After `Unknown`, a look-up said "not saved", and the event then counted
- [unmounted-start-deletes-the-mark](bugs/unmounted-start-deletes-the-mark.md): With `mark_dir`, one start before the volumes were mounted made all folders copies
- [unreachable-node-keeps-the-sinks-holds](bugs/unreachable-node-keeps-the-sinks-holds.md): A running node that a Kafka task could not reach stalled finals
- [unreadable-chunk-blocks-start](bugs/unreadable-chunk-blocks-start.md): A closed chunk that could not be read kept its node from starting
- [unreadable-file-stops-scrubber-and-keep](bugs/unreadable-file-stops-scrubber-and-keep.md): One unreadable chunk stopped all scrubbing, and `keep` in its lane
- [unreadable-lane-file-blocks-start](bugs/unreadable-lane-file-blocks-start.md): One unreadable file of a lane kept its node from starting
- [unreadable-lane-file-ends-start-for-good](bugs/unreadable-lane-file-ends-start-for-good.md): One unreadable file of a lane ended a start for good
- [unreadable-segment-stops-other-partitions](bugs/unreadable-segment-stops-other-partitions.md): One unreadable segment kept a starting node from computing its other partitions
- [unreplicated-record-goes-unnoticed](bugs/unreplicated-record-goes-unnoticed.md): A record that waits for a stuck Kafka follower can go unnoticed
- [unseen-rollback](bugs/unseen-rollback.md): Disks that went back by under 10 s gave a wrong final
- [unstarted-joiner-blocks-removal](bugs/unstarted-joiner-blocks-removal.md): While an added node had not been started, no node was whole and no removal ended
- [unstarted-joiner-gives-up-the-past](bugs/unstarted-joiner-gives-up-the-past.md): `--accept-loss` gave up the whole past for a joining node that had never run
- [up-forgets-data-paths](bugs/up-forgets-data-paths.md): `up` threw away edited `data` paths, and started empty nodes
- [upgrade-turns-finals-incomplete](bugs/upgrade-turns-finals-incomplete.md): The upgrade turned finals incomplete if 926ea8bf had lost a lane
- [upgraded-sink-letters-a-counted-record](bugs/upgraded-sink-letters-a-counted-record.md): An upgraded sink wrote a dead letter for a record that counted
- [view-in-force-skips-later-events](bugs/view-in-force-skips-later-events.md): A view was called "in force" before it began
- [views-never-catch-up-with-little-memory](bugs/views-never-catch-up-with-little-memory.md): With little memory, views fell ever further behind after one stall
- [views-never-catch-up](bugs/views-never-catch-up.md): Reads of old windows kept views from catching up
- [waiting-node-seals-a-backup](bugs/waiting-node-seals-a-backup.md): A waiting node sealed a backup that was copied into its folder, and then gave final zeros
- [waiting-partitions-outgrow-budget](bugs/waiting-partitions-outgrow-budget.md): Partitions whose events waited each grew to the whole budget
- [walk-back-misses-copy-at-window-edge](bugs/walk-back-misses-copy-at-window-edge.md): The walk over lost windows passed the copy that counts
- [walk-back-stops-at-lost-windows](bugs/walk-back-stops-at-lost-windows.md): A look-up gave 503 for an intact event that was sent again after a loss
- [way-back-to-0.2.0-stalls](bugs/way-back-to-0.2.0-stalls.md): The manual's way back to 0.2.0 ended in a stall
- [webhook-repeats-after-204-with-length](bugs/webhook-repeats-after-204-with-length.md): A webhook that answered 204 with a length got the first alert for ever
- [webhook-url-loses-a-dollar](bugs/webhook-url-loses-a-dollar.md): A webhook's URL from the environment lost a dollar sign
- [websocket-keys-take-a-body](bugs/websocket-keys-take-a-body.md): Two old WebSocket headers gave a GET a body
- [whole-cluster-restored-gives-final-zeros](bugs/whole-cluster-restored-gives-final-zeros.md): A cluster that was restored from a backup gave final zeros for the time since
- [whole-despite-damage](bugs/whole-despite-damage.md): A restart on a full disk forgot damage that a read had found
- [whole-though-a-chunk-is-missing](bugs/whole-though-a-chunk-is-missing.md): A node said `whole` before it had looked for its files
- [whole-though-a-chunk-is-unreadable](bugs/whole-though-a-chunk-is-unreadable.md): A node that could not read a chunk said `whole`
- [whole-with-a-damaged-journal](bugs/whole-with-a-damaged-journal.md): A node with a damaged journal said `whole`, and a saved event was lost
- [whole-without-a-journal](bugs/whole-without-a-journal.md): A node without a journal stayed `whole`
- [whole-without-an-irreplaceable-final](bugs/whole-without-an-irreplaceable-final.md): A node was `whole` while one of its finals gave 503
- [whole-without-the-oldest-windows-neighbours](bugs/whole-without-the-oldest-windows-neighbours.md): A node was whole while it lacked the windows just before the oldest kept one
- [whole-without-the-only-finals-of-lost-times](bugs/whole-without-the-only-finals-of-lost-times.md): After `--accept-loss`, nodes were `whole` without the finals of those times
- [wide-events-cannot-be-listed](bugs/wide-events-cannot-be-listed.md): A list of events with 64 full fields was refused, and its reading had no limit in bytes
- [wide-scorer-is-refused](bugs/wide-scorer-is-refused.md): A node with room to spare refused a scorer's wide reads
- [wide-stamp-exhausts-heap](bugs/wide-stamp-exhausts-heap.md): With a wide `max_uncertainty` and a short window, one event exhausted the heap
- [window-called-lost-is-passed-later](bugs/window-called-lost-is-passed-later.md): A window that was called lost for good was later passed by a stream of finals
- [window-of-the-cut-is-final-zero](bugs/window-of-the-cut-is-final-zero.md): After an accepted loss, the window of the cut was a final zero, and a wide surviving event was withheld
- [woken-node-gives-old-totals](bugs/woken-node-gives-old-totals.md): A node that woke from a suspension gave old windows as the open ones
- [woken-pipe-is-silent-in-a-stall](bugs/woken-pipe-is-silent-in-a-stall.md): A pipe that wakes in a stall loses rows
- [woken-pipe-takes-another-for-its-repeat](bugs/woken-pipe-takes-another-for-its-repeat.md): A pipe that woke from a suspension took another run for its own repeat
- [wrong-clocks-deny-saved-event](bugs/wrong-clocks-deny-saved-event.md): Wrong clocks could make a look-up deny a saved event
- [wrong-final-from-paused-stand-in](bugs/wrong-final-from-paused-stand-in.md): A stand-in that had been paused gave a second, wrong final
- [wrong-final-while-owner-warms-up](bugs/wrong-final-while-owner-warms-up.md): A final changed while an owner fetched its last two horizons again
- [wrong-final-while-warming-up](bugs/wrong-final-while-warming-up.md): An owner that was catching up gave wrong finals for windows that its own archive had
- [wrong-totals-for-a-whole-window](bugs/wrong-totals-for-a-whole-window.md): A window's listing gave wrong final totals from behind a preview
- [young-alerts-source-hides-keep-gap](bugs/young-alerts-source-hides-keep-gap.md): A source that had only stored its start skipped what `keep` had removed
- [young-source-skips-a-replaced-view](bugs/young-source-skips-a-replaced-view.md): A young alerts source skipped a replaced view's alerts after a crash
- [zero-is-taken-for-thousands](bugs/zero-is-taken-for-thousands.md): `0.100` was refused as possibly thousands
