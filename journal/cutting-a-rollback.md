# Where is a lane cut that has gone back?

**At the last entry that a copy shares with a witness's trail, before the first that it lacks.** No clock decides it.

## The problem

A witness knew one entry of each lane. That proves that the lane has gone back, but not how far. So the cut was guessed from terms, frontiers and the leaders' clocks, and the guess was wrong three times:
[by terms](bugs/rollback-is-dated-by-its-last-term.md), [under a hold, and with reverted clocks](bugs/rollback-under-a-hold-is-dated-too-late.md), and [where two copies end a term differently](bugs/rollback-keeps-entries-in-which-copies-differ.md).
With reverted clocks the loss began 10 s after the snapshots in simulation, so finals were wrong.

## The design

Each node keeps a `Trail` of every lane: up to 48 entries that it has seen, with the first and last of each term, thinned by age. An entry is known by its number, term, frontier and *fingerprint*, which is the microsecond that its leader wrote into it.
Every copy is searched against every trail (`RollbackSearch`), and the earliest outcome is the cut. If the first lacking entry is of a term that both share, the copy's end of that term is shared too, which gives the very entry of the snapshot.

| Option | Verdict |
|---|---|
| The chain's SHA-256 as the fingerprint | Our first plan, dropped on paper. It is computed off the loop, when chunks are written, so a feed does not have it. Nor does it tell two runs of a term apart sooner: after a start from one snapshot, both begin with the same bytes until the leader has a time |
| One entry for each term | A snapshot lies within a term, so the witness's last entry of it is lost, and the whole term would go. A first entry alone fails once `keep` has removed it |
| A sample by age alone, without terms | Sound, but a revert costs up to three times its age (`TrailTest`). It is what is left once a term's edges are thinned out |
| Put every entry that gossip brings into the trail | Unsound. A reverted holder sees its lane run on, and then hears the witness's old entry, which may fit behind those. When we tried it, a lane in `RollbackDateTest` kept 515 entries, beyond the snapshots' end. So only news goes in: an entry that the sender got within the last 1.5 s, or its turn in gossip |
| Have the leader confirm each link of a trail | Sound without that time, but a revert by 1.5 s across an election has no confirmed link, and would cost all history |
| Keep the old guess for when no trail helps | It keeps the wrong finals, and both mechanisms |
| Send all trails in each frozen node's report | Up to 48 entries for each pair of nodes. The coordinator asks only for the lanes that have gone back |

The cold store needs no trail, since it has the chain's hashes: if it goes on from the longest copy's hash, that copy is kept whole.
A node's stored finals may be newer than its saved trails, so it takes no entry that is short of them, and its trail counts as lacking in a log that is.

On four real processes, three were reverted to their folders of an earlier stop. Two lanes stopped, and their loss began about 10 s before that stop. An earlier payment stayed final, and the windows of four later ones were incomplete.

## What it costs

- A fingerprint in each feed message that names an entry, and a flag and a fingerprint for each entry in gossip. Both are sent as differences from the frontier. In one calm simulation of 400 nodes, each node gossiped 55,144 bytes a second, against 54,054 in 0.3.0. Their effect on speed was not measured.
- `progress/stored` has format 10. An older file's newest entry begins the trail, and is known by its frontier.
- **If no trail shows a shared entry, the loss begins with the lane, or at its last accepted loss.** The old guess named fewer windows there, and was usually right. It takes one of these: every witness is away; the snapshot is older than every trail, as one from before the nodes' last run of 0.3.0 is; or the only proof is a cold store from which the lane has since parted.
- A witness that was away at the snapshot may move the cut back to when it left.

## How old is news?

At first only the sender judged that, so [a message that was held up could move the cut](bugs/late-gossip-cuts-a-rollback-too-late.md). The options were weighed on paper.

| Option | Verdict |
|---|---|
| A time in each message | Clocks may go back with the disks |
| Any message whose sender has heard from this process | A ping goes to a random peer, and seldom can show that. Nor does it help a receiver that never restarted |
| **Only the answer to a recent ping of this process** | The answer repeats the ping's run and monotonic time, so its age has a bound without a new field. The news is dated by the ping |

Pings still bring newer entries, which are no news. So an answer names its news separately if that is an older entry. Otherwise each hop would stop about half of it.
In `NewsOfLanesTest`, with 400 nodes, a trail's newest entry was 9.4 s old on average, and 35.6 s at most. We did not measure that before the change. A lane's holders and relays need no gossip for their trails.
A node whose every round trip takes longer than news lasts gets none, which can only move a cut back.

## What is left

The models leave the search out: `poll.pml` checks that a lane stops, and not where it is cut.

With no usable trail the lane keeps only its first entry, and its older entries [go to `given-up/`](bugs/cut-deletes-entries-without-a-copy.md). Earlier windows become incomplete, but keep their sums and events in the archives (`UndatedRollbackTest`).
