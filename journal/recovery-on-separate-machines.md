# Recovery on separate machines

**The question.** On 18 machines at 2 million events a second, 0.3.0 had 21 windows of 1 to 3.6 s while owners caught up, and none was current 50 s after its restart.
Do [the fixed gap](listening-while-catching-up.md) and connections for bulk end that, with Linux's default buffers?

One machine can't say. `--wan` adds distance above TCP, so no send buffer ever limits a link, and a node that catches up takes its cores from the others.
The smallest cluster for it is that of the earlier runs: 18 nodes of eight cores, and 18 generators of four. Both versions run on the same machines.

## Method

`recover-hub.json`'s traffic ran for 215 s, with the round trips of `regions.json`, no TLS, default heaps, and send buffers of 4 MiB. Clocks declared 1 to 8 ms, and 15 of slack.
Nodes were killed for 15 s: london-1 at 70 s, all of us-west at 115 s, and us-west-0 with singapore-0 at 165 s. Windows count from 40 s on.

**The machines were noisy.** Other tenants took 1 to 39% of a node's cores on average, and up to 69% for 5 s. Traffic went through tunnels that used the same cores. Each column is one run, in this order.

| | 0.3.0 | Fixed gap and bulk (5ed2cd3fa) | Also steering by age (f91bb2b83) |
|---|---|---|---|
| Totals over 1 s, of 175 | 35 | 0 | 1 |
| Pairs over 1 s | 34 | 1 | 1 |
| Totals, p50/p99/slowest, ms | 401/4,741/4,806 | 300/690/733 | 319/835/1,200 |
| Median before the first kill, ms | 278 | 275 | 305 |
| Ready after a start, s | 47 to 96; us-west-0 never before the load ended | 22 to 27; us-west-0 not before its second kill, and 53 after it | 26 to 36 |
| Receipts, p99, ms | 340 | 359 | 306 |
| Refused as `overloaded`, and later saved | 164,000 | 314,000 | 35,000 |
| Missed pairs | not measured | 6% | **26%** |
| CPU s per million | 7.2 | 7.9 | 8.3 |

Nothing was shed, and no answer was wrong, lost or doubled, over 416 million events in each.

## What it shows

- **Catching up no longer makes windows late.** In 0.3.0 all 35 late windows came after us-west had returned. The late window of the last run is the kill of that hub itself.
- **A restart still misses its bar of 15 s.** In the second run london-1 took 5 s to serve, and 20 s more for its archive and the copy, which follow each other.
- **A copy can starve.** The last build ran twice. In its first run, three of six restarts took over 75 s, and london-1 ended by listening. One other owner of its partitions had up to 69% of its cores taken. We suspect the slowing of a copy to one chunk at a time.
- **That run has no other figures,** since a generator ran out of heap. After one refusal of a busy key, the client split every later batch with that key, and `bench` records such events singly. Splitting now ends 5 s after the last refusal.
- **The missed pairs are not explained.** One node's clock was found 52 ms ahead in the last run, so the machines' own clocks may have been beyond the slack. We did not measure them. Measure them next time.
