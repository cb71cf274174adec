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

**Why some remainder is impossible to remove.** Take folders G that never heard of the loss, and the other members S. In one run, G loses power and S dies. In another, G loses power, S accepts its loss and goes on,
and G is started where nothing from S arrives. G has the same disks, clocks and messages in both, so it acts alike. If S is one node or one region, Progress demands receipts in the first run, and so they are given in the second.
S can't count those events later: its finals for their windows are out. If S is empty, no rule at all helps. For an S between a region and half of the members it is our choice, by the table.
Nothing is deleted even then: such a folder moves its entries to `given-up/` when it meets the cluster, or is left as it is.

**Tests.** `ReturningHoldersTest`. Its `norIfTheyAreMostMembers` is the remainder, and is expected to fail.
