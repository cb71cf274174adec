# Earlier benchmarks, and their bars

The newest come first, and each names its commit. [BENCHMARKS.md](../BENCHMARKS.md) has the current figures.

Figures are from a 32-core virtual machine (AMD EPYC, 126 GB, one disk) that also ran the load
generator, with syncs on. **Every run of a cluster here checked every answer, and none was wrong, lost or
doubled.** Times are in ms. A figure without a range is a single run. Over 20 to 50 windows, p99 is the
worst window. [docs/internals/benchmarking.md](../docs/internals/benchmarking.md) explains the fields.

## From 0.3.0 to 242f19d7

0.3.0 is 4a45fbc6, and 18ee6e9d has its engine. The first 10 s of a run are not timed, unless stated.

### Six nodes, 2 million events a second

```sh
bench/compare.py 4a45fbc6 242f19d7 --case warm   # everyday.json, seconds 60 to 90
```

| All sustained | 0.3.0 | 242f19d7 | Goal | | Roofline |
|---|---|---|---|---|---|
| CPU | 2.94–3.44 | 2.66–2.72 | 0.6 times | **missed**: 0.89 | [0.27](after-the-columns.md) |
| Receipts, p50; p99 | 18–20; 40–119 | 16–17; 32–34 | no later | met | 0.7: one sync |
| Totals, p50; p99 | 37–47; 86–233 | 33–36; 48–61 | no later | met | |
| Pairs, p50; p99 | 103–120; 170–238 | 78–79; 100–104 | | | |
| Missed pairs, of 16 million | not reported | 2,612–4,700 | | | |
| The largest process, MB | 2,836–3,231 | 3,201–3,243 | no more | level by the medians, and **more** in two of three pairs | |
| Bytes written for each event | 167 | 167–168 | 180 | met | 45: three copies of its 15 bytes of entropy |
| Bytes at rest | 109–110 | 109 | 120 | met | 90: three copies in each of two orders |
| Bytes between nodes | 90–92 | 90 | 100 | met | 68: 4.5 copies |

