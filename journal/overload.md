# Overload

This is the first design. [Steering by the wait](steering-by-the-wait.md) has replaced its detector and its throttle.

The bar: at twice the highest sustained rate, the cluster still saves 80% of that rate.

To have a capacity that can be exceeded, the six node processes of a `bench` run were pinned to three
cores (`taskset -acp`), with the generator on others. The machine was busy with other work, and the
JVMs' compilers still took 0.8 of the three cores after 50 s, so the rates say nothing about speed.

## The collapse

`bench workloads/steady.json --nodes 6 --rate 300000 --seconds 30` saved 91,000 events/s, refused 50
million copies and lost its lanes' leaders again and again. Finals took 25 s, and two million events
were still waiting 30 s after the load had ended. There were three causes.

- **Tries grew with the backlog.** Each waiting batch was sent again every 100 ms, so the further
  behind the cluster was, the more it was sent. A back-off for each batch only changes the factor.
- **Owners complained too late.** They went by how far their *feed* lagged, and a feed lags only
  once 16 MB are queued behind it, which was seconds of work.
- **The door was open or shut.** News of congestion takes most of a second to come back, and in that
  time an open door lets in a client's whole backlog.

## What we built

- `client.InFlightLimiter` limits the bytes that each node owes a client: halved on a refusal or a late
  receipt, grown with each save. The rest waits in the client in one line, oldest first. An ordinary
  failure still follows the resend rule, because the other nodes have room.
- `route.OverloadDetector` goes by time: over 300 ms of fed work is queued, and the owner is not gaining on the clock.
- `ingest.IngestThrottle` is a token bucket that exists only after congestion. Its rate is 0.7 of what the
  node has lately taken while queues drain, and from 1.05 of it upwards afterwards.
- A batch that is refused as `overloaded` is counted, but not judged event by event.
- `bench` counts what the client gave up as `shed`. That fails a run, as missing and not as wrong.

## Figures

`steady.json` with `"rate": [[0, 200000], [15, 1400000], [20, 2000000]]`, 55 s, the first 25 not
measured, `--nodes 6`, one run each. Every answer was right in all of them.

| offered | saved | sustained | totals p99 | largest process |
|---|---|---|---|---|
| 300,000 | 299,900 | yes | 0.4 s | 1.2 GB |
| 350,000 | 303,100 | no | 1.6 s | 1.8 GB |
| 400,000 | 439,600, clearing the ramp's backlog | no | 2.1 s | 2.1 GB |
| 450,000 | 353,200 | no | 1.1 s | 2.4 GB |
| 600,000 | 261,700 | no | 3.8 s | 2.3 GB |
| 600,000, later, on the finished code | 560,500 | no | 2.1 s | 2.8 GB |
| 700,000 | 317,900 | no | 2.4 s | 1.9 GB |

So at twice the highest rate that we saw sustained, the worse run saved 87% of that rate. Capacity
moved a great deal with the machine's other work and with how far the compilers had come, and the
sustained rate was not measured again for the better run. The first, fourth and fifth rows are from before owners dropped
a copy that a doubled feed brings again without allocating.

## Over HTTP

Six nodes on three cores, and on two others a sender that keeps to its schedule, in batches of 200, and never resends.
It counts receipts that come within 2 s. It does not check results.

```sh
taskset -c 0-2 ./tidemark up --dir /tmp/flood --nodes 6 --port 12500 --set keep=30s --detach
taskset -c 3-4 java bench/probes/HttpLoad.java 12500 6 200 100000x8 300000x12 450000x15 550000x15 650000x15 1300000x30
```

At first, nodes that held about 500,000/s saved 354,000 to 520,000 of 1,000,000. Reading and writing JSON took 31% of
the processor, over half of it for events that were refused. Writing a batch's shared receipt only once was not enough.
Now `RefusalBudget` lets a node give receipts for 2 MB of refused JSON a second. Beyond that it refuses whole calls,
unread, with a 503. Three runs each, alternately, in events saved a second:

| | offered 650,000 | offered 1,300,000 | the second against the first |
|---|---|---|---|
| every refusal gets receipts | 637,000; 545,000; 486,000 | 421,000; 484,000; 361,000 | 66%, 89%, 74% |
| with the budget | 526,000; 481,000; 481,000 | 630,000; 565,000; 463,000 | 120%, 118%, 96% |

The first column flatters the ratio, as the compilers were still at work then, and capacity moved with the machine's other
load. The most that we saw sustained was 686,000, in a longer run on the same code, which then saved 570,000, 539,000 and
881,000 of 1,200,000. Against that rate the three runs saved 92%, 82% and **67%**. So the bar is met against each run's own
rate, but not in every run against the best. The frontier was under half a second behind at the end of each flood.

## What failed

- The first throttle cut its limit by a share of the *last* 300 ms, as TCP does. But a congested node
  takes almost nothing, so each cut went to the floor, and the climb back overshot. On four cores,
  offered 1,000,000, the saved rate swung between 56,000 and 829,000 with a mean of 363,000. With a
  two-second mean as the base, the mean was 574,000.
- With one deadline for first tries and resends, a line that is always full sends each batch at its
  last moment, so any mishap ended as `Unknown`. A first try now needs 3 s in hand.
- The first `OverloadDetector` took each pause in a catch-up for overload, and halved intake after a stall. See
  [stalls-and-memory.md](stalls-and-memory.md).

## What is left

On starved cores a collection took 200 to 450 ms, which is longer than a feed's or a lane's patience.
The overloaded runs had over 300 detours and 33 to 43 takeovers each, and owners were fed a fifth to
a third of their events twice. Patience that stretches with load would win that back.
