# The journal

One file for each decision: the problem, the options, what was measured, and what we guessed wrong.
Figures are as they were on the day; [BENCHMARKS.md](../BENCHMARKS.md) has the current ones.
The work was done by language models. Where a file says "a tester", "a reader", "a review" or "someone", that was a model too, and no person.

For the idea, read [the straddle rule](straddle-rule.md), [the meaning of a pair](meaning-of-a-pair.md), [the shape of gossip](gossip-shape.md), [replication](replication.md) and [gateways](gateways.md).
For what still limits speed, read [where the time goes](where-the-time-goes.md) and [where the CPU is](where-the-cpu-is-now.md). A file may describe a design that a later one has replaced, and [the architecture](../ARCHITECTURE.md) has the present one.

## What a result means

| File | Question |
|---|---|
| [straddle-rule.md](straddle-rule.md) | Which window gets an event whose stamp lies across an edge? |
| [meaning-of-a-pair.md](meaning-of-a-pair.md) | What is "within 10 ms" for wide stamps, and how are billions of pairs counted? |
| [late-events-and-the-horizon.md](late-events-and-the-horizon.md) | Who decides that an event is too late? |
| [counting-once.md](counting-once.md) | How are repeats dropped exactly, in any order? |
| [keys-of-operations.md](keys-of-operations.md) | How does a cluster remember that a script has run, or that a file was sent? |
| [sending-a-file-once.md](sending-a-file-once.md) | How does a file count once, if it is repeated, interrupted or sent twice at once? |
| [misleading-answers.md](misleading-answers.md) | When is a true answer still a wrong one: stale totals, windows before the start, a status that says all is well? |
| [honest-reads.md](honest-reads.md) | How does a reader learn that a list goes on, that an answer is stale, or that a stream is whole? |
| [saying-no.md](saying-no.md) | When may a node say that an event, a window or a difference does not exist? |
| [reads-in-a-cut.md](reads-in-a-cut.md) | When is a read of the present refused? |

## Clocks

| File | Question |
|---|---|
| [trusting-a-clock.md](trusting-a-clock.md) | How does a node find out that its own clock is wrong? |
| [narrowing-clocks.md](narrowing-clocks.md) | How do peers narrow a node's interval, and what does that gain? |
| [clock-jumps.md](clock-jumps.md) | What if most clocks jump together, and how is `keep` counted? |
| [starting-without-a-majority.md](starting-without-a-majority.md) | How does a node check its clock when half of the regions are gone or tied? |

## Gateways

| File | Question |
|---|---|
| [gateways.md](gateways.md) | How do events arrive at 400 machines, while a window waits for only 18? |
| [gateway-processes.md](gateway-processes.md) | How does a gateway reach nodes and pass reads on, and what did real runs show? |
| [a-gateways-cost.md](a-gateways-cost.md) | Can a gateway be several times cheaper? |

## From a window's end to its subscribers

