# Long stalls, long runs and memory

All on real processes, one run each unless it says otherwise, on 5 to 16 cores of a machine whose load
average was 40 to 110. The long runs used `up` and six `bench --cluster` parts, so that nodes could be
killed and probed by hand.

## A ten-minute stall

12 nodes with `-Xmx768m`, `--set memory_mb=128`, 80,000 events/s for 760 s. `virginia-0` and
`us-west-0` were killed at 30 s and started again at 630 s.

- The frontier stood at 30 s, and `held_back_by` named those two at every look.
- The provisional results of the window that had just ended held its 80,000 events throughout.
- The heap after a collection stayed between 170 and 390 MB from the third minute to the tenth, on the
  two nodes that we looked at. The backlog waited in the lanes, 4.7 GB in all.
- Finals had caught up 111 s after the restart, 5.4 times as fast as the backlog grew. Meanwhile heaps
  reached 720 MB, and processes 1.3 GB with their mapped spill files.
- All 60.8 million events were saved, and all 9.7 million results were right.

An earlier run, at 100,000 events/s, caught up in about 95 s, but took only half its load meanwhile
and shed a million events. `Strain` judged each 400 ms by itself, and a catch-up goes in fits and
starts; now ground that was gained excuses a pause. In the later run the slowest receipt took 7.9 s.

## Twenty minutes, 100 million merchants

6 nodes, `--set keep=30s`, 100,000 events/s, `steady.json` with `merchants.count` 100,000,000. One
node was killed and started again four times. All 46 million results were right.

| | early | late |
|---|---|---|
| Live heap of one node, after a full collection | 143 MB at 2 min, 156 MB at 5 | 134 MB at 17 min, 126 MB at 20 |
| Disk, all nodes | 2.9 to 3.3 GB from minute 3 | 2.9 to 3.3 GB |
| The median window's time to final | 235 to 255 ms in minutes 0 to 2 | 205 to 208 ms in minutes 17 to 19 |
| From `start` to ready | 14.7 s and 17.7 s; 9 and 11 CPU s | 6.9 s and 6.5 s; 7 CPU s |

Resident memory is not flat, though the live heap is. It rose by up to 2 MB a second, to between 1.0
and 1.4 GB, and to 2.1 GB on the restarted node. We take that to be G1, which leaves dead pages in
the old generation until it must mark.

The first such run, and the first stall, failed their check. The fault was in `bench`: see
[bugs.md](bugs.md). Both were run again from the start after the fix.

## A hot merchant on a quarter of the memory

`bench workloads/hot-merchant.json --nodes 6 --rate 1000000`. Both runs were right and sustained.

| | largest live heap at 57 s | totals p99 | CPU s per million | peak resident |
|---|---|---|---|---|
| default budget | 821 MB | 401 ms | 4.6 | 2.8 GB |
| `--set memory_mb=205` | 381 MB | 419 ms | 5.7 | 2.7 GB |

The budget bounds the owner's share of the heap. It does not bound the process: spilled tables are
mapped files, and the collector keeps what it has grown to.

## Pages of a hot merchant's pairs

600,000 events/s on one key, with 19.9 billion possible pairs in each window. We asked for pages of
1,000 over HTTP, about five a second: the first, one in the middle, one from the window's last
authorizations and the empty one after them, in windows 2 s and 10 s old.

In two runs the median page took about 45 and 35 ms, the last no longer than the first. But 10 of 80
and 6 of 88 took over 100 ms: the very first about 300 ms, and the others at most 164 ms. A page costs
decoding and counting the 220 ms of signals that its authorizations can reach. Totals p99 was 149 and
271 ms while pages were being read.

**Again, on a quieter machine.** One run of `hot-merchant.json --nodes 12 --rate 2000000` at 6c60d75, on
16 cores that the generator shared. The same four pages were asked of each node in turn, from second 20 to 60.

| pages | median | p90 | over 100 ms | other merchants' totals, p50 / p99 | peak resident |
|---|---|---|---|---|---|
| 181 | 39 ms | 63 ms | 4: 106, 110, 125 and 172 ms | 119 / 149 ms | 2,751 MB |

The run was right and sustained, with nothing refused as `overloaded`. **The bar of 100 ms for every page
is still missed.** Three of the four were among the first eight pages, each the first asked of its node, so we
suspect code that was not yet compiled; we did not profile them. The fourth came 36 s later. Nothing was changed.

## Stuck clients

At 200,000 events/s on 6 nodes, 60 subscribers to all provisional results stopped reading, and 60
uploads sent a byte a second. From 5 s after they came, windows took 204 to 210 ms, as they had before.
Their arrival was not free: one window took 690 ms, and 24,000 copies were refused as `overloaded` and
resent. In a run where they came while the JVMs were still cold, a window took 1.3 s.
