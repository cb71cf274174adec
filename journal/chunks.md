# Lanes in chunks, behind a short write-ahead log

**Problem.** All of a node's lanes shared [one row of segment files](journal-format.md), for as long as history was kept. No file was the
same on two nodes, so none could be uploaded once or compared by hash. A former holder could not free its part. Entries that were
copied later lay in a second format, and idle segments in a third. With their summaries, indexes, scrubber and copier, that was 5,700 lines.

**Choice.** The journal became a write-ahead log of one segment, and committed entries go to [history files](../docs/internals/storage.md) of one lane each.
[docs/internals/storage.md](../docs/internals/storage.md#the-journal) has the rules.

## What writing twice costs

We measured that first, with a throwaway change of 60 lines to the old code. It also hashed every entry with SHA-256, and wrote it to a
file of its lane, 1 MB at a time. The load was `steady.json` on six nodes at 2,000,000 events a second for 30 s, timed alternately, three times each.

| median, and range | written once | written twice |
|---|---|---|
| CPU s per million events | 2.68 (2.49–3.09) | 2.50 (2.43–2.89) |
| acknowledgement p50, ms | 15.1 (14.7–15.3) | 15.0 (14.8–16.3) |
| acknowledgement p99, ms | 30 (29–239) | 30 (28–37) |
| totals final p50, ms | 81.7 (81.4–83.1) | 82.5 (80.8–83.5) |
| bytes written for each event, on all disks | 132 | 193 |

The cost in CPU and time is smaller than the difference between two runs. The bytes are real, and matter only where the disk is the limit.

We then timed the finished change against its parent, in the same way, for 25 s at each of two rates.

| median, and range | 2,000,000/s: before | after | 4,500,000/s: before | after |
|---|---|---|---|---|
| CPU s per million events | 2.73 (2.69–2.79) | 2.82 (2.64–3.19) | 2.19 (2.15–5.90) | 2.54 (2.49–2.94) |
| acknowledgement p50, ms | 15.1 | 15.3 (15.2–16.0) | 17.6 (17.3–6,672) | 20.2 (20.1–21.3) |
| acknowledgement p99, ms | 29.5 (29.3–29.6) | 32.3 (32.0–35.1) | 48 (47–11,256) | 280 (58–421) |
| totals final p50, ms | 82.9 (82.7–84.3) | 82.5 (80.9–82.7) | 95 (93–549) | 102 (101–102) |
| totals final, the worst window | 89 (86–91) | 93 (92–116) | 103 (103–1,111) | 225 (137–656) |
| runs that were sustained | 3 | 3 | 2 | 3 |

At 2,000,000 a second CPU is 3% higher, and the acknowledgements' p99 is 3 ms higher. Near the disk's limit the second write shows:
CPU is 16% higher, and the slowest times are several times as long. (The first run before the change fell behind while the host was busy.)
So the highest rate has probably fallen, though we did not search for it. Smaller entries would shrink both writes. If that is not enough,
the third option below is the next step.

## Where that CPU goes

We profiled the six nodes at 2,000,000 a second with JFR's CPU-time sampler, which sees native calls but not the collector. The machine
was so busy that neither version kept up, so only the shares mean anything. We did not profile the higher rate, and its 16% is not explained.

| share of samples | before (e2f38a3) | after, two runs |
|---|---|---|
| writing chunks | none | 2.9% and 2.5% |
| of that, SHA-256 | | 1.2% and 1.0% |
| of that, copying entries into records and blocks | | 0.3% in both, and 7% of all bytes allocated |
| writing archives | 2.4% | 2.2% in both |
| writing the journal | 3.9% | 3.3% and 2.9% |
| scrubbing | 0.4% | 0.5% and 0.6% |
| the policy's ticks and its chores | | 0.3% in both |

So the 3% is mostly the hash and the write itself, and archives cost no more than they did. The largest waste was older than chunks.

| change | outcome |
|---|---|
| [Zeros ahead](journal-format.md#zeros-ahead) go by the mean size of about 16 batches, and not by the last one | Kept. A third of a busy journal's batches have under 100 bytes, and one that grew the file wrote up to 1 MB of zeros, which large batches then overwrote. In 9,517 batches with 1,780 MB, recorded at 1,500,000 a second on that busy machine, the old rule writes 514 MB of zeros and the new one 38. Twice as many syncs grow the file. A script that replayed some of those writes, four times each way, took 9% less CPU, and the same time within the noise. A cluster's timing, below, shows no clear difference |
| An entry that is read from a chunk is copied once less, and one that is written needs no cleared array | Kept, but too small to time |
| Pooling the blocks' buffers, or computing a page's checksum once | Not built. Each would add code for about 0.1% |
| Deleting an old segment 4 MB at a time | Not built. We had guessed that freeing 64 MB at once holds up the syncs. In a script, the slowest sync within 120 ms took 10 ms with a deletion and 9 without (medians of 15) |

## Timed again, with all the other changes

We then timed the whole restructured engine against e2f38a3. [earlier-benchmarks.md](earlier-benchmarks.md#what-restructuring-the-engine-cost) has the commands and all the figures. The bar was 5%.

| median, and range | CPU s per million: before | after | acknowledgement p99, ms: before | after | within 5%? |
|---|---|---|---|---|---|
| 48 nodes, 240,000/s, six runs | 49.5 (46.3–52.0) | 51.1 (45.6–53.4) | 93 (92–95) | 95 (93–96) | yes |
| six nodes, 2,000,000/s, six runs | 2.53 (2.39–3.02) | 3.05 (2.71–3.12) | 31 (28–233) | 35 (33–37) | **no** |
| six nodes, 4,500,000/s, three runs, partly on a busy host | 2.19 (2.16–5.01) | 2.97 (2.38–3.07) | 54 (44–9,421) | 2,832 (100–3,746) | **no** |
| six nodes, 60,000/s, `memory_mb=2`, three runs | 36.6 (36.5–38.6) | 41.7 (38.1–42.7) | 24 (24–24) | 25 (24–25) | times are, and CPU is **not** |

**So the 3% above is not the whole cost: at 2,000,000 a second it is 21%, and we have not found the cause.** Either three runs were too few
to see it, or it came with another change. The profile leaves out the collector, and the kernel's own threads.

We guessed at the new rule for zeros ahead, since more syncs now grow the file. That was wrong. In four alternate runs at that rate, 3fc10e53,
which lacks the rule, took 3.28 (3.06–4.58) CPU s per million, and 83629f6f took 3.22 (3.02–3.33). So the cost came between e2f38a3 and 3fc10e53.

We had also suspected that `memory_mb=2` now stalls, as it did on an overloaded machine. With the machine to itself, it did not in three runs.
The files of these short runs are 45% and 63% larger at the two low rates, probably because each node's journal segment repeats what its chunks have. We did not check that.

## Options

We built the first of each group, and set the others aside by argument.

| question | option | for and against |
|---|---|---|
| How often is an entry written? | **Twice** | Chunks get only committed entries, so they are never truncated, and can be written in large blocks, compressed, and off the way of a receipt |
| | Once: each lane's open chunk is its log | A third fewer bytes. But each lane needs its own sync, votes need another file, and history files would have to hold entries that may be replaced |
| | Large entries once, with just their headers in the journal | The same bytes as that at high rates. It has the drawbacks of both, and a receipt waits for two syncs. It would need no change to the chunks' format |
| Who cuts a chunk? | **Each holder, by a rule on the entries** | Replication does not change, and nothing breaks if a holder cuts elsewhere |
| | The leader marks an entry, and followers skip only to such entries | This was our first design. Gaps would be whole files. But a mark must be committed before a follower can skip, which fails just when the quorum needs that follower |
| What does a start read? | **One segment, which begins with a checkpoint** | No segment is ever pinned, and there is no index. Uncommitted entries are written again at each checkpoint |
| | All segments since the oldest entry that a chunk lacks | Nothing is repeated, but a former holder's last entries would pin their segment |

**Cutting by size without counting.** A holder that has skipped or restarted does not know how many bytes its chunk has. So entry `n` ends a chunk
if the fraction of `n` times the golden ratio is less than the entry's share of 16 MB. Those fractions are spread so evenly that sizes stay near the
mean, where a hash would make some chunks five times as large.

## Three ways to lose or invent an entry

We found these while designing, and each has a planted bug or a test.

- **Chunks ahead of the journal.** After damage to the journal, the chunks may have more than it does. If the lane then went on from the shorter log,
  new entries would reuse numbers that the chunks have. So a start takes over what the chunks have.
- **But then entries that an operator gave up would come back,** if the journal recorded the loss and the power failed before the chunks were
  truncated. So the journal writes nothing until they are.
- **A former holder's last entries** may be the only copy of committed ones. The old copier could take them from its journal, judging them by their
  terms. Only chunks are copied now, so the former holder asks for the terms itself (`TailCheck`).

## A damaged entry that no chunk has yet

The old journal fetched a damaged entry from another node. At first the new one treated it like a damaged header, and set the rest of the
segment aside, since a running hash can't be carried across a hole. A review then cut the power of three holders and damaged another entry on each.
The lane waited for an operator. Worse, when the last receipt's entry was damaged on one holder, an earlier entry on the second, and the third had neither,
the lane went on without that event and every node said that it was whole: no record said yet that the entry was committed. The old code passed all five stories.

| option | for and against |
|---|---|
| **End that lane's log before the hole, and take the rest back from the set-aside copy once the bytes have been fetched** | The log and the chunks never have a hole, and nothing changes on the way of a receipt. It outlasts restarts, since the copy stays |
| Keep a placeholder in the log, as the old journal did | Every reader must know of it, and an entry that nobody has would stop all checkpoints |
| Put the running hash in every record | Each entry would be hashed twice, once on the way of its receipt |

While it waits, the holder backs no log that ends before its old one. Our first version held to that for good, and 3 of 800 seeds with many disk faults
stalled: the damaged entry had reached no other holder, and the others backed no log shorter than this one. So it now gives the entry up when all have said that they lack it.

## What became weaker

A start that finds such an entry needs room for a copy of the segment, and a cluster of one refuses to start.
Damage to the first few hundred bytes of a segment makes a copy blank, where it used to make it old.