| File | Question |
|---|---|
| [gossip-shape.md](gossip-shape.md) | How do frontiers reach every owner without n x n messages? |
| [distance.md](distance.md) | How is the way from a window's end to a subscriber kept short, also when packets are lost? |
| [placement.md](placement.md) | Where do holders, owners and relays go, so that two failures stop nothing and finals come sooner? |
| [frontier-steps.md](frontier-steps.md) | Why do batches end when the frontier passes a step, and not on a timer? |
| [idle-work.md](idle-work.md) | What does a lightly loaded node leave out or share between windows' ends? |
| [the-usual-window.md](the-usual-window.md) | Why did an absent node delay every window's pairs, and what else makes the usual window shorter? |
| [pairs-before-the-end.md](pairs-before-the-end.md) | Why did pairs come 100 ms after totals, and how are they counted while the window is open? |
| [where-the-time-goes.md](where-the-time-goes.md) | At full size, how far is each phase of a window from its limit, and why? |
| [finals-behind-a-backlog.md](finals-behind-a-backlog.md) | Why were subscribers seconds late, when two hubs had the totals? |
| [what-a-window-waits-for.md](what-a-window-waits-for.md) | What did windows wait for at the peak, what was gained, and what is left? |
| [fresh-memory.md](fresh-memory.md) | Why did collections take hundreds of milliseconds whenever the load rose? |
| [short-turns.md](short-turns.md) | Why did a promise come long after a pause had ended? |
| [the-owners-last-steps.md](the-owners-last-steps.md) | Why did pairs follow totals by 146 ms at the peak, and what does an owner still do after a window's last event? |
| [following-all-owners.md](following-all-owners.md) | How does a subscriber get round a late hub? |
| [timely-collections.md](timely-collections.md) | How does a collector's pause stay out of the finals' way? |
| [fleet-tail.md](fleet-tail.md) | Where does a window's time go on 400 machines that lose time to other tenants, and what shortens it? |
| [reads-by-long-poll.md](reads-by-long-poll.md) | How does a subscriber get each final once while owners fail? |
| [pushed-subscriptions.md](pushed-subscriptions.md) | How do thousands of subscribers get a window that crosses to their region once? |
| [subscribers-and-stand-ins.md](subscribers-and-stand-ins.md) | Why did subscribers in a hub wait for a far one while an owner was impaired? |

## An event's cost

| File | Question |
|---|---|
| [where-the-cpu-goes.md](where-the-cpu-goes.md) | What does an event cost, and what made it cheaper? |
| [bytes-per-event.md](bytes-per-event.md) | What limits the rate on one machine, and was it the disk? |
| [columns.md](columns.md) | How are saved events encoded once, and kept small when a section has two of them? |
| [json-ingest.md](json-ingest.md) | Why do posted events have a second parser, and what keeps the two alike? |
| [copies-and-garbage.md](copies-and-garbage.md) | How often must an event be copied between ingest and owner, and what made receipts late? |
| [owner-on-columns.md](owner-on-columns.md) | How does an owner take an event cheaply, and what does it do with what does not fit? |
| [after-the-columns.md](after-the-columns.md) | Where does the CPU go once events are in columns, and what did tuning gain? |
| [runs-queues-and-digests.md](runs-queues-and-digests.md) | What did a join by runs gain, and why are the table of ids, the parser and the digests as they were? |
| [one-visit-for-an-id.md](one-visit-for-an-id.md) | How did ids and keys get cheaper, and what still keeps an event's cost from its aim? |
| [where-the-cpu-is-now.md](where-the-cpu-is-now.md) | What is each of an event's nanoseconds spent on, and what did buckets of ids and listed keys gain? |
| [hot-owner.md](hot-owner.md) | What does the owner of a key with millions of events a second spend? |
| [threads-in-a-partition.md](threads-in-a-partition.md) | How does one key use all of a machine's cores? |
| [the-nodes-loop.md](the-nodes-loop.md) | What fills a node's one loop, and how does it give work away? |
| [dealing-keys.md](dealing-keys.md) | How is a window with too many keys counted in less than quadratic time? |
| [one-jvm-policy.md](one-jvm-policy.md) | Which JVM flags do `node` and `bench` share? |

## Replication

| File | Question |
|---|---|
| [replication-library.md](replication-library.md) | Which consensus library, and what did it take to use it? |
| [replication.md](replication.md) | Why did a log for one writer replace that library? |
| [changing-holders.md](changing-holders.md) | How does a lane replace a holder, and silence a process that was replaced? What does its model show? |
| [never-shrink-a-quorum.md](never-shrink-a-quorum.md) | How could an old configuration come back to life, and what stops it? |
| [five-holders.md](five-holders.md) | How do five holders commit as soon as three, start without one, and outlive two? |
| [joining-lanes.md](joining-lanes.md) | Can a joining node outlive the loss of most of its holders? |
| [broken-links.md](broken-links.md) | How does a lane start across a broken link, or while a holder is away? |
| [commits-without-the-home.md](commits-without-the-home.md) | What does a hub wait for between a promise and a commit, and after a kill? |
| [lane-roles.md](lane-roles.md) | How was a lane split into roles, and how do we know that it behaves as before? |

