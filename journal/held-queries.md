# What open queries cost

**The problem.** With 3,000 long polls on each owner of one partition, for the changes of a key that never changes, a `read`
token delayed that partition's finals by 85 s, within every limit (from an outside review, not our own; we then measured 83 s).
Each poll set a timer every 40 ms, and each timer went over all polls. The limits counted what a client holds, and assumed that
holding costs nothing.

## Before and after

Three real nodes with TLS and 2 GB heaps. One token opens the polls once, on each owner of one partition, and waits. Another sends
events and reads each whole window. The figures are its times to final, median and worst, from one run each on a shared and at
times overloaded machine. Without the polls, the medians were 0.06 to 0.19 s.

| The polls on each owner | Before | After |
|---|---|---|
| 3,000 for the changes of an absent key (252 KB in all; 40 windows) | 83.31 s, 102.32 s | 0.07 s, 0.11 s |
| 10,000 of those | not run | 0.07 s, 0.10 s |
| 9,000 for the changes of a tiny share of the keys, while 30,000 keys get events (15 windows) | not run | 0.14 s, 0.21 s |
| 9,000 for one key's finals of the same window, under that load | 0.13 s, 1.17 s | 0.12 s, 0.35 s |
| 12 for the finals of 100,000 named keys, under that load | 0.41 s, 7.33 s | 0.13 s, 0.21 s |

## The options

1. **Let each timer look at its own poll only.** That ends the square. But every delivery of events would still go over all open
   queries, each idle poll would read its rows 25 times a second, and a window's end would have all of one token's polls answered
   before the next token's: in `IdlePollsTest`, the other token's answer came 5,001st.
2. **Index idle polls by key,** so that an event wakes only those that want it. Shares of the keys would need an index of intervals,
   each named key would take more memory, and every changed row would be looked up. We did not build it.
3. **Chosen: sleep, take turns, and pace.** A query that waits for a frontier or a window sleeps on a `ThresholdWaiters`, which is ordered by
   threshold. All work on queries is done in turns between tokens, in slices of 1 ms. Polls that can only look again after any event
   (for changes, or for an id that has not come) pause for longer the more their token's idle polls read. So their work in a second
   has a bound that depends neither on their number nor on the rate of events.

The price is that a token with over about 1,000 idle polls on one partition hears of provisional changes later: after 0.5 s with 10,000.

## What else grew

We read through everything that a client can hold.

| Held | The work was | Now |
|---|---|---|
| A filter with named keys | a search of the whole list for each row that matched; a look-up of each name in each open window | a hash set; the shorter of the names and the rows |
| Idle polls for changes with pairs | a job on the worker at each look | none unless a wanted key has changed |
| Look-ups that wait for their event | a probe of the table of ids for each, at each step of the frontier | paced like idle polls |
| Look-ups that wait for news from every lane | a pass over the feeds for each, every 20 ms: 50,000 a second for 1,000 | two for each partition, every 20 ms |
| Holds | a pass over all of them for each new hold and each step of the frontier: 16.8 million looks to place 4,096 | kept in order, and counted |
| A subscription | three passes over its partitions for each partition's answer | a few for each window |

The filter and the subscription have no test that counts their work, since nothing outside them can see it. The filter's effect is the
last row of the first table. The subscription's was found by reading, and not measured. In pages of pairs, leases and the queues of
connections we found nothing.

## What remains

- A poll for a few keys' finals reads the window's whole block, so streams cost their number times the keys in a window. That is paid
  once for each answer, in the token's own turns. An index of each block would end it, and take memory from every owner.
- A request that meets a limit goes over the connections that hold that resource, to find one to close. That is paid for each
  refusal, and not while a client only waits.
