# A backlog at each relay

**Problem.** A relay kept two seconds of rounds. An owner that was further behind, or had given no credit for a moment, got a merge
of its own from each relay. A holder reads whole entries to find one column's events, so each such owner made the cluster read
every lane again. After a cut of eight seconds, 67 owners did that at once, and finals were 2.7 s late on 400 machines (measured from outside).

## Options

| Option | What it costs | |
|---|---|---|
| Pace the private merges | The same reading, spread out. We had [tried that](catching-up-under-load.md) for replays | no |
| Take a snapshot after every cut | A whole partition's state for a few seconds of events | only beyond the backlog |
| Keep more rounds, and give each owner a cursor | About 3 MB for each relay at 5,000 events/s a node, by arithmetic | **chosen** |

A relay keeps 15 s or 16 MB. An `OwnerFeed` is a cursor into that, and moves as the owner's credit allows. A private merge remains
for an owner that is beyond the backlog, and for one that is short of memory while a lane of the row is stuck, since rounds mix that
lane with the others. `tidemark_feed_rereads_total` counts them.

An owner used to change between the shared rounds and its own merge by comparing positions in every lane, which had caused
[a safety bug](bugs.md) after an accepted loss. Now every change starts again at the frontier that the owner has been sent, as a new feed does.
A few events come twice, and the comparison is gone.

## What we guessed wrong

- **That the backlog would be enough.** The first test, of a node that is cut off for 4 s, still counted three private merges. To a node that is
  cut off every stream looks late, so it had asked all stand-ins of all rows. When the cut healed, each became a new relay with no backlog.
  We considered letting a relay answer that it lacks what is asked for, but then an owner that really needs a replay waits for four refusals.
  Instead, a node that hears no other region asks no stand-in, nor for two seconds after its return (`RegionFailureDetector.isCutOff`). It goes on with the relays that it had.
- **That a new relay starts at the present.** On a node that had been cut off for 40 s, it started at the end of that node's own stale copy, and
  then read the 40 s from other holders. Such a node now declines a stale start, [for as long as the cut lasts](tests-and-luck.md#a-review-of-the-tests-that-changed-with-snapshots-the-backlog-and-the-slow-start). A relay whose owners have all moved far ahead
  ends their feeds, and they get a new one.

## Figures

Simulated, 400 nodes, one seed, us-west cut off for 9 s: no private merge, during the cut or in the eight seconds after it.
With the backlog but the old [placement of relays](failing-over.md), a cut of Virginia made 198 when relays moved away, and 195 when they moved back.

## What is left

A new relay reads back only 2 s, so an owner that is further behind when its relay dies gets a private merge of that row.