## The network

| File | Question |
|---|---|
| [peer-transport.md](peer-transport.md) | How do nodes connect, and notice a dead connection? |
| [forwarding.md](forwarding.md) | How does every message go round a broken link, without a storm when a region is lost? |
| [lost-packets.md](lost-packets.md) | How does a lost packet cost a final no round trip? |
| [bulk-and-wide-links.md](bulk-and-wide-links.md) | How do copies stay out of the finals' way, and how does a far link carry more than one send buffer? |
| [stream-flow-control.md](stream-flow-control.md) | Why did late streams multiply until the network collapsed, and what bounds them now? |
| [rising-links.md](rising-links.md) | Why did far links fall behind when their load rose? |
| [one-estimator-of-delay.md](one-estimator-of-delay.md) | How is a wait told from distance? |
| [own-delay.md](own-delay.md) | How does a node tell its own network queue from a late server, and what does it do about it? |

## Failing over and catching up

| File | Question |
|---|---|
| [shorter-takeovers.md](shorter-takeovers.md) | How can a failure be acted on sooner, without more false alarms? |
| [shorter-failures.md](shorter-failures.md) | Where did the rest of a failure's time go, and how short can a timeout be without a storm? |
| [failing-over.md](failing-over.md) | What stands between the loss of a region and the next final, and why did nodes reach 400 connections? |
| [planned-restarts.md](planned-restarts.md) | What does SIGTERM cost, and why? |
| [slow-start.md](slow-start.md) | How do nodes that return or join get their work back without delaying finals? |
| [stand-in-owners.md](stand-in-owners.md) | How does another node take over a key, and get its history? |
| [standing-in-at-the-peak.md](standing-in-at-the-peak.md) | Should a busy node stand in for an owner that is only being restarted? |
| [a-cache-for-starts.md](a-cache-for-starts.md) | How does a node answer sooner after its start? |
| [spreading-snapshots.md](spreading-snapshots.md) | Why did one busy node send every snapshot? |
| [snapshots.md](snapshots.md) | Why does a new owner copy events from another, and not replay the lanes? |
| [listening-while-catching-up.md](listening-while-catching-up.md) | Why does an owner open its feeds before it copies, and a stand-in copy nothing? |
| [catching-up-under-load.md](catching-up-under-load.md) | Why did catching up stall a busy cluster, and when does it still? |
| [relay-backlog.md](relay-backlog.md) | How does an owner that is some seconds behind catch up without the lanes being read again? |
| [quick-restarts.md](quick-restarts.md) | Where do the seconds go until a restarted owner is current? |
| [replay-stalls.md](replay-stalls.md) | Why did some replays of the lanes never end, and who says so if one can't? |

## Slow nodes

| File | Question |
|---|---|
| [impaired-nodes.md](impaired-nodes.md) | When is a node that still answers replaced, and when must it not be? |
| [sluggish-nodes.md](sluggish-nodes.md) | Why was every window late on 400 machines, and how do finals stop waiting for the slowest few? |
| [calm-without-churn.md](calm-without-churn.md) | Why did a calm cluster of 400 machines move work about and refuse events, and when is a node worth replacing? |
| [noisy-hosts.md](noisy-hosts.md) | What should a slow node give up, when moving work makes its neighbours slow too? |
| [a-late-relay.md](a-late-relay.md) | When should a hub leave a slow relay under overload? |
| [from-owner-to-subscriber.md](from-owner-to-subscriber.md) | What takes the time between an owner and a subscriber beside it? |
| [slow-nodes-in-small-regions.md](slow-nodes-in-small-regions.md) | Can a region of three do without a slow node, and how does a node know that its link is slow? |

## Overload and memory

