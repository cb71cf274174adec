# Gateways as processes

How does a gateway reach nodes, pass reads on, and stay less trusted than a node? [gateways.md](gateways.md) has the stamping. This page has what is around it, and the first real runs.

## The choices

The alternatives were reasoned about, and not built.

| Choice | Instead of | Why |
|---|---|---|
| A link goes to the node's client port, and starts with four bytes in clear, before mutual TLS | The peer port | Nodes trust whoever passes there, and a gateway needs the client port for reads anyway |
| The same | Optional client certificates on the client port | Browsers would ask their users for one |
| A gateway's certificate is only a server's, and nodes judge it as such when it calls | A name with a prefix, alone | A peer of any name may show a layout, and 0.3.0 knows no prefix. This way TLS itself refuses |
| The same | A second authority | Clients would need two, or each gateway two certificates |
| Nodes tell gateways their tokens' hashes, and judge each batch's token again | Tokens in each gateway's file | Removing one would take 400 edits |
| A Java client names a node in its hello, and the gateway passes the bytes on | A gateway that understands reads | Hedging, mirrors and holds work unchanged, behind any load balancer. It costs a connection for each node that is asked |
| HTTP reads end when their node's link falls silent | A timeout | A read may rightly wait for an hour |
| Gateways are listed in a file of their own | The cluster file | Nodes would read it, and gateways would look like members |

A token's share of memory and connections holds at each gateway, and not across them. A node's leases belong to connections, and one link carries many tokens. Back-pressure still slows all gateways.

## One machine

An idle machine of 32 cores, `--wan`, no TLS. The two shapes ran in turn, three times each, for 40 s of which the last 30 count. Times are p50/p99 in ms, and over 30 windows p99 is the worst.

```sh
./tidemark bench workloads/everyday.json --rate 1000000 --seconds 40 --wan [--gateways 400 --nodes 18]
```

| | Saved a second | Shed | Totals | Pairs | Receipts | Stamps | CPU s per million | Of that, gateways | Stamped again | Pairs missed |
|---|---|---|---|---|---|---|---|---|---|---|
| 400 nodes, 0.3.0 | 139,000 | 11 million | 2,066/13,628 | 2,044/13,687 | 27,853/31,162 | 29/79 | 179 | | | |
| | 814,000 | 0 | 1,505/4,150 | 1,536/4,170 | 12,812/17,220 | 26/64 | 32.6 | | | |
| | 746,000 | 980,000 | 1,702/4,800 | 1,830/5,664 | 14,066/22,659 | 27/91 | 36.9 | | | |
| 400 gateways, 18 nodes | 1,001,000 | 0 | 220/315 | 323/420 | 113/193 | 16/24 | 16.9 | 4.9 | 0.104% | 0.93% |
| | 1,010,000 | 0 | 204/334 | 296/448 | 107/202 | 15/23 | 16.4 | 4.7 | 0.099% | 0.86% |
| | 1,000,000 | 0 | 197/235 | 276/342 | 101/141 | 15/23 | 16.0 | 4.8 | 0.023% | 0.17% |

No answer was wrong in any run. The machine's host kept its cores waiting for 444, 21 and 15 s in the nodes' runs, and for 60, 31 and 1 s in the gateways'. The quietest of those has the best tail.

- **Gateways hold the load, and 400 nodes do not.** Their stamps are narrower too, but the nodes were starved. The `bench` of 0.3.0 does not count missed pairs.
- **Two aims are missed.** Totals were to take 200 ms at p99, and CPU was to be 0.4 times that of 400 nodes. It is 0.43 to 0.52 times that of their two better runs.
- These runs are short, so 26 JVMs were still compiling. Windows got quicker throughout. How much of the CPU that explains was not measured.
- The median window waited 14 ms for clocks, 8 to 14 for batching and the sync, 130 to 141 on its way to a relay, 9 to 12 to an owner, 1 to 11 for computing, and 15 to 36 for delivery.

## A third of the gateways fail

