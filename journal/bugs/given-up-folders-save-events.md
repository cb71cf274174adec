# Nodes that had asked to be emptied went on to save events

**Fixed** by [the lease](../the-lease.md). Of the fixes below the saved notice is left, and the count of answers now only keeps the frontier back. Folders that are most members still go on, but the survivors then have a new identity.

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

We first asked for a strict majority. `HolderChangesTest.standInsGoOnAfterAPowerCutOfAll` then failed: three of six nodes die in turn, and the rest lose power. So half will do where the lane's own holders show those earlier failures.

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

**Two cases that could be told from a restart,** found by writing the proof below:

- Half of the members were enough if the lane had replaced *one* of the others. But if one of six had failed, and two more fall silent at once, nothing promises progress. The lane must now have replaced all the silent ones but as many as `survive` names.
  That costs an operator's `--gone` if exactly half of a cluster has died in turn, and a lane that saw too few of those deaths restarts. The limits of 0.2.0 allow for that.
- The store showed a loss only with the lane's next upload, up to six minutes later. A node that installs a record now uploads as soon as finals flow. That costs one early round of uploads.

**Why no rule removes the rest.** Take folders G that never heard of the loss, and the other members S, with any past in common. Then take two runs.

1. G loses power, S dies, and G starts again. The cold store is down, or has nothing new.
2. G loses power, and S accepts its loss. G is started where nothing from S arrives, neither directly nor through the store, and on no machine whose note has seen a later folder.

G has the same disks, notes, clocks and messages in both, so it acts alike. S can't count G's events later, since its finals for their windows are out.
So G confirms events in vain wherever the first run must give receipts. These are all the cases in which `hasHeardMost` lets a lane go on, with what 0.2.0 promised for the first run:

| S is | The first run must give receipts, since |
|---|---|
| empty, declared gone, or only joining | A power cut needs no operator, no start waits for a node that is declared gone, and no final for one that is joining |
| as many nodes or regions as `survive` names | Progress. If some lane of three holders has to wait for S, the others still save |
| a larger minority, whose deaths leave every lane a quorum | A silent member "is waited for until it counts as away". The limits let a restarted lane save nothing only "if half or more are silent" |
| a larger minority that has most holders of some lane | The same limit, and in a stall "other lanes still save events" |
| half, of which the lane had replaced all but what `survive` names | "Nodes and regions may fail one after another", and `HolderChangesTest.standInsGoOnAfterAPowerCutOfAll` of 0.2.0 requires a receipt within 3 s in just this run |

The first two rows follow from the guarantees themselves. The next two follow from their stated limits, and the undone rule shows that they bite: it stalled clusters in which no disk was lost.
The last row rests on a fault test, since the limits alone would allow a stall there. A system that promised less could close the last three rows, but not the first two.
Waiting for a store that is down would not help either, since no receipt may depend on the store.

Nothing is deleted even then: such a folder moves its entries to `given-up/` when it meets the cluster, or is left as it is.

**Tests.** `ReturningHoldersTest`, `LeaseTest` and `model/lease.pml`.