| File | Question |
|---|---|
| [a-flood-and-its-excess.md](a-flood-and-its-excess.md) | Which bars does a flood of events or reads meet, and why did the limit overshoot behind narrow links? |
| [overload.md](overload.md) | What happens when more is sent than the cluster can take? |
| [steering-by-the-wait.md](steering-by-the-wait.md) | How do finals stay quick under overload, and why did 400 machines collapse? |
| [steering-by-age.md](steering-by-age.md) | How does back-pressure see every link, and refuse only the keys that cause a lag? |
| [steering-by-a-window.md](steering-by-a-window.md) | Why did floods seem to collapse, and why is intake not yet steered by a window? |
| [refusing-only-the-excess.md](refusing-only-the-excess.md) | How do a hiccup and a busy merchant cost others few refusals? |
| [fresh-reads-past-capacity.md](fresh-reads-past-capacity.md) | What bounds a flood of fresh reads, and which hedges are worth their cost? |
| [late-work.md](late-work.md) | How do late resends, and readers that are behind, stay cheap? |
| [stalls-and-memory.md](stalls-and-memory.md) | Does memory stay bounded in a long stall, a long run and under a hot merchant? |
| [one-budget.md](one-budget.md) | How do queues, caches and state share one budget without a deadlock? |
| [client-limits.md](client-limits.md) | How does a node outlive a flood of connections, streams, queries or chosen ids? |
| [floods-of-reads.md](floods-of-reads.md) | What keeps a flood of reads from delaying finals? |
| [held-queries.md](held-queries.md) | What do open polls, look-ups and holds cost while they wait, and whom can they delay? |
| [counting-in-a-stall.md](counting-in-a-stall.md) | What does an owner do with events whose windows can't become final yet? |

## Members and placement

| File | Question |
|---|---|
| [founding.md](founding.md) | How do empty nodes tell a new cluster from one whose disks are missing? |
| [changing-members.md](changing-members.md) | How do all nodes agree on who is a member, without a vote? |
| [changing-placement.md](changing-placement.md) | How do `survive`, the hubs and the regions change on a running cluster? |
| [splitting-partitions.md](splitting-partitions.md) | How could a cluster that has grown compute on all its nodes, and why does it not yet? |
| [finding-the-members.md](finding-the-members.md) | How does a process, a command or a client find its place in a cluster that changes? |

## Storage

| File | Question |
|---|---|
| [journal-format.md](journal-format.md) | How did lanes first lie on disk, and how is a torn tail told from damage? |
| [chunks.md](chunks.md) | Why is each entry of a lane written twice, and what does that cost? |
| [one-history.md](one-history.md) | How do lanes and archives share one file format, copier, policy and scrubber? |
| [owner-storage.md](owner-storage.md) | What does an owner store, and what if memory is short? |
| [segments.md](segments.md) | How did archives become immutable files, and where do pages wait until their window is final? |
| [archive-age.md](archive-age.md) | Why does a read take no longer after months of history? |
| [age.md](age.md) | What grows with 13 months of history? |
| [copying-history.md](copying-history.md) | How does a new holder vote at once, and get a lane's past afterwards? |
| [copying-history-faster.md](copying-history-faster.md) | How fast may a large node copy its history? |
| [agreed-removal.md](agreed-removal.md) | How do nodes tell what `keep` has removed from what was lost? |
| [disks-in-trouble.md](disks-in-trouble.md) | What does a node do when its disk fails a call, hangs or stays full? |
| [unreadable-data.md](unreadable-data.md) | What does a node do with data that it can't read, and who may call a window removed? |
| [marks-that-fail.md](marks-that-fail.md) | How is a damaged mark of what was synced told from one that a power cut has torn? |
| [state-files.md](state-files.md) | How is small durable state kept, and which files are kept otherwise? |
| [format-versions.md](format-versions.md) | How does old data stay readable, how does a test notice a changed format, and what does an upgrade cost? |

## The cold store