No event was shed, or refused as `overloaded`. The host disturbed the run with 3.44. The journal has [every run](one-visit-for-an-id.md#against-030).

#### Against the first whole version

```sh
./tidemark bench workloads/steady.json --nodes 6 --rate 2000000 --seconds 20
```

| All sustained | [The baseline](baseline.md), 4d41e30b | 18ee6e9d |
|---|---|---|
| Totals; pairs, p99 | 220–225; 384–399 | 120–131; 210–217 |
| Receipts, p50; p99 | 6; 75–100 | **17–18**; 38–44 |
| CPU, which in so short a run includes much compiling | 3.55–3.75 | **3.62–3.80** |
| Messages for each node and second | 1,404–1,415 | 575–577 |

### The highest rates

```sh
./tidemark bench workloads/everyday.json --nodes 6 --rate 3000000 --seconds 30
./tidemark bench workloads/everyday.json --nodes 6 --rate 5000000 --seconds 25 --dir /dev/shm
./tidemark bench workloads/one-key.json  --nodes 6 --rate 5000000 --seconds 30 --dir /dev/shm   # times the last 10 s
./tidemark bench workloads/everyday.json --nodes 400 --per-process 25 --rate 1000000 --wan --seconds 30
```

| At 18ee6e9d | Events a second | Sustained | Receipts; totals; pairs, p99 | CPU |
|---|---|---|---|---|
| One disk | 3 million | yes | 44; 87; 180 | 3.06 |
| Folders in memory | 5 million | yes | 111; 297; 421 | 3.27 |
| Three keys, in memory | 5 million | yes | 45; 325; 643 | 2.07 |
| 400 nodes | 1 million | **no**: 826,000 were saved on time | 13,460; 4,272; 4,272 | 33.4 |

Each rate is its goal, except the second: that goal is twice what 926ea8bf holds, or nearly 8 million, and **was not tried**.
`--rate` multiplies the merchants too, which makes three keys of one. A single key [holds 6 million a second](threads-in-a-partition.md#six-processes), with 43, 139 and 183 ms in the worse of two runs, and does not hold 8.
The disk takes 550 to 760 MB/s, which is 3.2 to 4.5 million events at the bytes above. The 400 nodes would need more than the machine's 32 cores.

### 48 nodes, at 242f19d7

```sh
wan="--nodes 48 --per-process 4 --rate 240000 --wan"
./tidemark bench workloads/everyday.json $wan --seconds 30
```

| All sustained | 0.3.0 | 242f19d7 | Goal | | Roofline |
|---|---|---|---|---|---|
| Totals, p50 | 192–194 | 192–193 | no later | level | [125 by distance](placement.md#the-roofline), plus the slowest clock's 20 to 45 |
| Pairs, p50 | 236–237 | 230–234 | no later | met | |
| Totals; pairs, p99 | 201–207; 245–257 | 205–**218**; 243–249 | no later | level by the medians | |
| Receipts, p99 | 107–108 | 108–111 | 115 | met | 76: to the nearest other region and back |
| Bytes between regions | 79 | 80 | 95 | met | 45: three crossings |
| CPU, which in so short a run includes compiling | 35.8–37.6 | 38.6–40.6 | no more | **missed**: 1.07 | [mostly wake-ups and syncs](idle-work.md) |
| Messages for each node and second | 506–507 | **543–544** | | | |

#### With lost packets

```sh
sudo bench/lossy/run.py workloads/everyday.json --nodes 48 --per-process 4 --rate 240000 --seconds 45 --lose-one-in 8000   # and 0
```

| At fe388a81, run by run | No loss | One packet in 8,000 | Goal | |
|---|---|---|---|---|
| Totals, p99 | 231, 204, 208 | 237, 225, 213 | 30 more | met: 17 between the medians |
| Pairs, p99 | 279, 261, 254 | 256, 281, 255 | 30 more | met |
| Bytes between regions | 102–103 | 103 | 155 | met |

#### With faults

`./tidemark bench workloads/NAME.json $wan`, at 18ee6e9d.

| NAME | Fault | The slowest window | Goal | |
|---|---|---|---|---|
| `two-of-one-lane` | Two holders killed; paused; slow | 519; 271; 897 | 1,000 | met |
| `failures` | A node killed or paused; wiped; slow; rolled back | 435; 382; 348; 389 | 650 | met |
| | A clock jumps; freezes; drifts | 229; 389; 429 | 650 | met |
| | A hub cut off. The same window is charged to the widened clock before it | 661 | 1,000 | met |
| `region-plus-one` | A hub and a node killed | 661 | 1,000 | met |
| `two-regions` | Two hubs killed | 734 | 1,000 | met |
| `maintenance` | Restarts, and changes of members (a5a9d4de) | 231 for a node, 571 for a hub. Once 3,362 on a busy host | 650; 1,000 for a region | met |

### The peer, before 0.3.0

[The peer](../peer/README.md) is three Kafka 4.4 brokers and one Flink 2.2 process on the same machine. It computes each result once, and Tidemark three times.

#### Totals and pairs

```sh
sed s/505/7701/ workloads/everyday.json >seeded.json   # to 7703
peer/run --workload seeded.json --rate 2000000 --dedupe --fsync --warmup 30 --seconds 20
```

These took turns with [earlier runs of six nodes](#six-nodes-before-030), on a busy host.

| | The peer | 9171076a | Goal | |
|---|---|---|---|---|
| CPU | 4.18–4.54 | 3.78–4.16 | a third | **missed**: 0.91 |
| Totals, p50; p99 | 541–654; 1,536–5,399 | 95–157; 137–422 | | |
| Receipts, p99 | 987–4,547 | 44–216 | | |
| Runs sustained | 0 | 3 | | |

The host kept the peer waiting more in two runs of three, so the times flatter us: its best p99 on a quieter host was 729. The CPU flatters the peer, which had 20 s longer to warm up.

#### Two views, against Flink SQL

```sh
peer/run --job views --workload two-rules.json --rate 500000 --warmup 30 --seconds 25 --fsync \
  --parallelism 6 --buffer-ms 100 --checkpoint-ms 100000000 --heap 48g
./tidemark bench workloads/two-rules.json --nodes 6 --rate 500000 --seconds 55
```

| | The peer | f38fe4bc | Goal | |
|---|---|---|---|---|
| CPU | 17.4–22.3 | 9.3–9.7 | half | level: 0.50 by the medians, and **0.51 and 0.53** in two of three pairs |
| Alerts, p99 | 1,091–1,314 | 228–233 | | |

Both get the same events, and each of the peer's 115,473 rows equals ours. Tidemark also computes totals and pairs. The peer [does less](../peer/README.md#views), in [the cheapest SQL that we found](views-against-flink.md).

### Five views, with full ten-minute windows

```sh
./tidemark bench workloads/everyday.json --nodes 12 --rate 500000 --seed 707
mkdir /dev/shm/cold
./tidemark bench workloads/rules.json --nodes 12 --rate 500000 --seconds 700 --set cold=file:///dev/shm/cold --set keep_local=1m
```

The cold store keeps the run within 55 GB of disk. Without it, the workload's 780 s need about 135 GB.

| At f38fe4bc | No views, 60 s | Five views, 700 s | Goal | |
|---|---|---|---|---|
| Totals, p50; p99 | 100; 110 | 102; 279 | 30 more at p99 | **missed** |
| Pairs, p50; p99 | 162; 173 | 183; 422 | | |
| Alerts, p50; p99 | | 383; 700 | 150 after the pairs at p99 | **missed**: 278 |
| The largest node, GB | 1.2 | 2.1 | 4 | met |
| CPU | 9.8 | 18.4 | | [the views' roofline](live-views.md#measured) is 0.5 more |
| Bytes for each event in the cold store | | 61 | | |

During the second run, and not the first, the host kept five cores waiting on average. So its times are worse than a quiet machine's, by an unknown amount.

### Subscribers and scorers

```sh
NODE_CPUS=0-9 PROBE_CPUS=10-18 WITNESS_CPUS=19 PHASE_SECONDS=7 bench/probes/subscribers keys:1000:1000 keys:6:6 keys:1000:1000
NODE_CPUS=20-27 PROBE_CPUS=28-31 PROBE=-Dseconds=5 bench/probes/scorers java:100000:1:2 http:20000 http:200000:100:2 \
  none java:200000:1000 http:200000:1000 http:20000 java:200000
```

The two ran at the same time. Subscribers follow twelve nodes in six regions. Scorers read three nodes, with one key at 140,000 events a second; only a sample of the finals that they read is checked.

| | 74925a52 | 5a00b08a | Goal | | Roofline |
|---|---|---|---|---|---|
| What 1,000 separate clients add to the median window of a subscriber in another process | 30–34 | 10–20 | 10 | **missed** | [4](pushed-subscriptions.md#a-thousand-separate-clients) |
| To the last of themselves, all in one JVM on nine cores | 38–41 | 26–31 | | | |
| Reads of one key in Java, 200,000 a second: p99 | 5.1–25 | 4.6–22 | 5 | met in one run | |
| Keys a second for each of the nodes' cores | 610,000–870,000 | 560,000–1,250,000 | 200,000 | met | [10 million](totals-for-scorers.md) |
| Reads of 1,000 keys, 200 a second: p99 in Java; over HTTP | 6.5–13; 14–35 | 6.5–7.6; 9.1–18 | 5 | **missed** | |
| Keys a second for each core, over HTTP | 290,000–360,000 | 320,000–450,000 | 200,000 | met | |
| Reads of one key over HTTP, 20,000 a second on 64 connections: p99 | 105–235 | 30–75 | 5 | **missed** | |
| Keys a second for each core | 22,000–24,000 | 20,000–22,000 | 200,000 | **missed** | 70,000: the system calls |
| The median final under any of those reads; under none | 36–40; 37–38 | 35–42; 37–38 | 10 more | met | |

### Replay, before 0.3.0

```sh
bench/probes/payments.py 5000000 > payments.csv   # 85 bytes a row, a million cards, 31 days
./tidemark replay --sql bench/probes/card-velocity.sql --file payments.csv --time time --alerts alerts.ndjson
```

| Rows | Seconds on 4 cores | On 32 | Goal: a million rows a second |
|---|---|---|---|
| 100 | 0.4–0.6 | 0.6–0.7 | |
| 1 million | 1.7–1.8 | 1.3–1.4 | **missed** |
| 5 million | 4.3–5.0 | 3.0–3.1 | met |

These are whole commands in a checkout, on JDK 25. A release has no cache of classes, and starts more slowly.
The roofline is the CSV parser, at 2 million rows a second for each core ([where the time goes](replay-speed.md)).

### JSON and TLS

| One run each | | Goal | Roofline |
|---|---|---|---|
| Posted JSON events a second for each core, [by profile](json-ingest.md), from `bench/probes/HttpLoad` | 2.04 million at 500,000 a second, and 1.75 million at 200,000 | 2 million: just met | 6 million before any parsing |
| CPU of `bench workloads/steady.json --nodes 12 --rate 200000 --seconds 25` at 2bb9dbc; with `--secure` | 21.2; 24.1 | | |

## Six nodes, before 0.3.0

926ea8bf is the release before 0.3.0.

```sh
./tidemark bench workloads/everyday.json --nodes 6 --rate 2000000 --seconds 50 --seed 7701   # to 7703
```

| On a busy host | 926ea8bf | 9171076a | Goal | | Roofline |
|---|---|---|---|---|---|
| CPU | 4.63–5.14 | 3.78–4.16 | 0.45 times | **missed**: 0.82 | [0.27](after-the-columns.md) |
| Receipts, p99, run by run | 6,750, 1,519, 7,254 | 216, 45, 44 | 100 | **missed** in one run | 0.7: one sync |
| Runs sustained; runs that refused events as `overloaded` | 0; 3 | 3; 0 | 3; 0 | met | |
| Bytes written for each event | not reported | 167–168 | 180 | met | 45: three copies of its 15 bytes of entropy |
| Bytes at rest | 207–208 | 111–112 | 120 | met | 90: three copies in each of two orders |
| Bytes between nodes | 152–153 | 90–91 | 100 | met | 68: 4.5 copies |

Other tenants took about six cores during the run with 216 ms, and up to three during the rest. **On a quiet host, [the two cost the same CPU](where-the-cpu-is-now.md#the-whole-on-a-quiet-machine), about 3.3.**
The throttle and the heap's flags have changed since 9171076a.

## 48 nodes, before 0.3.0

```sh
wan="--nodes 48 --per-process 4 --rate 240000 --wan"
sed 's/"warmup_seconds": 10/"warmup_seconds": 30/' workloads/everyday.json >warm.json
./tidemark bench warm.json $wan --seconds 45 --seed 7701   # to 7703
```

| | 926ea8bf | 18ee6e9d | Goal | | Roofline |
|---|---|---|---|---|---|
| Totals, p50, by seed | 228, 209, 196 | 185, 183, 168 | 0.8 times | **missed**: 0.81–0.88 | [125 by distance](placement.md#the-roofline), plus the slowest clock's 20 to 45 |
| Pairs, p50, by seed | 289, 270, 238 | 252, 240, 213 | 0.85 times | **missed**: 0.87–0.89 | |
| Totals; pairs, p99 | 229–237; 243–303 | 183–197; 228–261 | no later | met | |
| Receipts, p99 | 98–102 | 108–109 | 115 | met | 76: to the nearest other region and back |
| Provisional totals, p99 | 263–268 | 245–253 | 300 | met | |
| Bytes between regions | 185–187 | 79 | 95 | met | 45: three crossings |
| CPU | 49.1–50.3 | 30.1–31.7 | 0.6 times | **missed**: 0.63 | [mostly wake-ups and syncs](idle-work.md) |
| Messages for each node and second | 1,042–1,056 | 503–504 | 0.6 times | met | |

## Against release 926ea8bf

The two were timed alternately, three times each. Ranges run from the best run to the worst. "Now" is a9bddf0f for the first command, and 4a1e9d51 for the others.
The next section is of newer code. All later ones but [Replay](#replay) are of older code, with three holders and events in rows.

```sh
./tidemark bench workloads/everyday.json --nodes 6 --rate 2000000
./tidemark bench workloads/everyday.json --nodes 6 --rate 3000000 --seconds 30 --seed 7701                        # to 7703
./tidemark bench workloads/everyday.json --nodes 48 --per-process 4 --rate 240000 --wan --seconds 30 --seed 7701  # to 7703
```

| | 926ea8bf | now | goal | |
|---|---|---|---|---|
| Six nodes, 2 million/s: CPU s per million | 3.15–4.39 | 3.19–3.56 | 0.45 times | **missed**: no clear change |
| receipts, p99 | 38–1,436 | 32–39 | 100 | met |
| runs that refused events as `overloaded` | 2 | 0 | 0 | met |
| bytes written for each event | not reported | 186 | 180 | **missed** |
| bytes at rest | 206–208 | 119 | 120 | met |
| bytes between nodes | 146–159 | 97 | 100 | met |
| Six nodes, 3 million/s: runs sustained | 2 | 3 | 3 | met |
| CPU s per million | 2.95–6.23 | 2.70–3.14 | | |
| receipts, p99 | 50–3,123 | 41–44 | | |
| totals, p99 | 91–2,234 | 66–150 | | |
| 48 nodes: totals, p50, by seed | 233, 207, 197 | 204, 182, 166 | 0.8 times | **missed**: 0.84–0.88 |
| pairs, p50, by seed | 296, 267, 239 | 277, 247, 216 | 0.85 times | **missed**: 0.90–0.94 |
| totals; pairs, p99 | 220–269; 253–327 | 198–222; 227–293 | | |
| receipts, p99 | 98–111 | 100–104 | 115 | met |
| bytes between regions | 185–187 | 78 | 95 | met |
| CPU s per million | 52–58 | 52–57 | | |

The host was busy during the first run of 926ea8bf in each series, which gave its worst figures. At 48 nodes a lane now has five holders, and had three.
The journal has [the runs with faults](placement.md#failures), and [where the CPU goes](after-the-columns.md).

## Idle work, and lost packets

```sh
./tidemark bench workloads/everyday.json --nodes 48 --per-process 4 --rate 240000 --wan --seconds 66    # with warmup_seconds set to 45
bench/lossy/run.py workloads/everyday.json --nodes 48 --per-process 4 --rate 240000 --seconds 45 --lose-one-in 8000    # and 0
```

| The first command, three alternating runs | 926ea8bf | with [less idle work](idle-work.md) | goal | |
|---|---|---|---|---|
| CPU s per million | 46.3–47.3 | 28.8–29.8 | 0.6 times | **missed**: 0.62 |
| Messages for each node and second | 1,053–1,062 | 524–525 | 0.6 times | met |
| Totals; pairs, p99 | 232–234; 272–279 | 195–199; 240–246 | no later | met |
| Receipts; provisional totals, p99 | 96–99; 259–266 | 106; 255–259 | 115; 300 | met |

| The second, at fe388a81 with the kernel's defaults, run by run | No loss | One packet in 8,000 | goal | |
|---|---|---|---|---|
| Totals, p99 | 231, 204, 208 | 237, 225, 213 | 30 more | met: 17 between the medians |
| Pairs, p99 | 279, 261, 254 | 256, 281, 255 | 30 more | met |
| Bytes between regions | 102–103 | 103 | 155 | met |

The host was busy during the first run without loss. Against the best run without loss, the worst with it is 33 ms later.

### With views

`bench workloads/rules.json --nodes 12 --rate 500000 --seconds 70 --seed 707` at f37ea136, alternately with `everyday.json`. Its ten-minute windows were far from full, so this is easier than the workload's 13 minutes, which have not been run.

| Run by run | Without views | With views | goal |
|---|---|---|---|
| Totals, p99 | 179, 115, 116 | 122, 114, 112 | 30 more |
| Pairs, p99 | 346, 178, 179 | 271, 193, 210 | |
| Alerts, p99 | | 360, 290, 278 | 150 after the pairs |
| CPU s per million | 11.6, 10.1, 10.5 | 17.2, 16.9, 15.9 | |
| The largest node, GB | 1.2–1.3 | 1.6–1.7 | 4 |

## What restructuring the engine cost

Moving [lanes into chunks](chunks.md), and the changes made with it, were to leave times and CPU within 5% of e2f38a3.
**That holds at 48 nodes. It is missed at six, where CPU is 21% higher.** All later sections were measured before these changes.

```sh
./tidemark bench workloads/everyday.json --nodes 48 --per-process 4 --rate 240000 --wan --seconds 25 --seed 9301   # to 9306
./tidemark bench workloads/steady.json --nodes 6 --rate 2000000 --seconds 25 --seed 9301                           # to 9306
./tidemark bench workloads/steady.json --nodes 6 --rate 4500000 --seconds 25 --seed 9301                           # to 9303
./tidemark bench workloads/steady.json --nodes 6 --rate 60000 --seconds 20 --set memory_mb=2 --seed 9301           # to 9303
```

"Before" is e2f38a3. "After" is f9fd85ab for the first two commands, and 0a3e7fe7 for the others. They were timed alternately with the
same seeds. Each cell has the median and the range, and a change of over 5% is bold. A seed draws the clocks, which explains most of the range of times to final.

| | 48 nodes: before | after | change | six nodes, 2,000,000/s: before | after | change |
|---|---|---|---|---|---|---|
| CPU s per million | 49.5 (46.3–52.0) | 51.1 (45.6–53.4) | +3% | 2.53 (2.39–3.02) | 3.05 (2.71–3.12) | **+21%** |
| acknowledgement p50 | 83.6 (83.4–84.3) | 83.8 (83.3–84.2) | 0% | 16.1 (14.6–16.8) | 16.8 (15.7–17.6) | +4% |
| acknowledgement p99 | 93.0 (91.9–94.8) | 94.5 (92.5–95.6) | +2% | 31.5 (28.0–233) | 34.8 (32.5–37.0) | **+11%** |
| totals p50 | 206 (196–228) | 209 (198–228) | +1% | 45.4 (20.3–92.3) | 47.9 (21.7–91.9) | **+5.5%** |
| totals p99 | 221 (217–235) | 227 (214–237) | +3% | 70 (36–206) | 70 (35–101) | 0% |
| pairs p50 | 260 (242–287) | 260 (242–289) | 0% | 164 (120–230) | 165 (120–229) | +1% |
| pairs p99 | 271 (251–298) | 276 (251–297) | +2% | 194 (128–255) | 186 (137–259) | −4% |
| bytes of files for each event | 261 (259–262) | 378 (351–380) | **+45%** | 133 (132–133) | 137 (136–137) | +3% |

All of those runs were sustained, and the cores waited at most 16 s for their host. At six nodes CPU was higher with every seed, by 3% to 22%, so
that is not noise. At 48 nodes it ran from 5% lower to 7% higher.

| six nodes | 4,500,000/s: before | after | 60,000/s in 2 MB: before | after |
|---|---|---|---|---|
| CPU s per million | 2.19 (2.16–5.01) | **2.97** (2.38–3.07) | 36.6 (36.5–38.6) | **41.7** (38.1–42.7) |
| acknowledgement p50 | 19 (18–4,178) | **76** (20–278) | 13.0 (13.0–13.3) | 13.0 (13.0–13.3) |
| acknowledgement p99 | 54 (44–9,421) | **2,832** (100–3,746) | 24.2 (24.2–24.4) | 24.6 (24.1–24.9) |
| totals p99 | 128 (101–1,550) | **769** (244–2,334) | 44 (44–89) | 44 (44–86) |
| pairs p99 | 317 (241–1,896) | **843** (310–2,787) | 140 (100–180) | 140 (104–188) |
| bytes of files for each event | 132 (132–139) | 135 (133–138) | 157 (157–158) | **256** (244–267) |
| runs that were sustained, of three | 2 | 2 | 3 | 3 |

- **At 4,500,000 a second the bar is missed,** though the medians probably overstate it: the cores waited 41 to 78 s for their host in two runs after and one before.
  In the only quiet pair, CPU was 9% higher, the acknowledgements' p99 went from 44 to 100, and the totals' from 128 to 244.
- With 2 MB of memory, times are within 5%, and CPU is **14% higher**.
- We did not repeat the runs with faults.

## 48 nodes in six regions

```sh
flags="--nodes 48 --per-process 4 --rate 240000 --wan"
./tidemark bench workloads/everyday.json     $flags --seconds 40 --seed 9131   # to 9133
./tidemark bench workloads/vague-clocks.json $flags --seconds 40 --seed 9111   # to 9113
./tidemark bench workloads/one-away.json     $flags --seed 9111                # to 9113
./tidemark bench workloads/region-away.json  $flags --seed 9111                # to 9113
```

"Before" is dee1ede, given the same workload files. "Now" is bd8aeee for `everyday.json`, and c739ea3 for
the others. The two were timed alternately with the same seeds, three times each. Ranges run from the best run to the worst.

| | | totals p50 | totals p99 | pairs p50 | pairs p99 | provisional p99 | acknowledgement p99 | CPU s per million | messages/s of a node |
|---|---|---|---|---|---|---|---|---|---|
| `everyday` | before | 218–257 | 235–269 | 272–307 | 300–329 | 273–287 | 91–104 | 40.3–49.2 | 837–894 |
| | now | 190–219 | 209–259 | 235–268 | 246–305 | 250–269 | 92–106 | 42.1–50.2 | 907–961 |
| `vague-clocks` | before | 295–299 | 304–310 | 427–433 | 455–461 | 259–278 | 91 | 40.3–41.5 | 893–894 |
| | now | 275–282 | 281–290 | 391–398 | 398–405 | 221–252 | 91–92 | 42.9–44.4 | 983–984 |
| `one-away` | before | 219–262 | 236–267 | 423–466 | 432–474 | 293–308 | 90–93 | 37.9–39.4 | 868–871 |
| | now | 194–212 | 214–224 | 240–258 | 250–266 | 231–251 | 91 | 40.3–40.9 | 972–973 |
| `region-away` | before | 268–276 | 287–289 | 642–657 | 652–672 | 334–345 | 191 | 31.8–32.1 | 752–753 |
| | now | 198–212 | 210–232 | 243–258 | 260–278 | 273–282 | 192 | 33.0–34.2 | 881 |

The host was busy during the first pair of `everyday.json`, which gave the worst times and CPU on both sides.
The last two workloads are measured from 17 s after a node in Singapore, or all of Virginia, is killed. At the kill
itself the slowest totals took 417–428 and 508–512, as before. The slowest pairs took 425–431 (before, 451–496) and
513–528 (684–708). Nothing was refused as `overloaded`.

| bar | measured | |
|---|---|---|
| CPU in calm at most 10% higher | `everyday`: 2%, 9% and 4% higher seed by seed, and 9% by the medians. `vague-clocks`: 5–7% | met, narrowly; **missed** at ef58bb8, below |
| `vague-clocks` no slower | totals 17–23 sooner and pairs 34–38, at p50 | met |
| the median window's pairs within 60 of its totals | `everyday` 45–50, `one-away` 45–47, `region-away` 45–48 (before: 50–54, 203–205, 366–381) | met |
| at most 5 possible pairs for each true one | 2.6–3.6 on those three | met; **not on `vague-clocks`**, which has 19, as before |

We first timed `everyday.json` at ef58bb8, with seeds 9101 to 9103. CPU was 50.1, 48.9 and 45.4 against 48.6, 43.9 and 44.1,
which is 11% more by the medians, and there were up to 3.9 possible pairs for each true one. Nodes have since come to send
about 2% fewer messages. The two results differ by less than their runs do, so the true cost is near the bar or somewhat under it.

### At a million events a second

```sh
./tidemark bench workloads/everyday.json --nodes 48 --per-process 4 --rate 1000000 --wan --seconds 25 --seed 9141   # to 9143
```

These runs are short, with 15 measured windows each. They were timed alternately, three times each, and all were sustained.

| | totals p50 | totals p99 | pairs p50 | pairs p99 | provisional p99 | acknowledgement p99 | CPU s per million | messages/s of a node |
|---|---|---|---|---|---|---|---|---|
| dee1ede | 228–243 | 240–267 | 319–353 | 336–362 | 280–291 | 97–114 | 13.0–14.3 | 842–882 |
| a881607 | 197–219 | 217–236 | 277–301 | 301–310 | 255–268 | 96–102 | 13.1–13.7 | 935–950 |

At this rate CPU is the same as before, and the median window's pairs come 69–86 after its totals.

## Against Kafka with Flink

The peer is three Kafka 4.4 brokers and a hand-tuned Flink 2.2 job on the same machine. Its code is in
[`peer/`](../peer/README.md); we were given it, and did not write it. It computes each result once; we compute it three times.

```sh
seed=9121   # to 9123
sed "s/\"seed\": 505/\"seed\": $seed/" workloads/everyday.json >/tmp/everyday.json
peer/run --workload /tmp/everyday.json --rate 2000000 --dedupe --fsync --warmup 40 --seconds 20
./tidemark bench workloads/everyday.json --nodes 6 --rate 2000000 --seed $seed
```

Commit e0fc3d2, timed alternately, three runs each, in the order shown. Both gave right answers in every run.

| | Tidemark | the peer | ratio of medians |
|---|---|---|---|
| totals final, p50 | 40, 114, 31 | 390, 524, 388 | 0.10 |
| totals final, p99 | 83, 253, **500** | 2,473, 2,563, 1,074 | 0.10 |
| pairs final, p99 | 204, 406, 534 | not timed apart | |
| acknowledgement, p99 | 38, 105, **2,073** | 1,969, 1,893, 969 | 0.06 |
| CPU s per million events | 2.75, 3.06, 2.84 | 5.08, 5.01, 4.69 | 0.57 |
| sustained | yes, yes, **no** | no, no, yes | |
| seconds that the cores waited for their host | 26, 229, 72 | 292, 293, 131 | |

- **The host was busy,** and the peer waited for it more than we did, so the ratios of times flatter us. The peer's
  best p99 on a quieter host was 729, on [another workload](#against-the-peer-on-steadyjson).
- **Our third run fell behind.** It refused 11.9 million copies as `overloaded`, which the client sent again, and its lag grew by 162.
  We have not found out why. Older code did the same in one run of three, before [writes were made direct](bytes-per-event.md).
- By the medians, the [first bars](#the-first-bars) still hold: totals p99 at most 300, half the peer's times, and 0.6 times its CPU.
  The third run **missed** the 300 and the bar for acknowledgements, and the second and third the bar for CPU (0.61 and 0.605).
- With only six clocks, much depends on which the seed draws. There were 5.7, 3.1 and 1.2 possible pairs for
  each true one, so the first run is **over** the bar of 5.
- The two p99s differ in kind: ours is the worst of 50 windows, and the peer's is over all results of 20 windows.

## Replay

**The bar is a million rows a second from CSV through one view. Four cores pass it on 5 million rows. A file of 1 million misses it, even on 32.**
These are whole commands in a checkout, on JDK 25, on an idle AMD EPYC with 32 cores, of which `taskset` chose four. Each figure is three runs.
Tests check `replay`'s answers. In the first table every run of 5 million rows gave the same 874 alerts, and the other runs were not checked.

```sh
bench/probes/payments.py 5000000 > payments.csv   # 85 bytes a row, a million cards, 31 days
./tidemark replay --sql bench/probes/card-velocity.sql --file payments.csv --time time --alerts alerts.ndjson
```

| Rows | Seconds on 4 cores | On 32 |
|---|---|---|
| 100: the first of that file | 0.4-0.6 | 0.6-0.7 |
| 1 million | 1.7-1.8 | 1.3-1.4 |
| 5 million | 4.3-5.0 | 3.0-3.1 |

A checkout's build makes a cache of classes for its own JVM. A release has none, and starts more slowly.

The rest was measured on a busy 2.1 GHz Xeon, with three cores pinned or `-XX:ActiveProcessorCount=8`, without that cache and with the JVM's default inlining, when the plain 5 million rows took 9.1 to 11.0 s on 3 cores.

| Rows | What differs | Cores | Seconds |
|---|---|---|---|
| 5 million | | 8 | 4.5-5.3 |
| 20 million | All from `payments.py`. Six runs | 3 | 16.9-27.3 |
| 20 million | | 8 | 10.1-10.8 |
| 20 million | `-Xmx160m`, for a file of 1.7 GB. The process peaks at 264 MB, and otherwise at up to 1.2 GB | 3 | 22.9 |
| 5 million | NDJSON (`--json`) | 3 | 9.2-13.0 |
| 5 million | `--rows /dev/null`: a line of JSON for nearly every row | 3 | 12.4-14.7 |
| 5 million | No order, and 4.9 million keys (`--shuffled --hot 0.5 --cards 100000000 --days 1`) | 3 | 9.0-11.0 |
| 5 million | `merchant-month.sql`: distinct cards over 31 days, by steps of 1 s | 3 | 9.4-12.0 |
| 5 million | Both of those. One merchant has half of the rows, and its window goes to disk | 3 | 13.2-14.4 |

[The journal](replay-speed.md) has the roofline, and where the time goes.

## Older figures

**All that follows was measured on older code,** and has not been repeated. The sections after the next were measured at 39d4feb or before.

## Since nodes can be replaced and clocks are narrowed

All with `--nodes 48 --per-process 4 --wan`.

`steady.json` with `--rate 1000000 --seconds 40` and seeds 7301 to 7303, timed alternately, three times each. The host was somewhat busy.

| p99, lowest to highest run | 39d4feb | 4a21367 |
|---|---|---|
| totals final | 413–423 | 258–282 |
| pairs final | 636–683 | 385–430 |
| one authorization's pairs | 598–635 | 297–337 |
| provisional totals | 294–304 | 293 |
| acknowledgement | 104–115 | 109–128 |
| CPU, s per million events | 14.1–15.1 | 14.4–15.5 |
| resident MB of a process | 1,271–1,275 | 1,768–1,781 |

| bar | measured | |
|---|---|---|
| **`everyday.json`, 1,000,000/s**, [three seeds](frontier-steps.md): totals 290 | 245–263 | met |
| pairs 380; one authorization's pairs 380 | 321–336; 284–299 | met |
| provisional totals 250 | 264–307 | **missed** |
| acknowledgement 100 | 99–107 | **missed** in one run of three |
| **`failures.json`, 500,000/s**, two runs, slowest window: a kill 650 | 606, 665 | **missed** in one |
| any other fault 800 | pause 606, 665; a widened clock 849, 513; the rest at most 438 | **missed** in one |
| a region cut off 800 | 1,647, 1,069 | **missed** |
| **`maintenance.json`, 500,000/s**, one run: every window 600 | 457 | met |
| **`attrition.json`, 500,000/s**, two runs: every window 2,000 | 27,220 and 24,588, [when twenty nodes return at once](catching-up-under-load.md); events were shed | **missed** |

## The first bars

| bar | measured | |
|---|---|---|
| **6 nodes, 2,000,000/s**: totals p99 at most 300 | 229 (224–324); 217 on the final code | met in three runs of four |
| and at most half the peer's | 229 against 1,311 | met |
| acknowledgement p99 at most half the peer's | 46 (38–63) against 965 | met |
| CPU at most 0.6 times the peer's | 2.27 against 4.88 s per million: 0.46 | met by the medians; the pairs were 0.43, 0.44 and 0.61 |
| A higher sustained rate than the peer's | we held 3,500,000/s where the peer did not, and 4,000,000 on a quiet host; the peer has never held more than 3,000,000 | met, [in single runs](#against-rate) |
| **12 nodes, 200,000/s**: totals p99 under 1 s | 208 | met |
| **48 nodes, 1,000,000/s, six regions**, p99: totals 600 | 401 (399–404) | met |
| pairs 750 | 669 (650–672) | met |
| one authorization's pairs 900 | 625 (602–633) | met |
| provisional totals 400 | 290 (290–298) | met |
| acknowledgement 100 | 94 (93–95) | met |
| with clocks within ±5 ms, totals 450 | 229 | met |
| a node killed, paused or slowed: 1.5 s | 885, 832, 499 | met |
| a region cut off: 2 s | 1,149 | met |
| CPU per event at most twice that at 12 nodes | 11.9 against 18.0 s per million | met |
| **24 nodes, 200,000/s**: every fault within 2 s | 1,111 | met |
| **400 nodes on one machine**: ready in 60 s, idle under 6 cores | 5.5 to 7 s, 3.1 to 4.5 cores | met |
| 1,000,000/s: totals p99 under 1 s | 544 (521–596) | met, but **missed** in [a fresh machine's first run](#400-nodes-on-one-machine) |
| the aim of 2,000,000/s | sustained, with totals p99 of 723 | met, in one run |
| **400 nodes on 400 machines, 2,000,000/s**: 1,500 messages/s, 100 connections, 100 KB/s of gossip | 1,164, 77, 58 | met |
| totals p99 600 | 469 | met |
| pairs p99 750 | 748 | met, narrowly |
| acknowledgement p99 100 | 101; 88 in an earlier run | **missed**, narrowly |
| a node killed, a region cut off: 2 s | 431, 1,185 | met |
| **Simulated, 400 to 4,000 nodes**: messages grow by at most 3.2 times, time to final by 15% | 2.5 times, 0.8% | met |
| **A hot merchant, 12 nodes, 2,000,000/s**: at most 3 GB resident | 2,784 MB | met |
| other merchants' p99 within 1.25 times steady's | 160 against 229, with [tighter clocks](#a-hot-merchant) | met |
| right on a quarter of the memory | right, and sustained | met |
| every page of its pairs within 100 ms | median 16, and the slowest of 115 took 92. On 8 crowded cores 3 of 460 were over; with `match_device`, 20 of 115 | met; **missed** with `match_device` |
| Flat over 20 minutes, with 100 million merchants | 667 MB resident in minute 3, 708 in minute 19; time to final 215 and 220 | met |
| A 10-minute stall at 100,000/s, in heaps of 768 MB: the backlog clears twice as fast as it grew | 7 times as fast | met |
| Offered twice its rate over HTTP, it still saves 80% | 96–120% of the same run's rate; 67–92% of the best rate that we saw | **partly** |

Some rows are reported elsewhere, with their causes: [400 machines](runs-on-separate-machines.md),
[the simulation](gossip-shape.md), [pages, the long run and the stall](stalls-and-memory.md).
So are [overload](overload.md) and [the gain over the baseline](baseline.md).

## Against the peer on `steady.json`

At d6c7a2e, with six nodes at 2,000,000/s, our totals p99 was 224–324 against the peer's 729–7,187, and our CPU
2.12–2.62 s per million against 4.28–5.30, in three runs on a host that grew busy. That workload's ids are hexadecimal,
which [we pack](bytes-per-event.md). [Where the CPU goes](where-the-cpu-goes.md) has the profiles.

### Against rate

![Time to final and to acknowledge against rate, for Tidemark and the peer](../docs/rates.svg)

The same commit and workload, with other rates: alternately, 60 s of load, one run each. The row
for 2,000,000 has the medians of those three runs. **The host was busy:** its other guests kept our cores waiting for 9
to 236 s a run, and the peer's, which needs more of them, for 73 to 339 s.

| offered | totals p99 | the peer's | acknowledgement p99 | the peer's | CPU s per million | the peer's | sustained |
|---|---|---|---|---|---|---|---|
| 2,000,000 | 229 | 1,311 | 46 | 965 | 2.27 | 4.88 | we in three runs, the peer in one |
| 3,000,000 | 225 | 6,811 | 34 | 5,815 | 2.09 | 3.51 | only we |
| 3,500,000 | 281 | 9,263 | 1,341 | 7,915 | 2.52 | 3.39 | only we, after pushing back on 7.9 million copies |
| 4,000,000 | 1,161 | 9,407 | 4,649 | 8,807 | 2.30 | 2.38 | neither: our lag grew by 243, and the peer failed its own check |

On another machine the peer did hold 3,000,000 for 40 s (p99 887), and failed at 4,000,000; it has not had a
quiet host at 3,500,000. On a quiet host, in runs of only 27 s, we held 5,000,000 twice (totals p99 246 and
255) and 6,500,000 once (262), where the code before had failed at 4,000,000. The most that a run of 60 s
held is 4,000,000 (f8f8e20, a quiet host: totals p99 566, acknowledgement p99 1,033, 1.80 CPU s per
million): [what limits it](bytes-per-event.md#the-limit-now).

## Six regions, before clocks were narrowed

With `steady.json --nodes 48 --per-process 4 --rate 1000000 --wan --seconds 30` at edbc420, totals p99 was 399–404, of which
200 was the clocks' uncertainty and most of the rest [distance](distance.md). CPU was 11.6–12.0 s per million.
With the same load on each node, `--nodes 12 --rate 250000 --seconds 25` took 18.0 at f8f8e20, and 12.4 at
2bb9dbc on another machine. We have not found out why they differ.

## Faults

```sh
./tidemark bench workloads/failures.json --nodes 24 --rate 200000 --wan                     # f8f8e20
./tidemark bench workloads/failures.json --nodes 48 --per-process 4 --rate 1000000 --wan    # f8f8e20
./tidemark bench workloads/failures.json --nodes 400 --per-process 25 --rate 300000 --wan   # 2bb9dbc
```

The slowest totals from 1 s before each fault to 10 s after it, which includes the node's return. These
spans overlap, so a fault can be charged with the first window of the next. One run each.

| fault | 24 nodes | 48 nodes | 400 nodes, `pace` 5, older code |
|---|---|---|---|
| kill | 1,106 | 885 | 4,122 |
| pause | 1,106 | 832 | 4,122 |
| wipe | 843 | 829 | 3,844 |
| clock jump | 547 | 499 | 695 |
| slow | 552 | 499 | 966 |
| clock freeze | 820 | 846 | 4,009 |
| rollback | 820 | 846 | 4,009 |
| clock drift | 479 | 443 | 601 |
| clock widened | 1,111 | 1,149 | 4,744 |
| region cut off | 1,111 | 1,149 | 4,744 |
| the slowest pairs of any fault | 1,118 | 1,204 | 4,745 |

At 400 nodes failures take far more than 2 s, since `pace` 5 makes them five times as slow to notice.

## 400 nodes on one machine

**These run at a raised `pace`,** which stretches every period and timeout so that a node fits in a
twelfth of a core ([why](four-hundred-on-one-machine.md)). [Real machines](runs-on-separate-machines.md) run at 1.

```sh
./tidemark bench workloads/steady.json --nodes 400 --per-process 25 --wan --rate 1000000 --seconds 35
./tidemark up --dir /tmp/big --nodes 400 --per-process 25 --wan --detach
```

| rate, at `pace` 5 | commit | totals p50 | totals p99 | pairs p99 | acknowledgement p99 | cores | sustained |
|---|---|---|---|---|---|---|---|
| idle, 15 s after `up` | 50995f3 | | | | | 4.5 | |
| 1,000,000, three runs | edbc420 | 489, 471, 489 | 596, 521, 544 | 1,428, 1,420, 1,436 | 339, 256, 267 | 21 to 22 | yes |
| 1,000,000, a fresh machine's first run | f8f8e20 | 1,120 | **8,667** | 10,731 | 5,128 | 25 | **no** |
| 1,500,000, its second | f8f8e20 | 514 | **1,247** | 2,220 | 1,848 | 23 | yes |
| 2,000,000, its third | f8f8e20 | 540 | 723 | 1,470 | 406 | 23 | yes |

**A fresh machine's first run misses the bar,** in three tries of three: p99 was 2,988 with older code,
8,667 above, and 3,937 after we had touched 64 GB of memory first. The cluster falls behind at once and
then catches up, with every answer right. The cores waited 50 to 200 s for their host in those tries, and 1 to 5
in the three good runs; we do not know what the host was doing. Otherwise the shared disk and the kernel are
the limit: the slowest node's sync took 55 to 105 ms, against 2 at six nodes. The busiest node has 66
connections, and about twice that in its first 10 s.

**As 400 processes** (`--per-process 1 --seconds 20`, 50995f3, one run each) they were ready in 42 and
44 s, with at most 96 MB resident each and about 32 GB in use on the machine. With `--rate 1000 --set
pace=10` every answer was right and totals p99 was 406, on 20 cores. With `--rate 20000` at `pace` 5
they did **not** keep up: they used 25 cores and saved 455 events a second.

## A hot merchant

```sh
./tidemark bench workloads/hot-merchant.json --nodes 12 --rate 2000000
```

| one run each | commit | other merchants' totals, p50 / p99 | the hot partition's pairs, p99 | peak resident, MB | CPU s per million |
|---|---|---|---|---|---|
| hot, while pages were read | f8f8e20 | 112 / 160 | 314 | 2,784 | 3.36 |
| `steady.json`, 35 s | f8f8e20 | 214 / 229 | | 1,465 | 3.58 |
| hot | 2bb9dbc | 111 / 123 | 286 | 2,769 | 4.07 |
| `steady.json`, 35 s | 2bb9dbc | 211 / 222 | | 1,834 | 3.99 |
| hot, earlier | 4b85e48 | 113 / **563** | 608 | 2,559 | 3.81 |
| `steady.json`, 35 s, earlier | 4b85e48 | 216 / 256 | | 2,069 | 5.38 |
| hot, 35 s, `--set memory_mb=250` | 4b85e48 | 109 / 118 | 305 | 1,728 | 4.77 |

The run at 2bb9dbc counted 949 billion possible pairs exactly. The clocks account for 100 ms in this workload
and 200 in `steady.json`, which flatters the ratio; beyond that, p99 was 23 ms against 22, and 60 against 29
in the run in which pages were read.
The earliest run missed the bar. Collections were then pausing on the first touch of new heap, and since
84ed4ad `bench` touches the heap before the load. 250 MB is our estimate of a quarter of what the run needs.

## Straddling

| clocks | events that straddle an edge | filed outside their true window |
|---|---|---|
| 200 ms apart, 400 nodes | 13.4% | 5.0% |
| 200 ms apart, 48 nodes, three runs | 12.6–14.9% | 4.9–5.9% |
| within ±5 ms, 48 nodes | 0.7% | 0.3% |

In every window of these runs, the sum by true time lay between `sum_low` and `sum_high`, and the number
of true pairs between `certain` and `possible`.

## What TLS costs

`steady.json --nodes 12 --rate 200000 --seconds 25`, commit 2bb9dbc, one run each:

| | totals p99 | acknowledgement p99 | CPU s per million |
|---|---|---|---|
| plain | 208 | 24 | 21.2 |
| `--secure` | 212 | 25 | 24.1 |
