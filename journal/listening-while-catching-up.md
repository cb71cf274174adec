# Listening while catching up

This supersedes the order of steps and the chunks' sizes in [snapshots.md](snapshots.md). [Storage](../docs/internals/storage.md#how-an-owner-catches-up) says what happens now.

**Problem.** An owner copied another's events until it was level, and only then opened its feeds. That takes *gap / (copy speed − growth)*.
One chunk was on its way at a time, on the connection that finals use. On 18 machines at 2 million events a second, a far copy ran at 13 to 30 MB/s while the partitions grew by 13.
None of eight snapshots finished, and 17 of 21 late windows were late in a region whose node was copying.

## Where the copy ends

| option | verdict |
|---|---|
| Feeds start at the present, and the gap is all before that time | Not built. The source must have passed that time, so in a stall the copy would never end, and restarted owners would give no provisional results |
| Feeds start at the source's frontier | Not built. Under a hold every relay would read the whole backlog from the lanes again |
| A seam: the position of the source's feeds, and how far its events reached just then | Chosen. A shard's copies only grow, so that shard has all that the feeds leave out, whatever its frontier. Any other source counts only as far as its own frontier |

The seam's time also filters the chunks, or an open window of an hour would bring the race back. Seams are asked for once all archives of a group are read, since relays keep little at a high rate.

The copy is dropped by the rule that a start already used: no owner need compute a window that another has stored. That is two horizons plus up to 17 s, and not two horizons alone.
An earlier drop would let a node report windows as stored that nobody has, and lanes are trimmed by those reports.

## Whether a stand-in copies

| option | verdict |
|---|---|
| Always | Before. At 550,000 events a second on six simulated nodes that is about 630 MB, just when the others carry a failure |
| Never, while two owners live ("Test the seam between a copy and the feeds") | Its region's subscribers wait for a far owner for over a minute, at any load: 281 ms in place of 199 in `SubscriberInHubTest`. `SluggishNodesTest` failed too, since nobody replaced the slow node |
| Only up to 32 MB | Chosen. That is about a second of a far connection. The limit was reasoned, and not tuned |

A listening stand-in lets its frontier move, so that it holds ids and no totals. The price is that it can't add a copy later, and starts again if a second owner goes.
Holding the frontier would have kept 75 s of pages and totals on a node that already has partitions of its own.

## Figures

Six simulated nodes that pay for their work, with a horizon of 30 s. One is killed after 70 s, and started 15 s later. Three seeds, each with another victim. Links have no limit on their windows here, so the old race was mild.
Bytes are scaled up by the events' weight. Simulated times do not depend on the machine's load.

| | 300,000 a second, before | after | 550,000, before | after |
|---|---|---|---|---|
| Copied by stand-ins in 15 s, MB | 766, 722, 727 | 0 | 625, 646, 646 | 0 |
| Copied in all, MB | 1,040, 964, 1,016 | 198, 154, 163 | 1,059, 993, 941 | 338, 340, 287 |
| Ready and current after its start, s | 7.2, 5.7, 6.4 | **9.3**, 5.3, 6.0 | 13.0, 14.5, 12.3 | 10.9, 13.0, 8.1 |
| Slowest window after the start, ms | 330, 387, 331 | 374, 430, 242 | 483, 457, 351 | 384, 418, **649** |
| Refused as `overloaded`, thousands | 0, 10, 0 | 0 | 586, 20, 772 | 106, 30, **944** |

The fixed gap alone, with stand-ins that still copied and one chunk on its way, was current after 9.5 and 5.8 s, and after 9.6 and 12.7 s, on the first two seeds.
In the run of 9.3 s, the first chunk came after 6 s, and the copy took 3.

Six real processes on three cores were too starved to show a gain. Other work kept the 32-core machine's load between 90 and 230, and it rose between each pair of runs. No answer was wrong. These are single runs:

| | 0.3.0 | After |
|---|---|---|
| 70,000 a second, one node dead for 15 s: median window; slowest, ms | 415; 1,318 | 949; 2,649 |
| Its snapshot took, s | 19 | 22. Its stand-in's, of under 32 MB, had not ended after 19, where 0.3.0 took 8 |
| 35,000 a second, a stall of 60 s: slowest window, s; events shed | 94; 32,000 | 123; 174,000, before either end gave way |

In both stalls the lanes lost their leaders for want of processor time once the two nodes were back. `workloads/recover-*.json` ask the same at full size, on an idle machine.

## Wrong guesses, and what is left

- The first window of a stream counted each chunk as 4 KB at least. With scaled limits only one was then on its way. It now follows the chunks that have come.
- We expected the stall's known issue to need a second state. It needed only a weaker meaning of *ready*: all finals that exist. The backlog is still copied, afterwards.
- Shifted timing showed that a read which is queued just before its shard begins to wait for a full disk stayed there. It now overtakes, like one that comes later.
- Both ends first slowed a copy to one chunk at a time while they had a queue, and a source also while its finals were late. That was too little for one far stream, and too much for many: see below.
- The archive is read before the copy begins. The two could overlap, if chunks could wait on the disk.
- A restart with little processor time to spare [still costs events](bugs/catch-up-refuses-events.md).

## A second reading

It found no loss and no wrong answer, and two faults of speed.

| Fault | Change | By itself, simulated |
|---|---|---|
| A source's limit was for each stream. With three far streams that is about 4 MB a second, and on 18 machines three of six restarts took 72 to 82 s beside a starved source. With many near streams it filled the source's link, which then gave up its lane | A source with a queue sends 16 MB a second to all receivers together. A receiver with one keeps 1 MB on its way for each partition | Two nodes return after a stall. The others refuse 34,000 events in place of 468,000, and 26,000 on a second seed. All are current after 15 s, as before |
| An owner whose own partitions filled its link called that link slow. One stand-in after another took the same load on | It is `busy`, and keeps its keys | The stand-ins of an owner that is three times too slow copy nothing, in place of 356 KB of scaled events. It did not change the first row |

We first blamed the new catch-up for the second, which had landed in the same minutes. The floor of 16 MB was reasoned, and has not been timed on far machines.

On six real processes, with a horizon of 5 s and a build in which every stand-in listens, a dead region, a long pause and kills during a catch-up broke no promise of `check/`. Eight groups listened, and three of them to the end.
A second run, with restarts under a hold and repeats after a snapshot, gave no wrong answer, but broke promise 94 once: a node with an old disk was not ready in time.
Its copy had ended 6 s after it began to serve. It then found itself starved, and gave up its own lane. The six shared three cores, at a load of about 130 on the machine. That run was not repeated.
`GapCopyTest` now also has a listener under a hold, in a crash of all owners and in an accepted loss, and restarts all owners under a hold as soon as each is ready.

Seen in the code, and left:

- A stand-in chooses once two owners have answered. If one of those is the impaired owner that it replaces, it copies, where it could have listened.
- A node that loses its source under a hold follows another owner's frontier, and is not whole until that has passed the seam.