| File | Question |
|---|---|
| [cold-store.md](cold-store.md) | How does history get to an object store once, and what does that cost? |
| [proof-before-deletion.md](proof-before-deletion.md) | What must a node know before it lets the cold store have the only copy? |
| [restoring-from-the-cold-store.md](restoring-from-the-cold-store.md) | How does a cluster come back from its cold store alone, and how does an export get there? |
| [descriptions-in-manifests.md](descriptions-in-manifests.md) | What ties the cold store's history to the description of its cluster? |
| [whose-store-it-is.md](whose-store-it-is.md) | How does a loss know that it has the right cold store, and that nobody else has? |
| [keys-in-the-cold-store.md](keys-in-the-cold-store.md) | How does a restore get the operations' keys back? |

## Losses and restores

| File | Question |
|---|---|
| [lost-history.md](lost-history.md) | How does `--gone` know what it would lose, and what becomes of history that no disk has? |
| [one-record-for-a-loss.md](one-record-for-a-loss.md) | How does a cluster go on without saved events, so that no two finals differ? |
| [incomplete.md](incomplete.md) | What are readers told after an accepted loss, and what do older programs make of it? |
| [copied-folders.md](copied-folders.md) | How does a node know that its data folder is a copy, and what does it do then? |
| [cutting-a-rollback.md](cutting-a-rollback.md) | Where is a lane cut that has gone back? |
| [the-lease.md](the-lease.md) | How do nodes that were given up stop confirming events, if no message reaches them? |
| [a-new-identity.md](a-new-identity.md) | How does a restore stay out of its parent's history? |
| [one-recovery-state.md](one-recovery-state.md) | What decides what a node may do, and how was it shown that nothing changed? |
| [one-command-to-recover.md](one-command-to-recover.md) | How does an operator choose a way to recover, and what does its code stand for? |

## Views

| File | Question |
|---|---|
| [sql-parser.md](sql-parser.md) | Which library parses a view, and how is all that is outside the subset refused? |
| [view-bounds.md](view-bounds.md) | How does a sliding window keep exact bounds, at a cost that follows its events? |
| [statements-as-changes.md](statements-as-changes.md) | How do all nodes come to have the same fields and views, and how does an event carry a field? |
| [live-views.md](live-views.md) | How does a cluster keep exact windows for 20 million cards, through every fault, in a few hundred megabytes? |
| [views-with-full-windows.md](views-with-full-windows.md) | Why did views delay alerts and totals only in long runs, and where does their CPU go? |
| [copied-view-steps.md](copied-view-steps.md) | How does a restarted owner get its views back, without everybody reading history again? |
| [expressions.md](expressions.md) | How do ratios, means, extremes and NULL keep their bounds and grades? |
| [pairs-in-sql.md](pairs-in-sql.md) | How does a view use the signals near a payment, with bounds, and without forming a pair? |
| [a-result-for-each-event.md](a-result-for-each-event.md) | How does each payment get exact bounds over the time before it, even at a busy merchant? |
| [fresh-reads.md](fresh-reads.md) | How does a scorer see the payments of the last second, and its own exactly once? |
| [views-under-reads.md](views-under-reads.md) | Why did views fall behind under many fresh reads, with cores idle? |
| [replacing-a-view.md](replacing-a-view.md) | Who grades the events around a replacement? |
| [view-versions.md](view-versions.md) | How do a view's versions meet, who clears its keys, and how does one subscription follow them? |
| [raised-keys.md](raised-keys.md) | How are the keys listed that are alerting now, without slowing the alerts? |
| [replay-speed.md](replay-speed.md) | How does `replay` stay within its memory, and how far is it from the roofline? |
| [views-against-flink.md](views-against-flink.md) | Which Flink SQL is a fair peer for views, and what do the two cost? |
| [a-long-history.md](a-long-history.md) | How is a history of up to 96 MiB of statements kept and passed on? |
| [grading-the-open-step.md](grading-the-open-step.md) | Who grades a replaced view's open step, and who knows where versions meet? |
| [what-halts-a-node.md](what-halts-a-node.md) | Which failures halt a node, and which stop only a view or a read? |

## Clients and Kafka

