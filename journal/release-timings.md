# Timing 0.2.0 and 0.4.0

[Earlier benchmarks](earlier-benchmarks.md) has the figures of 0.2.0. They are from 29 runs on two fresh machines. Every run gave right answers, and none was left out or repeated.

**Many short runs, or a few long ones?** We chose short ones, to cover more cases: 10 to 40 timed seconds. The fault workloads kept their full length.
So the highest rates were held for less than the two horizons in which the table of ids fills, and a longer run may not hold them.

## The first host was busy

| Seconds that the 32 cores waited for their host, by seed | 7701 | 7702 | 7703 |
|---|---|---|---|
| 926ea8bf | 248 | 204 | 154 |
| 9171076a | 492 | 33 | 55 |
| Kafka with Flink | 383 | 236 | 230 |

We had written to memory for 25 s beforehand, hoping to spare the first run its page faults. It did not help. On the second host, at 18ee6e9d, no run waited over 25 s.

## What was worse than we expected

- **Against the peer, CPU was 0.91, where [e0fc3d2 had 0.57](earlier-benchmarks.md#against-kafka-with-flink).** Ours went from 2.84 to 4.11, and the peer's from 5.01 to 4.53. Both hosts were busy. Our 3.3 on a quiet host would make it 0.73.
- **CPU is no lower than the baseline's,** though [18d797d was 22% below it](baseline.md) in runs of 30 s.
- **400 nodes on one machine do not hold a million events a second.** [Much older code did](earlier-benchmarks.md#400-nodes-on-one-machine), on 22 cores, with three holders and `steady.json`. Now a million cost 33 CPU s, and 9 million copies were refused as `overloaded` and sent again.
- **After a stall, a backlog can crowd out new events.** `stall-in-small-heaps.json` ran once at 18ee6e9d, elsewhere, with six nodes and the generator on four shared cores. During the 75 s stall, all 60,000 events a second were answered.
  As the nodes caught up, that fell to 3,400, and 125,000 copies were refused as `overloaded`. Finals were current 35 s after the stall. No node died, nothing was shed, and every answer was right.

## Not timed on the last code

`maintenance.json`; `survive=two-regions` in calm; the highest rate of 926ea8bf in memory, and any rate above 5 million; lost packets; TLS; views, and Flink SQL; resends, own stamps, UUIDs, long keys and `match_device`.

## Timing 0.4.0

[BENCHMARKS.md](../BENCHMARKS.md) has the figures. The machine's time allowed three pairs for four comparisons, and one run for the rest. None was left out or repeated, and three are told only here:

- A run of 400 gateways did not start, since a node's port, which `bench` had chosen, was in use. We don't know by what.
- The control for fresh reads at 0cbdea5d6 had totals of 21/62 ms and receipts of 16/36, for 6.9 CPU s per million.
- Before it was timed, Flink's SQL for single payments gave the right 35 rows at 10,000 events a second.

**Worse than we expected.**

- Six nodes took 0.92, 0.93 and 1.04 times the CPU of 0.3.0, where 242f19d7 had 0.89. b66c62042 took 2.62 to 2.68 on another machine, timed to second 90 and not 80. The two did not run in turn, so we can't say whether the last changes cost CPU.
- [The simulator](quick-restarts.md#after-a-stall) had finals current 3 to 6 s after a stall, at 600,000 a second. Real nodes at 1.4 million, sharing one disk, needed over 33 s. We did not look for the cause.
- Five views with only 2,000 reads a second took 14 cores, where the events alone took 3.3. Views without reads were not run, so their shares are unknown.

**Not timed:** a restart within a stall, stops by SIGTERM, floods, failing gateways, and fresh reads with `--wan` at a rate that holds.
