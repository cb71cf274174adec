# Tests and luck

**Problem.** A test that nearly always passed failed in CI ([bugs.md](bugs.md)). Which others could?
We read each test that uses real time, processes, ports or random seeds, and then ran them under
each of the conditions below.

| condition | what failed |
|---|---|
| Five to eight suites at once on eight cores | Nothing |
| `AuditTest` begun at six moments around the end of a minute, where finals change files | Nothing |
| 16,380 random tries of the owner's properties; 200,000 of the reader's; 500,000 of the ids' | Nothing |
| All processes stopped together for up to 1.2 s, every few seconds | Nothing |
| Every sync held for up to 1.2 s, every 5 s | Nothing |
| Some processes stopped for up to 1.2 s, every few seconds | The Java client's test of holds, in 2 runs of 3 |
| Every sync held for up to 3.6 s, every 11 s | Tests that place holds or expect `saved`, in 4 runs of 4 |

**The hold.** A node that is silent for 400 ms loses its lane, and its holds with it, as it should. The
test now asks a node that shares its process with a majority. It then passed 37 runs of 37 under the same stops.

**The pause.** Under the same stops, a node that the client's test had paused answered once.
Our own stopping may have woken it. But `pause` also returned before its signal had taken effect, so now it waits.

**The slow disk is left as it is.** After 3 s without a commit a leader steps down, which is right too. To
allow for it, tests of a quiet cluster would have to accept refusals and try again, and would no longer notice
a node that refuses for no reason. So the tests need a disk that syncs within 3 s. Beside these runs, the slowest of 20,755 real syncs took 0.11 s.

**Found by reading, and never seen to fail.**

- `PeerFixture` drew each port at random, and could give one to two nodes.
- `check/` could signal a process that had just ended, and stop with an exception.
- `check/` waited for a final at one node, and then expected it at once from another.
- The fuzzer asked a thread pool whether it was idle, but a pool's counts miss a job that is being taken.

**Time.** On two cores, the optimising compiler made the simulator's tests slower: 142 s against 118 s, in one
run of each. Running modules side by side was not tried, since two could choose the same free ports. Instead
a plant may name the seed at which its search begins, and the client's tests no longer wait for a live node to end.

## A review of the tests that changed with the fleet

**Problem.** Changing members, stand-ins, narrowed clocks and troubled disks changed many checks, and some were changed
after they had failed. Someone who wrote none of that read each change to an existing test, plant or check, and
asked whether it was as strict as before. Where an excuse was wider than its reason, we narrowed it and ran it.

**One excuse hid a bug.** The simulation never damaged a disk in a cluster that was founded with one node, even after
it had grown. So we tried it. The founder came back with an empty or an old disk, and took itself for the whole cluster,
in 3 of 3 stories. On real processes it gave receipts alone, and a final sum of 7 became a final sum of 0.
We made such a founder wait for a peer, and the simulation damage those
clusters too once they are whole. We tried the fix on real processes with an empty disk and with an old one, and on 300 seeds of one founder.
(A cluster of one node can [no longer grow](never-shrink-a-quorum.md) at all.)

**Made stricter.**

