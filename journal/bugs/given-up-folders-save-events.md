# Nodes that had asked to be emptied went on to save events

**How it showed.** All three holders of a lane came back with folders that had been given up, and that had a lost statement. Each heard of the record, and asked to be emptied.
The survivor was then cut off. They confirmed 679 of 1,198 events as saved, and one called itself ready. Emptying them, as asked, would have lost those.

**Found by.** Asking what happens if nobody empties such a folder. The simulator's operator does so within a second.

**Cause.** Such a node installs no record, and relied on being ignored. Others like it do not ignore it. It exits at the next notice of the record, but that may never come.
Two of three holders did no harm, since a voter that starts waits for all others.

**A first fix** had it refuse everything from the first notice on, in memory. That left three ways to lose events: a restart forgot the notice, a process that exited with 78 saved nothing,
and a restarted quorum led its lane after 600 ms, however few members had answered.

**Fix.**

- A node saves a notice that it does not install (`LossState.missed`), before it exits too. From then on it stands still like a frozen one, so it makes no quorum either. It passes the notice to every peer of its own epoch.
  If such folders are all that is left, a further accepted loss takes them as backups.
- A restarted quorum saves nothing until most members have answered in its epoch (`EvidencePoll.hasHeardMost`). Every member that was not given up has the record, and answers with that instead.

| A restarted quorum must hear | Events can be lost if | It needs an operator if |
|---|---|---|
| most regions' clocks, as before | one lane's holders were given up: four nodes of 400 | most regions are dead |
| **most members, or all but the regions of `survive`** | about half of the cluster was given up | half of the members are dead |
| all but what `survive` names | the survivors fit into that | three machines of 400 are dead after a power cut |
| every member | all were given up, as before `restore --cold` | one is dead, which breaks Progress |

We first asked for a strict majority. `HolderChangesTest.standInsGoOnAfterAPowerCutOfAll` then failed: three of six nodes die in turn, and the rest lose power. So half will do where the lane's own holders show such earlier failures.

**Two faults of that fix,** found by reading it:

- It let as many regions be silent as `survive` names. In a cluster of one region that is every member, so the rule never applied, nor mostly in one of two. Three old folders of seven then confirmed hundreds of events.
  No cluster survives half of its regions, so the silent ones must now be fewer than that.
- Such folders could not be emptied one at a time, as the manual has operators do. An emptied node is in their epoch until it hears of the record. It took the lost statement from them, and asked to be emptied again.
  A node that has missed a record now sends no changes, and no peer takes the layout in its greeting. A process that is just starting still offers that, which costs one more emptying.

**A stricter rule, built and undone.** Folders that are most members can confirm events, however many survivors are silent. So we had a restarted quorum also need the silent ones to be no more than `survive` names,
not counting one whose own lane was known to have replaced it. That fixed `norIfTheyAreMostMembersAndTheSurvivorsAreMoreThanMayFail`, and stalled three stories of `ReplayStallsTest`, in which no disk is given up.
In two, three of nine nodes fail in turn, and the rest restart. In the third, two die at once, which stalls a lane, and three others restart. The guarantees promise receipts or finals in each.
An ordinary outage is far more common than folders that are started against the manual, so the rule went.

**The cold store** may be in reach when no survivor is. A restarted quorum now [asks it first](reverted-snapshots-give-wrong-finals.md), and needs every member if the lane's newest upload is from after a loss that it has not heard of (`theColdStoreTellsFoldersThatAreMostMembers`).
It does not take the record from there, since a rehearsal may have made that.

**Why some remainder is impossible to remove.** Take folders G that never heard of the loss, and the other members S. In one run, G loses power and S dies. In another, G loses power, S accepts its loss and goes on,
and G is started where nothing from S arrives, not even through a cold store. G has the same disks, clocks and messages in both, so it acts alike. If S is one node or one region, Progress demands receipts in the first run, and so they are given in the second.
If S is any other minority, so does the promise that other lanes still save in a stall.
S can't count those events later: its finals for their windows are out. If S is empty, no rule at all helps.
Nothing is deleted even then: such a folder moves its entries to `given-up/` when it meets the cluster, or is left as it is.

A second reader found that proof sound only where S is one node or one region. For other minorities it is still a choice, in favour of going on after failures.

**Tests.** `ReturningHoldersTest`. Its two tests `norIfTheyAreMostMembers...` are the remainder, and are expected to fail. `model/poll.pml` has the rules.
