# Telling what `keep` has removed from what was lost

**Problem.** Each node had its own `keep`, and recorded only how far it had gone itself. A node with a gap asked all members, and guessed from their answers whether the gap was removed.
The guess had grown to four rules for lanes and archives, two for the cold store and one in the owners. Two bugs stayed open: [a loss passed for a removal](bugs/lost-old-history-passes-as-removed-gap.md), and [a removal for a loss](bugs/audit-takes-a-removed-gap-for-damage.md).

**Choice.** The cluster has one `keep` and one time, `removed_before`. [Storage](../docs/internals/storage.md#what-counts-as-removed) has the rules. The options below were weighed on paper, unless a result is given.

## Where `removed_before` lives

| Option | |
|---|---|
| A change in the layout for each step | One an hour is 8,760 a year. Every node and client replays them all, and each raises the version that releases of files and moves wait on. It also needs lanes, which a full disk stops |
| A position for each series, in its lane | Archives have no log, and a closed lane takes no entries. 400 lanes and 4,096 partitions would be as many facts, which must still fit each other |
| **One time, merged by its maximum** | 8 bytes in gossip and on disk, for ever. Each series' start follows from it |

A maximum needs no vote, but any one node can raise it. So a node raises it only to `keep` before the time up to which it knows all changes. One that is cut off while `keep` is raised stops where the old value was still in force.
That time is a frontier, so one wrong clock can't move it either. A node deletes a file only once its own running time agrees too. A wrong value would therefore hide history, and delete none.

## The first `keep`

| Option | |
|---|---|
| Nodes propose the files' value once all agree | Older clients replay the layout's changes, and fail at one that they don't know. Every cluster with `keep` would have lost them at the upgrade, unasked |
| The longest of all files, until `configure` | Every node must hear from every other, and one dead node stops all deletion |
| A fixed setting, checked against the folder | A node that was upgraded with the wrong value could never be corrected |
| **The greeting compares it** | One more term. By itself that was not enough: see the review below |

**Cost.** Once `configure` has set `keep`, disks that are full to the last byte can't shorten it, since no lane commits. The reserve of 256 MB keeps ordinary full disks from that state (`RaisedKeepTest.keepIsShortenedWhileAllDisksAreNearlyFull`).

## Older history that returns

Deleting it was ruled out, since an old backup may be restored just for that. Serving it needs a hole in the middle of each series, which feeds, losses and the audit must all know of. That was the old design.
Moving its files to another folder needs a second way to expire them, and is not atomic. So they stay where they are, and the coverage begins after them.

## What is left of the guess

Folders of earlier releases record no agreed time. Taking the furthest removal of any node would let one short `keep` hide everyone's history, and taking the least would leave a removed gap as a loss.
So one rule stays: a disk whose own removal is not explained copies it back, and raises `removed_before` only over entries that all members and the store lack. `Coverage.unagreedRemoval` remembers that across restarts, in the bytes of the old furthest removal. It is never sent.
The same rule serves if every node loses its file.

The first two horizons after `removed_before` can't be computed again. Keeping the lanes that much longer would need no exception, but would double the margin by which events outlive `keep`. They are given up instead, if no member has their finals.

## What was checked

0.3.0 made two sets of folders for `RecordedRemovalsTest`: one with a removed start and a cold store, and one with a removed gap. Its own audit finds three holes in the second. This release's finds none, its nodes become whole, and `--set-aside` replays the older history.
In an earlier recording of that story, 0.3.0 was still not whole after two minutes, for want of finals after the gap. This release computed them.

The simulator now also changes `keep`, and holds each 410 to a value that was in force. Of 320 seeds that were picked for a short `keep` or a node that deletes by itself, 135 with a cold store, one failed:
506 with `--disasters --cold`, in which a slow store delayed two records of a loss by 15 and 12 s. It fails in the same way on 0.3.0, and looks like [a known bug](bugs/slow-store-prolongs-a-loss.md).

## Review

| Found | Fix |
|---|---|
| Folders of 0.3.0 were started on two nodes of three with `keep = "1s"`. After the files were corrected to `0`, a final was a 410 for good. Two nodes check each other's clocks, and their saved frontier was enough. Two of six did no harm | `SharedKeep`: the files' value counts once every member has been heard of with it. That is saved, so a dead node stops deletion only after an upgrade or an edit. Waiting for a new frontier would not have stopped a majority, and full disks give none |
| An accepted loss inside a stretch that one node had once removed counted as a removal, and ended all earlier history | Such a gap no longer counts, in nodes and in the audit |
| A manifest's start can pass pieces that the uploader may not delete yet. Each upload then began the next at once: 579 objects in a simulated minute, instead of 192 | Only pieces that may be deleted hurry it |

One guess stayed, [until most holders had to show the removal](bugs/loss-passes-for-removal-after-upgrade.md). If one node of 0.3.0 removed a stretch by itself, and every other copy of a part of it is lost without a record, that passes for a removal.
We tried it (`RaisedKeepTest.theOnlyDiskThatIsLeftCannotShowWhetherTheOthersHadRemovedItToo`): the answer is a 410, whether or not the other two had removed the stretch before they lost their history.
Their own removals were the only record of that. A gap beside a surviving record is no proof either, since a holder that joined or was emptied after the removal has one too. Calling all such gaps losses would leave those clusters never whole, so it stays as [a limit](../docs/reference/guarantees.md#what-remains-impossible).
Reading found no way for a frozen, given-up or unconfirmed node to delete early, since it stops `keep` before the changes that it knows. So deleting needs no permit.

## Wrong guesses

- At first, deleting a node's files also told it that the cluster had removed them. Three tests of the cold store failed, since one node that deleted by itself then emptied the store. The two are now separate calls, and the simulator still has one node delete by itself.
- At first the start of an archive in the store counted as `removed_before`, like a lane's. Recorded folders of 0.3.0 then lost a window that their owners had computed again. It now counts only as far as no node has those windows.
- Shards heard of `removed_before` only once a second. A node on a new disk was then ready, and gave 503 for a removed window. Each query now passes the latest value on first.
- The first recording of 0.3.0 waited for a closed chunk that was new enough. Under a short `keep` there is never a closed one.
