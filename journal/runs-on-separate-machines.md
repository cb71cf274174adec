# Results on separate machines

These runs are on virtual machines (4 GiB a core, JDK 25) in six regions, with the round trips of `workloads/regions.json` put on
their network, and the load generators on machines of their own. The machines' clocks were set to one another before each run.
[The journal](real-machines.md) has the earlier, worse runs.

The machines' traffic goes through tunnels that use their own cores, often more than the node does.
Their processors differ by up to a factor of two, and a sync takes under a millisecond.

A window's time runs from its end until its last subscriber has the final result. Times are in ms, and two with a slash are
those of the window's totals and of its pairs. *Calm* means without faults, and a *bar* is the target that was set for a figure.

The newest runs have pages of their own: [three on 400 machines](fleet-with-hubs.md), and [half an hour of faults on 30](soak.md).

All sections below are of older releases, with three holders.

## 400 nodes with faults

The workload is [`everyday.json`](../workloads/README.md), with one node to a machine with two cores, 12 generators, and `--slack-ms 2`, which widens
each clock's bound to cover its machine's own error. There were two runs, with different
seeds and machines: A at commit 797d6cc, and B at e0fc3d2. Every result of 1.4 billion events was checked, and was right.
Commit dee1ede is the code from before [snapshots](../docs/internals/storage.md#how-an-owner-catches-up). Its figures were measured from outside, and are not our own.
Virginia is the region with the most load.

| The median window | dee1ede | A | B | bar | |
|---|---|---|---|---|---|
| in calm, from 30 s after the load began | 251 / 379 | 228 / 276 | 236 / 309 | 230 / 275 | **missed**, but for totals in A |
| from 10 s after one node has gone | 280 / 590 | 227 / 278 | 242 / 297 | 240 / 290 | met in A, **missed** in B |
| from 10 s after Virginia has gone | 420 / 930 | 278 / 338 | 273 / 371 | 310 / 350 | met, but **missed** for pairs in B |

| The slowest window | dee1ede, totals | A | B | bar | |
|---|---|---|---|---|---|
| in calm, of 58 windows in A and 70 in B | 386 | 317 / 355 | 283 / 338 | 260 / 330 | **missed** |
| a node is killed | 502 | 416 / 431 | 360 / 410 | 650 | met |
| a node is paused for 4 s | 628 | 780 / 789 | 573 / 581 | 650 | **missed** in A, met in B |
| Virginia's 67 nodes are killed | 8,520 | 855 / 865 | 700 / 922 | 1,000 | met |
| four more nodes are killed, 12 s apart | | 652 / 652 | 644 / 692 | 1,000 | met |
| all 71 return at once | 4,093 | 320 / 475 | 593 / 655 | 1,000 | met |
| us-west's 67 nodes are cut off for 14 s | 2,613 | 1,000 / 1,000 | 1,193 / 1,235 | 1,000 | **missed** in B, and at the bar in A |
| that cut heals | 2,706 | 597 / 638 | 676 / 691 | 1,000 | met |
| eight nodes are added | 1,571 | 796 / 796 | 354 / 421 | 1,000 | met |

| Other figures | A | B | bar |
|---|---|---|---|
| Attempts to save an event that were refused as `overloaded`, for each 1,000 events, over all faults | 0.07 | 0.03 | 1 |
| Attempts refused as `unavailable`, likewise. Producers resend both kinds | 3.0 | 0.4 | |
| Changes of a lane's leader, over all faults (1,110 at dee1ede) | 369 | 356 | |
| From sending an event to its receipt, in calm, p99 | | 99.7 | 100 |
| Provisional totals in calm, p99 | | 278, which **misses** | 250 |
| Peers of the busiest node in calm | 149 | 146 | 200 |
| The same while nodes return; while nodes are added | 243; about 400 | 252; about 400 | |
| CPU of the nodes over all faults, in s per million events | 43 | 56 | |

B's machines were slower throughout, and its events' timestamps, which are intervals, were wider (19.7 ms against 14.1). Pairs wait longer for wider ones.
Cold processes are slower: from 10 to 24 s after the load began, the slowest window took 613 ms in A and 314 in B.
The loss of Singapore was not tried on these machines. [The journal](a-lost-region.md) has the causes of the misses.

## 48 nodes, 240,000 events/s

`everyday.json` at commit 2f63086, two cores each, one run. The median window in calm took 210 / 259.

| Fault | Slowest window | |
|---|---|---|
| Three planned restarts, in Singapore, London and us-west | 245 / 290, 263 / 287 and 427 / 436 | The bar is 50 more than in calm. It was **missed** narrowly in London, and widely in us-west |
| A node is killed, and returns empty 3 s later | 484 / 493 | |
| A node is paused for 4 s | 572 / 578 | |
| 0.05% of packets are lost for two minutes | 318 / 338 | No lane changed its leader in those 1.6 node-hours |

A second run, at commit 5dc6bce, had the faults of `failures.json` but for its cut, and then lost Singapore. The bar for each of the former is 800.

| Fault | kill | pause | wipe | clock jump | slow node | frozen clock | rollback | clock drift | widened clock | Singapore killed |
|---|---|---|---|---|---|---|---|---|---|---|
| Slowest totals | 396 | 537 | 369 | 297 | 374 | 336 | 408 | 393 | 197 | 437 |
| Slowest pairs | 398 | 539 | 378 | 341 | 417 | 381 | 412 | 526 | 256 | 449 |

From 10 s after Singapore had gone, the median window took 203 / 236. Every answer of both runs was right.

The next two sections are from older code, with `steady.json`.

## 100 nodes, 500,000 events/s

Commit c4d381c, two cores each. The power of all 100 was cut at once, and they were started a second
later. Nothing saved was lost, the slowest window took 7.4 s, and windows were normal 8 s after the cut.

## Every fault, on 24 virtual machines

Commit f8f8e20, 18 nodes with one core each and six generators, real clocks with a bound of 50 ms,
60,000 events/s for 310 s. The usual window took 310 ms.

| fault, in this order | slowest totals, ms |
|---|---|
| one machine's power cut, and its node started 5 s later | 957 |
| tokyo cut off both ways for 10 s | 800 |
| all that london sends to other nodes lost for 10 s | 681 |
| one disk held to 20 operations a second for 12 s | 406 |
| one system clock an hour ahead for 8 s, then an hour behind | 306 |
| the link between two holders of a lane broken for 35 s | 316 |
| meanwhile, the power of all 18 cut at once, and the nodes started 1 s later | 10,971 |
| one machine destroyed | 616 |
| its empty replacement catching up, under the same name and address | 780 |

`bench` found nothing wrong, lost or doubled. `audit`, on copies of the 18 folders, replayed 18,474,939
events, and all 8,689,881 stored finals matched. Finals resumed while the link was still broken; without a
broken link, older code resumed after 6.8 s. At this rate few writes are large enough to bypass the page cache.

## On your own machines

Host `i`, from 0, belongs in region `i mod 6`, and so does generator `I`. Keep their clocks within a
few milliseconds, or add `--slack-ms` to `cluster-file`.

```sh
# On every machine, with the hosts' names in hosts.txt, one to a line.
./tidemark bench cluster-file workloads/steady.json --hosts "$(paste -sd, hosts.txt)" \
    --data /var/tidemark --out cluster.toml
# On each node, with its own name.
./tidemark node --config cluster.toml --name virginia-0 --insecure
# Once, beside cluster.toml, when all nodes run.
./tidemark found --dir .
# On each of 12 generators, with its own I, and one START for all, such as $(($(date +%s) + 60)).
sysctl -w net.ipv4.tcp_congestion_control=cubic
./tidemark bench workloads/steady.json --seconds 310 --cluster cluster.toml \
    --part $I/12 --start-at $START --out $I.part
# Anywhere, with all the files. It took under three minutes on eight cores.
./tidemark bench merge --windows windows.csv *.part
```

For the runs on 400 nodes above, use `everyday.json`, and add `--slack-ms 2` to `cluster-file`.
For 100 nodes, add `--rate 500000`. For real clocks, make the file with
`./tidemark init --dir D --insecure --clock-bound 50ms --hosts ...`. Inject faults by your own means,
look up their times in `windows.csv`, and run `./tidemark audit --data FOLDER...` on copies of the
data folders.