| File | Question |
|---|---|
| [leases-on-prefixes.md](leases-on-prefixes.md) | How can no numbered row pass for the repeat of another run's? |
| [http.md](http.md) | How can a result stream resume on any node? |
| [totals-for-scorers.md](totals-for-scorers.md) | How can a scorer read a total for each authorization, in any region? |
| [client-on-netty.md](client-on-netty.md) | Should the Java client have its own selector loop, or use Netty? |
| [other-languages.md](other-languages.md) | How do Python, Node and generated clients read and send, and what did faults show? |
| [reading-files.md](reading-files.md) | What does `send` do with a bad file, which numbers does it refuse, and which library reads CSV? |
| [reading-alerts.md](reading-alerts.md) | How do alerts reach Java, the page and Kafka? |
| [webhooks.md](webhooks.md) | How do alerts reach a webhook in order, through crashes? |
| [event-time-behind-kafka.md](event-time-behind-kafka.md) | By which time does the Kafka sink file a record, and which outages does it outlast? |
| [kafka-intake.md](kafka-intake.md) | How does the intake read Kafka, and give each record one fate? |
| [converter-failures.md](converter-failures.md) | When is a record that its converter fails on a dead letter, and when does it wait? |
| [holds-on-every-node.md](holds-on-every-node.md) | On which nodes does the Kafka sink keep its holds? |
| [kafka-under-faults.md](kafka-under-faults.md) | Does the Kafka sink count each record once, while workers and nodes fail? |
| [intake-keeps-counting.md](intake-keeps-counting.md) | What may stop the intake from Kafka? |

## Audits and operations

| File | Question |
|---|---|
| [audit.md](audit.md) | How is any length of history replayed on a fixed heap? |
| [audit-speed.md](audit-speed.md) | How does the audit replay half a million events a second on each core, from any source? |
| [auditing-views.md](auditing-views.md) | How does the audit cover views, of which no node stores anything? |
| [checkpoints.md](checkpoints.md) | How do five lines commit to the history of 400 lanes? |
| [diagnosis.md](diagnosis.md) | How does `status` find the root cause of an incident? |
| [kubernetes.md](kubernetes.md) | What does Tidemark need from Kubernetes, and how much of that was run? |
| [releases.md](releases.md) | What is in a release, and how does the client live beside another Netty? |
| [upgrades-to-0.4.0.md](upgrades-to-0.4.0.md) | Do clusters that are in use survive the upgrade, by the manual's steps alone? |

## Measurements

| File | Question |
|---|---|
| [baseline.md](baseline.md) | How fast was the first whole version, and what has been gained since? |
| [earlier-benchmarks.md](earlier-benchmarks.md) | What did earlier code measure, and which bars did it meet? |
| [release-timings.md](release-timings.md) | How was 0.2.0 timed, and what do those runs not show? |
| [what-bench-could-not-see.md](what-bench-could-not-see.md) | How are recovery, missed pairs and narrow links measured? |
| [checking-every-answer.md](checking-every-answer.md) | How does `bench` check every final without slowing the run? |
| [checking-alerts.md](checking-alerts.md) | How does `bench` time alerts, and check them without holding every event? |
| [starting-nodes.md](starting-nodes.md) | How are hundreds of nodes started and stopped on one machine? |
| [four-hundred-on-one-machine.md](four-hundred-on-one-machine.md) | How do 400 nodes fit on 32 cores and one disk? |
| [real-machines.md](real-machines.md) | What broke on separate machines that had not on one? |
| [runs-on-separate-machines.md](runs-on-separate-machines.md) | What did the runs on 24 to 400 machines measure? |
| [fleet-with-hubs.md](fleet-with-hubs.md) | What do hubs and columns take on 400 machines, and what gives out first? |
| [a-lost-region.md](a-lost-region.md) | What does a lost region cost on 400 machines now, and what is still too slow? |
| [soak.md](soak.md) | Does a cluster with views and a cold store last through half an hour of faults on real machines? |
| [recovery-on-separate-machines.md](recovery-on-separate-machines.md) | Do finals stay quick on 18 real machines while nodes and a whole hub recover? |
| [back-to-normal.md](back-to-normal.md) | How soon is a cluster current after a stall, or a kill of all nodes? |
| [a-stall-and-a-flood-again.md](a-stall-and-a-flood-again.md) | Do a stall and a flood end on separate machines, and are the answers right? |
| [the-proof.md](the-proof.md) | Which aims does 0.4.0 meet behind 400 gateways, on separate machines? |