| Check | What it allowed | What it requires now |
|---|---|---|
| A committed entry is synced | Any node that had ever held the lane counted. A cluster founded with one node needed one copy for ever | A majority, from among the voters at the moment of the commit. A leader that commits alone in such a cluster was found by 0 of 80 seeds before, and by 7 now |
| Partitions left over | Nothing was checked if any link was broken, or if the node thought that an owner was away | Only a broken link between that node and an owner of that partition excuses it |
| Lanes are whole, and copied files are freed | Nothing was checked if any link was broken | No excuse |
| `TRUE_STAMPS` | A witness that had ever lied counted against `clock_faults` for the rest of the run | It counts until 7 s after its clock is mended |
| `NOT_EARLY`, when most clocks lie after days have passed | Any error | A horizon, 10 s, and the possible drift. Only `clock accept` is still allowed, as [the limits](../docs/reference/failures.md#clocks) say |
| That drift | 2,000 ppm | 1,000 ppm: what a clock may drift, and as much again that its node allows for |
| Clocks may be believed wrongly | After any suspended machine and any start. A removed node counted as one that never knew the time | Only if most regions have a member that does not know the time |
| The worst liars, in `NarrowedClockTest` | Any quarter of the honest nodes could refuse | Only an exact clock may, and only while some lie |
| Damage in `OwnerStorageTest` | Two more seconds to find it, and 300 s to fill a gap | No more time to find it, and 10 s to fill a gap. The slowest takes 6 |
| The three plants in pledges | They went with the pledge, and no plant used the stories that were left | `holder-dropped-too-soon` is found by the story that found one of them |

With these, no promise was broken in seeds 301 to 600, nor in 250 later seeds chosen for their clock faults.

**What could not be made strict.** Without any excuse for left-over partitions, 10 of the first 212 seeds fail. We read seven:
in each, a link between the node and an owner stays broken, and the node does not think that owner away. It keeps the partition
for as long as the link is broken, which wastes work and changes no answer. The check of a receipt still counts former holders,
since a receipt may follow a change of holders. Its entry gets the stricter check.

**Sound as they are.**

| Change | Why it is no weaker |
|---|---|
| No tiny answers where finals are timed and windows are short | Tiny sizes are new, and a real node has none. A reader that gets one window in each round trip must fall behind. Other seeds still draw them |
| A packed entry counts as synced | It is read back from the synced files, and compared byte for byte. The quick search that comes first can only find less |
| Lanes that are not yet counted, or are closed | An event saved outside that span would still show as a wrong answer. Only a leaving node's lane may promise `NEVER` |
| Questions pass only through members | Any node that computes a partition is still asked directly, even a removed one |
| Causes of a halt | Stricter: a running node may no longer halt for a full disk |
| `ShrinkingTest`, for `PledgeTest` | The same stories and limits under new names |
| `LostDisksTest` and the story of two lost disks, for `SalvageTest` | Both still require a refusal before the operator's word. The first also requires an old final to survive |
| `DigestCheckTest`, for one test of the alarm | It covers the same difference, and five more cases |
| `StandInOwnersTest` | It is new. Its small reads make history take long enough to be seen missing. Its horizon is 1 s, so it says nothing of the time that a stand-in needs with the usual 30 s |
| `OpenApiTest`, `TokenTest`, `check/contract_http.py`, `check/deployment.py` | The contract changed: unknown input is refused, windows before the cluster's start give 404, and holds have their own right. Each old case now requires the new answer |
| `check/faults.py` | Stricter: a stall must name exactly its lanes, and holders must be replaced within 15 s. The next fault now waits until nodes are whole, as the limit on disks does |
| `check/contract_cli.py` | A stand-in may say 503 for an old final, but three nodes must still give it at once, and exactly three in the end |
| `bench`, for a copy without a receipt | Its stamp, sums and pairs are checked as before. Its true time was only ever worked out from its stamp, and a narrowed stamp does not give it. So such copies now never count as misfiled |
| The fuzzer's `PeerMessages` | It damages the oldest log that is left, since the first is packed, and it plays more topics for longer |
| Plants that have moved to stories, and a search of 10,000 seeds | Each must still be found. But `holders-change-at-once` shows that chance alone does not reach every rule |
| Rare plants, 200 seeds, the outside check, `DeploymentTest` and `ConnectorsTest` are slow tests | They are unchanged, and CI runs them. A plain `mvn verify` no longer does |
| A simulated sole founder with an empty disk knows the first additions | A real one has them in its cluster file, and waits for a peer. The simulation does not run that waiting; `MembersTest` and the outside check do |
| No wait for the lane of a node that was removed while joining | Only if the layout gives it no holders and it has saved no event |
| `SyncedJournal` reads only the newest segments | It leaves out only those that it has read before and that have not changed since, and still compares the entry's bytes |

## A review of the tests that changed when quorums stopped shrinking

**Problem.** [Never shrinking a quorum](never-shrink-a-quorum.md) withdrew lanes of two, clusters of two, `replicas` 1 and 2, and growth from one
node. Their tests had to change, and some checks of the simulation and the model were changed after they had failed. Someone who
wrote none of that read each change since dee1ede to an existing test, excuse, plant, search or clause.

**Made strict again.**

| Check | What it allowed | What it requires now |
|---|---|---|
| The model, for a replaced process | After a counterexample, it never received any message that named a rival. But the code halts only a process that has been admitted, and never for a fence. Any other merges the message, gives up its claim, and goes on answering | Only a message that halts the real process is left out. [The searches](../docs/internals/lane-protocol.md#what-the-model-checks) reach up to three times as many states, and none has found a violation |
| `model/run` | Two searches were gone: three terms with a replaced process, and a swap with two terms and two entries | Both are back, and hold |
| `MembersTest`, for emptied founders | They had to wait, but none had to go on afterwards | One emptied founder of three waits, and once its peers are back it gives the old final and saves an event |
| A settled look-up, under `SHORT_KEEP` | If the owner that was asked had removed the event under its own `keep`, nobody had to find it | The other owners are asked in turn |
| `HolderChangesTest`, with two nodes emptied during a swap | The lane had only to confirm a new entry | It must also have every entry that it confirmed before. We first required that of all lanes, which failed, and was wrong: two lost disks may strand the others |

**Withdrawn, and now a test of the refusal or of the stall.**

| Was | Is |
|---|---|
| `ShrinkingTest` | `AbsentHolderTest`. The holder keeps its seat for 60 s. A second restart, with any disk, confirms nothing until the first node is back, and then loses nothing |
| Promise 29 without a spare | 79 requires the same of real processes, and 78 that no lane is ever seen with too few voters. With a spare, 29 has its old limit of 15 s |
| Two nodes, and other `replicas`, in `FencedLanesTest`, `LayoutTest`, `FeedRoutingTest`, the seeds, and clauses 36 and 40 | The sizes that are allowed. `LocalCommandsTest` and clause 89 require the refusal, its reason, and that nothing is written |
| Growth from one node, in `ChangingMembersTest`, `MembersTest` and clause 76 | The refusal, with the members unchanged. The stories of an empty or old founder now grow from three nodes to five |
| `HolderChangesTest` waited for two holders and then three | It waits for the joint configuration. With one voter away and another emptied, it requires the stall as well as the recovery |

**Sound as they are.**

| Change | Why it is no weaker |
|---|---|
| `OwnerStorageTest`, for windows that may hold a repeat | With `keep = 0` they are now missing, not removed, up to the same window. They must then be computed from a whole lane, which is new |
| The excuse for `SHORT_KEEP` | The fault is new. Only the node that had it is excused, and only up to the time that it removed |
| `ReplicationChecker`, for a receipt after `keep` has removed its entry | Only if `keep` is set, and that very copy is in an entry that was found synced when it was first committed. All other entries now need a majority of `replicas`, however few the voters |
| `BrokenLinks` mends a link after removals | Only down to the number that the guarantees cover, and the link's excuse ends with it |
| `DiskTrouble` | Two hangs with a short break between them were counted as one. The limit for one hang is the same |
| When the next disk may be lost | As soon as the nodes say `whole`, which is all that an operator can know, and from a backup of any age. A run must now also end with every node whole |
| `LostDisksTest`, clause 47 | The contract changed: a healthy node is refused, and `--gone` exits with 0 when a node stays a member. The refusal must now name the lane and a time |
| `OpenApiTest` | Its nodes are healthy, so only a repeated `--gone` gives the answer whose shape it checks. `LostDisksTest` requires the 409 of every node |
| Promise 27 | Its sums moved to 77, where they are exact, and a forgery of one event or one cent must be caught |
| Promise 64 | A 410 is excused only from the one node of 86, and only while it runs with its short `keep` |
| Settled look-ups wait 5 s, not 60 s | Stricter: any answer but the event is still a failure |
| `holder-dropped-too-soon` | It takes out the same rule, and has a story with a swap in place of a drop |
| Plants with a new `first` seed | Seeds are drawn differently now. Each plant must still be found |
| In the model, a gone mark comes only with its configuration | The code sends both in one membership, and merges them in one step |
| In the model, a node that is told `--gone` must be whole again | The guarantees ask for one moment at which all nodes are whole, and such a node is not while the gone node has a seat |

**Weaker, for a reason.**

- `ClockTrustMonitor` excuses 99 of 300 seeds, against 87. It no longer asks the code under test, so it must allow every start as long as the guarantees do.
- `incarnations-not-passed-on` must now also switch the directory off, which passes incarnations on too. So it no longer shows that the
  first rule is needed by itself. The model's `WITHOUT_PASSING_ON` does.
- In the model, a removed node never comes back. If it may, an emptied one joins a restored leader and a holder that has heard of
  neither the swap nor the removal. The model calls that holder whole. A real one must be whole in a layout in which the node is leaving, or be
  away, before the node is removed (`MemberChangeDriver`), and a holder that hears no leader is not whole. That is an argument, and no search: the model has no members.
- The long trials of `check/` are dealt out to two or three clusters, so fewer faults pile up on one.

## A review of the tests that changed when a raised `keep` began to bring history back

Someone who wrote none of them read the changes to tests, excuses and plants from "Probe the right to declare nodes gone with a call that a
healthy node does not refuse" to "Add the workloads with a node and a region away", and took two of the fixes out to see their tests fail.

**One test could not fail.** `RaisedKeepTest.finalsComeBackThatAreOlderThanKeepOnlyByTheClock` passed without the rule about running time that it
was written for. Its outage came last, so the archive ended before it, and a start takes that end for the present. Now the outage comes first,
and the nodes run for a while after it. Without the rule, the old window is then called removed, and the test fails.

| Change | Verdict |
|---|---|
| The rest of `RaisedKeepTest` | New. Both cases of its first test fail if a start does not take back the journal's removals |
| The excuse for `SHORT_KEEP` | Stricter. It lasted for the whole run, and now covers only questions asked before the node's next start, which the fault now brings about |
| `QueryClient` | Stricter. An excused answer ended a look-up, and now the other owners are asked. It ends unanswered only if every owner has that excuse |
| The plant `gap-taken-for-removed` | As strict. Only the line that it looks for changed, and the simulation still finds it |
| `OwnerFixture`, and one direct use of `ShardRecovery` | As strict. They have no `Retention`, and say that every window has aged, which leaves the rule of the clock as it was. So only `RaisedKeepTest` and the seeds test running time |
| `JournalTest`, `HistoryTransferTest` and `OwnerStorageTest` set a `keep` | As strict. They removed data under `keep = 0`, which a start now rightly takes back. What they expect is unchanged |
| The probe of the right to call `--gone` | As strict. It is the same call with the same right, marked as repeated so that a healthy node does not refuse it |

**A plant that had gone blunt.** `start-needs-room` replaced a line that every start ran. That line then moved into the handling of damaged
logs. The patch still applied, so the quick tests passed, but no start on a sound, full disk reached it, and the slow search found no seed
in 10,000. The same bug is now planted where every start passes, with the same fault and promise, and seed 69 finds it.

## A review of the tests that changed with snapshots, the backlog and the slow start

Someone who wrote none of them read every change to an existing test, plant, excuse or check of the simulation from "Keep lanes without events in step, lead
them from the best holder, and take the whole region as witnesses" to "Bring the start of a replay after a power cut up to date". Four were weaker than their reasons needed.

**A test was changed until it passed.** `FeedRoutingTest.aRelayThatWasCutOffDoesNotReadWhatItsOwnersNoLongerNeed` allows twice the calm reading after a cut of 40 s. At first
its owner skipped to the present just before the cut ended. That failed, and "Start no relay from a stale copy on a node that was cut off" both changed the
engine and moved the skip to 500 ms after the cut. We tried nine moments.

| The owner skips | Bytes read, as a multiple of calm |
|---|---|
| just before the cut ends | 6.3 |
| 100 or 200 ms after | 2.03 and 2.01 |
| 300, 500, 700 or 900 ms after | under 2 |
| 1.2 or 2 s after, when relays have stopped waiting for it | 7.2 and 9.0 |

The first order can't happen to a real owner, which needs a link to fetch a snapshot, so it was right to replace it. But one chosen moment is not as strict.
`SnapshotTest.theEndOfALongCutDoesNotDoubleWhatIsReadFromTheLanes` now has the same cut and limits on whole nodes, which choose the moment themselves, and cuts each of the six in turn.
They read 0.96 to 1.85 times the calm. All six cases fail if relays do not wait for an owner to turn to a snapshot.

At that review both tests passed without that commit's change to the engine. The change also stopped acting 15 s into a cut, because it asked whether the node may use a stand-in of
its own region. Making it act for the whole cut changed little for whole nodes, so at first we left it.

**Then the test failed,** with 2.07 times the calm reading against its limit of 2. This time only the engine changed, in "Have a relay that was cut off for long read no old
entries until it is back in touch". The rule now acts for the whole cut, and the test passes with the same limit, timing and seed. Its first order, which a real owner
can't reach, has fallen from 6.3 to 2.2, and so would still fail. That costs reading, and no answer.

| Change | As strict? | What was done |
|---|---|---|
| `RecoveryCheck` waits for readiness again before its searches | **No.** It would excuse a node that falls back after it has recovered, and the next row had removed its cause | The wait is gone |
| The short `keep` ends with all other faults | Yes. Its restart still happens, and no fault outlasts the healing | |
| `NO_ALARMS` allows one mismatch for each digest that `WrongDigests` falsified | **No.** A digest that was lost on its way to one node excused an alarm on any other | It excuses only its receiver. A lost digest still leaves room there, but finals are also compared with the oracle |
| `SimulatedCluster` empties a corrupt folder with hardly any logs that a start refuses | **No.** It took any refusal, also one for another format or other settings | Only the refusal that nothing can be read |
| `StreamPositionsTest.aLaterLossDoesNotMakeUpForMissingEntries`, the plant `feed-rejoined-across-a-loss` and `ReplayPaceTest` are deleted | Yes. Their code is gone. Seeds still accept losses, and `feed-joined-beyond-the-backlog` plants a bug in the new way to rejoin | |
| `StandInOwnersTest` has no lower limit for a catch-up, and slows a stand-in by small chunks | Yes. Pacing is gone, and the upper limit fell from 12 s to 4 s. A stand-in that had caught up would fail the second test | |
| `BrokenLinksTest` and `LayoutTest` expect another node | Yes. Each still names exactly one, by the new placement | |
| `RouteFixture` owes a sink only the events from its start on | Yes. All older tests start at the beginning | |
| `PlannedRestartTest` also limits pairs; `NarrowedClockTest` requires that its witness is misled; runs with a strike have their answers checked; `SimulationTest` requires the load controls to act | Stricter | |
| "Age the chosen lane before its only copies are called gone, and require the refusal to cover a saved event", and "Make a plant and a test of a raised keep able to fail again" | Stricter, by the reading of another person, who wrote neither | |

## Two later changes to checks

Someone who wrote neither read both, and did not run them again. Both are as strict as before.

**The model's search without the home poll.** This search takes a rule out, and must find a broken invariant. Since the model's replaced process was made more faithful,
it had ended instead in the overflow of a counter, as the two processes outbid each other. `model/run` rightly counts that as an error. "Keep the model's search without the home
poll from outbidding itself for ever" leaves out the runs in which the replaced process hears of its rival.

- The new condition applies only under `WITHOUT_HOME_POLL`, so no search that must hold has lost a run.
- It blocks every message that the old one blocked, and adds no step. So a counterexample that it finds is also one of the model as it was.
- `model/run` and the invariants are unchanged. After 2,120,125 states, the search finds a process that lacks a committed entry and could be elected (`checkLeaders`).

**Promise 82,** in "Check snapshots, a restart under a hold and unavailable entries from outside". Its event now ages for 154 s, and not 120, before the lane's holders die.

- The trial needs an event that only the dead nodes have. Stand-ins now copy the last 109 s before the stored windows at once, in whole files, and
  [the survivors had the event of 120 s](independent-check.md#snapshots-holds-and-entries-that-no-running-node-has). The refusal was right not to name it.
- What is required is unchanged: exit code 1, and a refusal that names the lane and covers the event's window. The longer wait can't excuse a refusal that is missing.
- Its victims are still all three holders of a random node's lane. The choice that the commit touches is that of promise 92. It moved into `dispensable_holders`,
  to be shared with promise 95, and draws from the same lanes in the same order.
- Neither version checks exactly where the refusal's span ends. A span that wrongly left out only events younger than 154 s would pass.

## A review of the tests that changed with the renaming, the detours and the client on Netty

Someone who wrote none of them read the changes to existing tests, fixtures, plants and checks of the simulation since commit 6152527. Those of the journal, the chunks, the archives and the audit are not covered here.

**One check had gone blind.** `SimulatedCluster.historyFaults` looked for files named `*.entries` on former holders. No such file has existed since lanes became chunks, so no seed
checked that a former holder frees its disk. It now looks for any chunk of a lane that the node does not hold. That is stricter than before, when only copied files had to go.
Seeds that accept a loss are left out, since a node that missed the forced change [keeps its files](../docs/internals/storage.md#history-files). If lanes are never freed, 7 of the first 20 seeds now fail.

| Change | As strict? | How we know |
|---|---|---|
| The renaming | Yes, apart from the `needs:` of four plants, which was found and restored before | There were 745 test methods before and 746 after, with 47 slow tags in both. Every plant names a story and promises that exist. So do the metrics that `check/` and the alerts read, and the messages that tests require to be absent |
| The simulated client follows `GOODBYE` | Yes | It does what `BinarySession` and `RemoteQuerySender` do: open reads are turned away, and new ones go through the nearest other node. It learns of the goodbye at once, and a real client half a round trip later, so simulated restarts may look cheaper by that much |
| `ImportRulesTest` is split in four, and the rule against cycles no longer sees `server`, `client`, `cli` and `bench` | Yes | Each of those is one top-level package in a module of its own, and Maven allows no cycle between modules. A cycle that we planted in `protocol` fails the test |
| Cuts in tests are gone round | Yes | Lanes' messages were gone round before too. A filter that drops one kind of message lets pings pass, so no detour carries that kind past it. Tests that cut a node from all others have no detour to take. This was read, and not measured |
| `WorldTest` cuts a feed in place of gossip | Yes | It tests the simulated link, and only a feed still shows that |
| `FaultAllowances.isBroken` and the excuse for `BeyondRepairException` are gone | Stricter | Queries now cross broken links, and an archive that is left behind one is a violation |
| `HolderChangesTest.aNodeThatAnswersSteadilyIsTakenBackEvenIfGossipDoesNotReachIt` is deleted with its rule | Yes | `DetoursTest.aNodeThatReturnsBehindBrokenLinksGetsItsSeatsBack` requires the same outcome of whole nodes |
| The client is on Netty | Yes | No test of it lost an expectation. An exception from a frame still reaches the logger that the fuzzer watches, and now an `Error` does too |
| `FuzzCoverageTest` leaves out the topic `LINK` | Yes | It never reaches a node, and has a fuzzer of its own |
| `SlowStartTest`, `RedundancyTest` and `DiskTrouble` read another record of a node's lanes; a machine that never started can be told to shut down; power cuts and failed syncs strike a second time, at rarer steps | Yes, and the last is stricter | The expectations are unchanged, and the first strike still comes at once |
| `BreakdownTest` had never been seen to fail | It can | Without the two rules about order, the two tests that are written for them fail |
| `ChangingMembersTest.aPowerCutDuringAChangeDoesNotMakeNewOwnersReplayAllHistory` had its bound raised from 111 to 262 KB before it was first committed | The bound is sound | It is a quarter of all history, 259 KB. The replay computes 81 KB now, and 990 KB if the saved progress is ignored. It would miss a replay that grew threefold, which is not what it is for |

**A benchmark that reported 0 bytes between regions.** `RealRunTest.partsMergeIntoTheSameReport` failed so once, on a loaded machine, and its report was not kept. We guessed that readings of `/metrics` had timed out.
Parts that start about 3 s late fail in the same way with no reading lost. The test's measured period of 2 s is then over before the first receipt, the bytes for each event are null, and the test read null as 0.
That run also showed a bug: the meter took both of its readings at once, and reported 14 messages a second for each node as if it had measured them.

Such figures are now null (`UsageMeterTest`), and a slow warm-up reading no longer delays the first real one. The test now prints the report if the figure is null. Its timing is unchanged,
so it still fails on a machine where the parts need more than about 8 s to connect.

## A review of the tests that changed with chunks and segments

Someone who wrote none of them read every change to the tests of storage, the audit's tests, the simulator's checks and disks, and the plants, from
the rename to [chunks](chunks.md) and [segments](segments.md). They also counted what the seeds reach, and attacked the code ([what that found](bugs.md)).

**The seeds reached the new files' usual life, but hardly its failures.** Damage chose among all files alike, and the journal had become one file among hundreds.
A power cut struck one of the next six changes, which are nearly always the journal's appends. Now a third of the damage goes to the journal,
and each power cut or failed sync strikes a second time, at a checkpoint or at a history file.

| in seeds 1 to 800 | before | now |
|---|---|---|
| checkpoints, chunks closed, lanes' files freed by a former holder | 531,337; 174,639; 5,181 | 536,457; 175,958; 5,209 |
| damaged bytes in the journal, and in history files | 24; 440 | 233; 266 |
| segments set aside | 7 | 41 |
| power cuts in a checkpoint's syncs, or while a history file is closed, skipped, adopted or deleted | 1 | 12 |

A throwaway variant drew two thirds of its faults from those of disks, let a write to a full disk succeed in part, refused writes at random, and watched for files that are
used after they are closed, or left open. In 800 seeds it cut the power 2,300 times and set 346 segments aside. It found nothing but a stall in the review's own first fix.

| Change | As strict? | What was done |
|---|---|---|
| The tests of a damaged entry in the journal now wait 10 s, or damage a chunk | **No.** No test had an entry that only journals have, and that had stopped working | Six cases in `UnreadableLogsTest`. The old code was run on the first version of five, and passes them |
| The plant `rejoins-at-the-wrong-entry` is deleted | Yes. We planted it again, and its story no longer finds it, since `keep` no longer takes a log's last entries. The line that it took out is still there, and no test needs it | |
| The check that a former holder frees its files looked for `*.entries` | **No.** It could not fail | The outside check's author found it first, and took it on |
| `ReadDuringTruncationTest` is deleted | Yes. Entries that can be replaced are now read only from memory, at once | |
| `EntryRangesTest`, and the tests of summaries, seals and packed segments | Yes. Their code is gone, and `RangesTest`, `CatalogTest` and `JournalTest` damage what replaces it | |
| `SyncedJournal` reads a lane back as a start would | Yes. It compares every byte, on a copy of the synced files | |
| A former holder's last entries no longer hold up `keep` | Yes. Nothing pins a segment, and the new test requires that all of the lane is freed | |
| `OwnerStorageTest` lets reads fail only once history is open | **No.** A failed read of an archive's open file, mark or coverage now ends a start, where it used to delay only that partition. A passing error costs a restart, but a bad sector keeps the node down | Fixed: such an archive is [loaded later](../docs/internals/storage.md#how-an-owner-catches-up), and in both tests reads fail from before the start |
| `OwnerStorageTest` calls `removeBefore` again after a restart | Weaker, within the guarantees: only whole segments' removal is saved, and history may outlive `keep` | |
| `IncompleteFoldersTest` runs 130 s longer; `GoneDisksTest` drops replies, with small chunks; `StandInOwnersTest`; `ArchiveAgeTest` | Yes. They set up the same loss in whole files, and require the same. The torn mark is now tried at every byte | |
| `MovedHistoryTest` requires a finding for each deleted chunk; no excuse for broken links | Stricter | |

**What the simulated disk does not do.** Creating, renaming and deleting are durable at once. The real disk syncs the folder before it returns, but a process that is killed in between,
and a power cut after the next one has started, can't be simulated. A rename syncs only its new folder. If the old name comes back, a start deletes it as a left-over.

## A second reading of the aimed disk faults, and of the fix for damaged entries

The reader wrote none of these changes. This was a reading of the code, with no new runs aimed at it.

| Change | As strict? |
|---|---|
| `DiskTrouble.aim`, `Nemesis`, `SimulatedDisk.onceTouched` | Stricter. The old power cut or failed sync still strikes, with the same choice of moment, and a second one is added. No allowance is wider, and the repair calls off both |
| `DiskDamage` aims a third of its damage at the journal | Every check is as it was. But the damage is moved and not added, so history files get less of it: 266 bytes for 440 in the sweep above. A seed with these faults now tells another story |
| `UnreadableLogsTest` | Yes. The old cases still run for 3 s and require the same. The new ones require the exact sum, except that of an entry that no other holder had: it has no receipt, so the test requires only that the nodes become whole |

**The fix (`SetAsideTail`, `TailCheck`, `VoterRecovery.floor`) is safe, as far as reading shows.**

- An entry is taken back only after an entry with the number and term that it first followed. So the log is always a prefix of some leader's, even if a
  later start takes back an entry that had been truncated. Fetched bytes must have the length and the CRC32C in the sound header.
- The floor is only ever raised. It falls back to what it was before the fix when a leader has replaced the log's end, when an operator forces the lane, or when
  every other holder has said that it lacks the entry. A holder that is waiting for a damaged entry of its own does not say that.
- Records after the damage can't commit beyond the end of the shortened log, since `LaneState.commit` stops there.

Two limits remain. A holder whose disk was emptied also says that it lacks the entry. If the only other copy is the damaged one, and no record says yet that
the entry was committed, the lane goes on without it and without an operator. That takes the loss of both copies. And if an entry is damaged on two holders and the third
never had it, both wait for an operator, which is right, since it may have had a receipt.

## A second reading of the reviewer's own changes

Someone who wrote none of them read these changes. The outside check was not run for this.

| Change | As strict? | Why |
|---|---|---|
| Promise 93 pauses an owner for 30 s, and not 20 s | **In what it requires, yes. About the limit of 15 s, no** | The old check was wrong: with 5 s of feed in its sockets the owner was on the limit, where either outcome is right. Every assertion is unchanged. But the owner is now about 25 s behind, so a limit that had crept up to 24 s would pass from outside. `SnapshotTest` narrows that: it cuts the connections too, and requires a snapshot after 22 s |
| `corrupt` and `unreadable_logs` fail if they find no file | Stricter | They damage the same files as before, since an empty file was never changed. `corrupt_finals` is content with either a closed or an open segment, so a wrong pattern for only one of the two would still go unnoticed |
| `historyFaults` looks for any chunk on a former holder, except in seeds that accept a loss | Stricter than the check that could not fail. **In those seeds, weaker than before there were chunks** | The exception is wider than [the limit](../docs/internals/storage.md#history-files) that it rests on. It excuses every lane on every node once an operator has offered to accept a loss, even if no lane was forced. It should excuse only forced lanes, and now does. Missing history is still checked in all seeds |
| `RealRunTest` requires that the bytes for each event are a number | The same | A null was read as 0, and failed the next assertion. Only the message is better |

## The last changes to the outside check

Someone who had not written them read these four changes, and ran nothing.

| Change | As strict? | What was done |
|---|---|---|
| Promise 9 lets a final be early by the clocks' error while more clocks lie than may | No, but the old check asked for more than any document promised. It also excused clocks that were behind | It now excuses only clocks that are ahead |
| Promise 97 waits for a chunk that the emptied holder has begun too | Yes | |
| `SAVED_IS_SYNCED` counts a destroyed disk in the lane of a node that never joined | Yes, for every lane that can have events. Receipts are still judged on the present disks | |
| `historyFaults` excuses only forced lanes | Stricter. It still excuses a former holder that saw the forced change | |

## A plant that a second defence hid

No seed found `whole-without-relearning` any more: [the poll after a restart](bugs/rolled-back-lane-commits-before-it-stops.md) now stops the lane in seed 214 before its logs differ, which breaks only `RECOVERY`.
The plant now takes out that poll too and must break the same promises as before, and seed 214 breaks `LOGS_AGREE` again, but nothing if only the poll is taken out.

## Six events that were 6 s late, once

**How it showed.** In one run of CI, `SteadyLoad` in `LostDisksTest` had six events refused as `frontier-passed`, before any fault. They were 18 ms apart, so probably all for one node, and reached it about 6 s
after they were sent, with a `grace` of 5 s. None was `unknown`, so no node had taken a copy. The run left no logs.

**The cause is not known.** We repeated the test's opening, a load of half a second on six new nodes:

| Condition | Runs | What happened |
|---|---|---|
| Nothing, or other clusters and programs that take memory | 198 | All saved, the slowest in 512 ms. Once a node was silent for its first 0.4 s, and lost its lane |
| Stamps 4.3 s old, in case a new lane's frontier is early | 30 | All saved |
| One node stopped for 6 s, before or after its greeting | 13 | All saved, the slowest in 579 ms |
| The disk frozen for 6 s | 24 | Where events fail, some are `unknown` |
| All nodes stopped for 6 s | 5 | Refusals, but for several nodes, and mostly dozens |
| Five or all nodes, or the whole machine, stopped for 4.2 to 5 s | 44 | Events fail in 8 runs, never with the pattern of CI |
| The test's process stopped for 6 s, with or without the nodes | 10 | Six or seven refusals in 3 runs, for the nodes that had not yet taken their first events |
| One node stopped, and 120 ms later the whole machine | 5 | In one run, what CI showed: seven refusals for one node, 1.42 to 1.49 s behind |

So a pause of the machine fits, and the refusals would then be right. But no such pause was seen: the longest of the test's collector was 126 ms, though one page fault on a virtual machine took 1 s.
Later, such a virtual machine was seen to be suspended five times in a quarter of an hour, for 21 to 32 s by its wall clock.

The test was wrong to need a machine that never stands still. It now excuses `frontier-passed`, and nothing else, for an event during whose flight the test's own process was measured to pause for 4.7 s or more.
Such an event must still be missing from the finals. A second reader raised that limit from 4 s, and had the windows of refused events read too. A failure names each event's attempts, and the pauses. Other tests of real processes can still fail if the machine is suspended, above all if the nodes take that for a jump of their clocks.

**Huge pages are now off in the nodes that tests start.** On a virtual machine that gives free memory back to its host, touching 1 GB of huge pages for the first time took 5 to 10 s, with single faults of
50 ms to 1 s. Ordinary pages took 0.6 s, and at most 6 ms. After an idle spell, six nodes were ready in 3.5 s, against 5.3 and 6.7 s. This removes one source of pauses; whether it was that of CI is not known.

**A huge batch on two busy cores.** `IngestTest.receiptsOfAHugeBatchKeepItsOrder` once got `unavailable`. With two to six busy loops on the same two cores, 1 of 47 new clusters did the same:
the node saved the batch's first run, and no longer led its lane for the rest. Later batches were often `overloaded`. Both are right for a starved node. So the test was wrong to require `saved` of the first try.
It now sends such a batch again, as a producer would. Every try must have its receipts in order and none wrong, and the last must have all that was required before.

## The quick tests run ten seeds

On two cores of a busy machine `mvn -B verify` took 13 minutes, 160 s of them for seeds 1 to 40 of the simulation. The quick test now runs the first ten.
No seed had failed, and CI still runs all of them, since the slow test beside it has seeds 1 to 200.

## Damage that missed the same entry by luck

`UnreadableLogsTest` garbled 500 bytes at a quarter of each holder's journal, and required a full repair. It began to fail, and we suspected a loss through the new batching of writes. That guess was wrong.
The journals had been 72, 81 and 77 KB long, so their quarters lay in different entries. They are now 83, 81 and 82 KB, and three entries were destroyed on all three holders. They had no events, but nothing
was left to show that, so finals waited, as [lanes-on-disk.md](../docs/internals/storage.md#the-journal) says they do. We tried 60 sets of places: the 12 that took one entry from every holder waited, and the other 48 were repaired.

So the test was wrong, and now aims by entry. Two holders lose the same entries, and the third's damage begins right after the last copies, with each holder as the third in turn. The amount of damage, the times and the assertions
are as before. A new case takes one entry from all three, and requires that finals wait. The code from before the batching passes all four cases too.

## A removed token, now that tokens reload

`RemovedTokenTest` edited the file that three nodes share, and counted on the third to keep the token until its restart. All three now drop it within a second, so the subscription rightly ended.
We first paused the third node until the file had been made unusable. That failed on a busy machine, probably because a paused node that has not yet greeted the client takes no token either.
It now runs from a file of its own. The assertions are as before. It loses the token by a restart in one case, and by a reload in the other.

## A second reading of the stalled connection

`LostPacketTest` gave its one spare twice the room. That is stricter than before: two writes of 14,000 bytes could never carry 40,000, and the message came only once the stalled connection was closed.
With the old room, the new assertion that the connection is still open fails. Neither version had a burst that needs several spares. A new case has one, and fails if there may be only one spare.

## A failure without a name

CI failed in the job `others` after 349 s, where a pass takes about 300, and the part of the output that named the test was not kept. We read the job's 16 classes, and ran them in three ways.

| Condition | Runs of a class | What failed |
|---|---|---|
| Four or five at once on four cores of a busy machine | 60 | Nothing |
| The same, with one of a test's JVMs stopped for up to 2 s every few seconds | 34 | `AnotherClusterTest` once, by [a fault of the client](bugs/unknown-for-an-event-that-never-left.md). Two test JVMs vanished together without a word, which we put down to the rig |
| `PageTest`, with up to 8 s before each look at the page | 2 | Its case of a stall both times, by a timeout of 180 s |

`PageTest` cut one node of four off, read the page four times, cut a second node off, and waited for a stall. But the cluster soon gives the first node's seats to the others, and then a second failure stalls nothing.
So a slow browser failed the test. It begins about 165 s into the job, which fits 349 s, though that proves nothing. It now cuts both nodes off at once, and then lets one back. The assertions are as before.

**Found by reading.** Four tests took one answer to `POST /v1/sql` as the last, though a 503 tells the caller to ask again. The browser's driver chose any port, also one of a stopped node.
`LocalCluster.kill` would wait a minute for a new thread that had been given the dead node's pid. `DashboardTest` gave Prometheus 45 s, and now gives it 120.
In other jobs, `IncidentsTest` had one second to place a hold, and eight to notice a certificate; `RealRunTest` had six to connect; and `BackupsTest` copied a running node's folder with `cp`, which fails if a file is renamed meanwhile.

**Wrong guesses.** We suspected a 60 s wait in `RemovedTokenTest`, and classes that could not be loaded while `ReloadTest` lets its node open no file. Neither could be made to fail.

**Two more, under a load of 147.** `restore` called a node stopped that it had just started, probably because a process has no command line while `setsid` turns into Java. A start now waits for that.
`EndedCallTest` counted on one `System.gc()`, which the JVM may skip, and now asks up to 100 times. Both causes are from reading.

## A second reading of those

A reader who had written none of these changes compared each with the test that it replaced.

| Test | As strict as before? |
|---|---|
| `EndedCallTest` | Yes. The simulated world stands still between the collections, so nothing can let the query go. With the old leak put back, both cases fail. Beside a thread that runs a `Deflater`, Java 17 skipped 93 of 100 calls of `System.gc()`, and none without it |
| `PageTest` | Yes. It awaits the same six texts, and "with 1 down" can't be left over from the double cut |
| `IncidentsTest`, `RealRunTest`, `DashboardTest`, `BackupsTest` | Yes. Only their preparations or deadlines changed. `RealRunTest`'s faults keep their times from the load's start |
| `AnotherClusterTest` | Stricter. The client's change is sound too: it withdraws an attempt only if its connection was never welcomed, and nothing but the hello leaves before that |
| Statements that are repeated after a 503 | In their answers, yes. They no longer show that the first call succeeds while a node is cut off. `StatementsTest` requires that in simulated time |

The second survey of `members remove --gone` had [a hole](bugs/gone-takes-silence-for-safety.md).

## A first alert whose sum is null

`ReadmeTest.eachRecipeOfTheCookbookPrintsWhatIsShown` failed once in CI. The payments' stamp lay across a second's end, with its middle after it. So the first alert was `possible`, and its best estimate
had no payment: `total=null (0 to 510000)`. That is right, and the test allowed for a number there, but not for `null`. It still requires the upper bound.

Wider clocks did not show it in four runs, since nodes narrow them. Giving each payment a time 1 ms after a second's end, or 1 ms before it, showed it at once. Every recipe was run both ways, and no other depends on it.

To find other tests of that kind, we ran the slow tests with real processes of `server`, `client` and `cli` on a build whose nodes make every stamp 490 ms wide, so that about half lie across a window's end.
None of the 277 that ran failed, in one run. `bench`'s own tests can't be judged that way, and the Kafka tests were left out.

## A spare hold that lagged

`MovingHoldTest.aPartitionsNextTaskFindsItsHoldOnAnyNode` failed once in a full run: the task chose a third node, and not the one with the partition's hold. It did not fail again in 36 runs on crowded cores, so the cause is only inferred.
A task chooses the node whose holds reach furthest back. Its spare holds are moved in the background, and the test had waited only for the main one. A spare that lags reaches further back, and is as good a choice.
The test now waits until no other node reaches the held time. Its assertions are the same, and it passed 36 runs of 36. Nobody else has checked that change.
