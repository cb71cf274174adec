# One estimator of delay

## The problem

Five classes each split a message's time into distance and a wait, and each had its own rule for when distance may grow.

| Class | Its baseline | When that rose |
|---|---|---|
| `TransitWait` | The quickest message | By 0.5 ms a second, or after 10 s above 200 ms |
| `StreamReceiver` | The quickest of the same messages | By 1 ms a second |
| `InboundWait` | A second one, on top of that | After 10 s above 100 ms |
| `OwnDelay` | The cluster file's round trip | Never |
| `LinkDelay` | The quickest round trip | Never |

So [a longer route got events refused](bugs/longer-route-gets-events-refused.md), and [a suspended machine put others out of work](bugs/nodes-stay-out-after-faults.md).

## The options

Forgetting is easy. The hard part is that back-pressure holds a queue at about 100 ms on purpose, for as long as a flood lasts. An estimator that takes this for distance lets the next 100 ms in on top.

Six simulated nodes got 3.9 million events a second for two minutes. Three others got 200,000 a second, routes 145 ms longer, and then a surge. Each figure is one run.

| Rule | The flood: median totals of each 20 s, ms | The route: refused 10 to 40 s after the surge |
|---|---|---|
| The five old ones | 528, 454, 488, 539, 638, 518 | 924,000 |
| The least time of the last 8 s, as in BBR but without its drain | 531, 493, 429, **620, 722, 849** | 0 |
| **The same, but only if that time is a floor** | 534, 443, 642, 626, 387, 572 | 0 |

The plain minimum creeps by about 100 ms in 20 s, once the flood has settled.
BBR's drain was not built. All homes would have to cut their intake in the same moment, which needs a common clock and one more controller, and refuses events that could be saved.

## The choice

A queue adds up the difference between its load and its service, so it can't stay level: one percent moves it by 10 ms in a second. Distance does stay level.
`DelayEstimator` keeps each second's quickest time. If two thirds of the last eight lie within 4 ms of their least, that is the new distance. Any quicker message lowers it at once.

**A wrong guess:** that a floor may be wider by a sixteenth of the rise, to allow for jitter. The table's last row has that rule. Behind narrow links, a well-steered queue of 250 ms stayed within 17 ms, and passed for distance 17 times in 72 s, counting deeper ones. With a fixed 3 ms none did.

`ReturnToNormalTest` draws a lasting change of delay and then a fault, and requires that no event is refused and no node is impaired 30 s later. It found a sixth baseline at once: [a lane's leader went by the cluster file](bugs/longer-route-keeps-a-lane-from-its-home.md).

Streams, the notes of a lane's commits, a lane's echoes and gossip's round trips all use the estimator. `InboundWait` and `OwnDelay` only take the least of its results over several peers, and `LinkDelay` is a part of `OwnDelay`.

**Another:** that the check of a node's own link could wait for a floor. When all routes grew longer and jittered, the last node to forget seemed worse than the others, and stepped aside over 30 s later.
Taking the first 300 ms for distance at once was wrong too: finals took 467 ms beside one slow link, where `ImpairedFinalsTest` allows 327. So a rise counts there for 10 s at most, after which a node without neighbours takes 300 ms of it for distance.

## Its limits

- A queue that something else holds level, such as another program's transfer, counts as distance. Refusing events would not shorten it.
- A path whose delay wanders widely for good, and never comes back down, has a floor only by chance.
- A node whose round trips to its own neighbours stay long, or those to all peers 450 ms longer, is still judged by the cluster file. That is a fault which lasts, and the node stays out until it ends.