## How it is tested

| File | Question |
|---|---|
| [simulation.md](simulation.md) | What does the seeded simulation show, and what not? |
| [simulating-disasters.md](simulating-disasters.md) | How are answers judged when the simulation really loses saved events, and what did that find? |
| [charging-for-work.md](charging-for-work.md) | What does work cost in the simulation, and how near is that to real machines? |
| [model-searches.md](model-searches.md) | What has SPIN searched, and which rules has it shown to be needed? |
| [fuzzing.md](fuzzing.md) | What is fuzzed, and what counts as a finding? |
| [static-analysis.md](static-analysis.md) | What does the build check besides tests, what did that find, and what do the tests cover? |
| [tests-and-luck.md](tests-and-luck.md) | Which tests could fail by chance, and what do they need of a machine? |
| [quick-and-slow-tests.md](quick-and-slow-tests.md) | Which tests does `mvn verify` run, and how far does the search for a planted bug go? |
| [quick-ci.md](quick-ci.md) | How do all tests run side by side, and how are planted bugs found again after a change? |
| [settings-at-both-ends.md](settings-at-both-ends.md) | Does every setting work at both ends of its range? |

## Checks of the promises, and bugs

| File | Question |
|---|---|
| [smaller-faults.md](smaller-faults.md) | Which of the smaller faults break a promise, and where did documents disagree? |
| [independent-check.md](independent-check.md) | Who checks the promises without knowing the code? |
| [final-check.md](final-check.md) | Were the promises kept on the final code? |
| [running-every-check.md](running-every-check.md) | Did all scenarios, models, fuzzers and old reproductions hold before 0.4.0? |
| [promise-check.md](promise-check.md) | How did each promise fare after those fixes? |
| [check-of-040.md](check-of-040.md) | Do gateways, leases, `recover`, the new SQL, Kafka and the cold store keep their promises to clients under faults? |
| [tests-after-the-loss-record.md](tests-after-the-loss-record.md) | Are the tests that were rewritten for copies, founding and accepted losses as strict as before? |
| [reading-losses-again.md](reading-losses-again.md) | Do the last fixes of losses hold on real processes, and are their changed checks as strict? |
| [what-the-fixes-cost.md](what-the-fixes-cost.md) | What did the fixes since b356b388 cost in speed, formats and availability? |
| [fixes-since-0.2.0.md](fixes-since-0.2.0.md) | What did the fixes since 0.2.0 cost, and how were they checked? |
| [fixes-since-0.3.0.md](fixes-since-0.3.0.md) | What did second readers and outside checks find in the changes that removed the causes of wrong answers? |
| [bugs.md](bugs.md) | Which bugs were found, and by what? It also lists the files in `bugs/` |
| [suspects/](suspects/README.md) | What became of each doubt that reading the code had raised? |

## The shape of the code and the manual

| File | Question |
|---|---|
| [one-mechanism.md](one-mechanism.md) | What came of leaving one mechanism for each job, and what did the rewrite break? |
| [small-twins.md](small-twins.md) | Which smaller jobs were done twice, and which look alike but differ? |
| [an-events-way.md](an-events-way.md) | Which classes does an event cross, which were merged, and how do we know that nothing changed? |
| [partition-state.md](partition-state.md) | What may queries read of a partition, and who checks the order of its marks? |
| [base-times.md](base-times.md) | From what do periods and timeouts follow, and where is `pace` applied? |
| [names.md](names.md) | Why were most classes renamed, where do tests live, and what was each class called before? |
| [switches.md](switches.md) | Which switches are off by default, and does any only keep an old mechanism alive? |
| [manual.md](manual.md) | How were the documents made fit for a stranger, and what was left long? |