On the same machine and load, `gateway-failures.json` was cut to 37 s: 133 gateways are killed at 15 s and started at 20, and another 133 are paused from 31 to 34. Two near commits ran in turn, three times each.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Slowest window around the kill and the start, ms | 713 | 231 | 237 | 231 | 291 | 324 |
| Around the pause, ms | 312 | 222 | 219 | 242 | 231 | 277 |
| Receipts at p99, ms | 2,746 | 197 | 189 | 186 | 340 | 453 |
| Pairs missed, % | 3.4 | 1.2 | 1.1 | 1.2 | 2.3 | 2.5 |

Nothing was shed, and no answer was wrong. **The first run misses the aim of 400 ms.** Its slow window ended as the kill began, while the cluster was still working off the backlog of its cold start.
That start also had 1.1 million copies refused as `overloaded` in the first run, and 58,000 in the last, where a window before the faults took 547 ms. A paused gateway's producers wait 500 ms before they turn to another, which is likely where most pairs are missed.

## What one gateway costs

Three gateways shared one core of a very busy machine, with TLS. Each got 125 batches of 40 events a second. Figures are shares of a core.

| Flags | 15 to 50 s | 50 to 85 s | 85 to 120 s |
|---|---|---|---|
| The defaults | 11.1% | 6.0% | 4.6% |
| Only the quick compiler | 8.9% | 8.5% | 8.3% |

We guessed that the optimising compiler would not pay at so light a load. It does after a minute, so it stays on. In another run a gateway's process took at most 190 MB.

A warm gateway wakes 225 times a second, and its profile is flat. So the cost follows batches and slots, and hardly events. 400 such gateways would take 18 cores, or 9 CPU s per million at 2 million a second.
That is more than the whole cluster's aim, so on separate machines **the aim of 8 is unlikely to be met** without fewer wake-ups. Gateways that shared processes on the idle machine took 1.2% each, without TLS. [It was not met.](a-gateways-cost.md)

## A second reading

**One wrong answer.** Events name added fields by position, and a gateway judged those by its own layout, which lags its node's. We emptied a cluster that had the column `card`, kept sending cards, and added `country`.
Eight events that were on their way were saved as countries. An accepted loss can take a column away too. Now each batch carries the fields that its writer meant, and the node judges them in the turn in which it takes the batch. `GatewayFieldsTest` failed before.

Nothing else was wrong in these runs. All had TLS, and a very busy machine.

| Tried | Result |
|---|---|
| `grace` and own stamps, while one gateway was paused for over a horizon and another's clock jumped twice. Nodes were paused, stopped, and then all killed | Of 3,047 saved events none was lost or counted twice, and each stamp met its call |
| `send --time` and `tail` through a gateway whose node was killed | 400 of 400, and each window once |
| Skewed keys at four times what three cores take, with a node and two gateways paused | No wrong answer in 11 million events. Most were shed or had no receipt in time. A process of three gateways took at most 193 MB |
| A client of 0.3.0, and a gateway with another cluster's id | Each is refused, and told why |

Forty further seeds with five gateways each passed. Power was cut only in the simulation, where a gateway's receipts are held against logs. The node gives them from the same callback as a client's, which are held against synced disks.

One suspicion proved right later: [a backlog of expired events ended a gateway's link](bugs/refusals-end-a-gateways-link.md).

Another was wrong. A node's own HTTP call does not check the fields that it read a body by, and need not. Within one run of the engine the layout only gets longer (`Layout.upTo` refuses any other history), and a statement only appends fields.
A column goes only with a disk or a process, and a call that was read before an engine restarts is left with that engine's stopped loop. This was found by reading: no test could be made to fail.

## Questions that only separate machines can answer

On one machine, 18 nodes, 400 gateways and the generator take 20 of 32 cores at half of the target's load. Gateways share threads there, and distance is added above TCP.

1. Do 18 nodes of eight cores, behind 400 gateways of one, give totals within 190 ms at p99 at 2 million a second, with TLS? The same nodes gave 216 ms when producers sent to them.
2. Are under 0.1% of events stamped again, when each gateway has its own machine and a hub's network card is busy? The simulation says no.
3. What does a gateway cost alone on a quiet core?
4. Does a node's default heap, which starts at 1 GB, do as well as the fixed 12 to 20 GB of those earlier runs?

The smallest cluster for these has 18 nodes, 400 gateways and 18 generators. [Benchmarking](../docs/internals/benchmarking.md#on-many-machines) has the commands.
