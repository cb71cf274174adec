# Fresh reads

**The problem.** A view is computed from final windows, a round at a time, so it lacked a payment for 816 ms at the median. Under a limit of three payments, a scorer let through 5 to 11 that were 100 ms apart.
The aim was 30 ms from a payment's arrival to a read that has it, and 10 ms for a read of five views, 20,000 times a second, beside 500,000 events a second.

## Who holds the last second

A card's payments lie in all partitions, and its stored steps on the owners of one.

| Option | Verdict |
|---|---|
| Sources push provisional partials every 10 ms, and receivers drop them when the final ones come | Not built. An earlier copy can take an event away, so it needs retractions, and a way to start again when a source changes. It adds 10 ms, and costs as much whether or not anybody reads. A receiver also can't tell whether a given id is in a partial |
| The client asks every partition, and adds up | Not built. Clients would need the views' arithmetic, and a busy key's distinct values |
| Scan the open pages for each read | Kept only for when memory is short. A partition has about 60,000 events in a second at this load |
| **The key's owner asks every partition for the key's tail, and each keeps an index while it is asked** | Sources keep nothing for a reader, so any owner will do, and a failure needs no recovery. The price is one more hop, and work that grows with reads times partitions |

## Counting each event once

Three things meet in a result: the store, the tails and the event in hand.

- **Store and tails.** A store has a different position in each partition, since a long step takes whatever has come. A job that is adding to it shows half of a round. So each job ends by publishing its positions, and readers leave out later runs, which no merge may take until then.
  Waiting for the job instead would have added its 15 to 37 ms ([measured before](live-views.md#measured)) to some reads in every second. If the store moves on while tails are on their way, their first pieces are dropped.
- **Tails and repeats.** A verdict on a copy can change until the frontier passes it. The index has an entry for every copy, and compares each page's marks with those that it saw last. Marks are copied on the partition's loop: a job that read them live could see both copies of an event count, or neither.
- **The event in hand.** Its own partition looks it up in the same turn in which it gives the pages. That answer also covers the store, as long as the source's frontier has passed the store's position. A source that is behind refuses.

The index reads only the pages that queries read, so the way of an event through an owner has no new step.

## Which window is open

By the owner's clock alone, a payment that a faster clock has just stamped could lie beyond the window's end, and a limit would miss it at each edge. So an event that is filed in a later step opens that step for its key.

## What a read costs

`bench/probes/ViewSteps.java` has one partition of eight at 500,000 events a second, [run as before](views-with-full-windows.md) for 690 s. It then reads 833 payments' keys a second, which is one owner's part of 20,000.
These are µs of CPU for the stored part of one key, mean and p99. The machine had a load of 30 to 100 on 32 cores. Both runs timed the first way beside their own, and the column has the first run and then the second.

| View | Read afresh from its runs | Keys that are read again keep sliding totals (`KeptKey`) | And the runs' indexes stay in memory (`KeptIndexes`) |
|---|---|---|---|
| `merchant_minute` | 321, 540; 288, 419 | 159, 498 | 102, 325 |
| `merchant_refunds` | 190, 281; 187, 278 | 107, 239 | 85, 208 |
| `card_testing` | 433, 2,425; 413, 2,311 | 67, 235 | 57, 213 |
| `card_spree` | 251, 441; 235, 350 | 183, 389 | 146, 262 |
| `card_day` | 228, 391; 207, 302 | 178, 371 | 110, 203 |
| All five, mean | 1,423; 1,330 | 694 | 500 |

The kept way ran second on each key, so it found the blocks in the processor's cache. Cards are seldom read twice, so that is probably most of their gain in the middle column, and the table may overstate each gain by about 50 µs a view.
The indexes were not timed without the kept keys.

**The roofline is far off.** Five look-ups in memory would take about 5 µs. At 500 to 750 µs, 20,000 reads a second take 10 to 15 cores, before tails and messages. A profile had over four fifths of the samples in `pread`: a key lies in 30 to 120 runs, and each costs a call.
We had expected the busiest merchant's distinct values to be the trouble. They were only at p99, and the mean is in the many keys that are read once. Fewer runs for a window, a filter for each run, or a mapped file would cut that. None was tried.

`bench/probes/fresh-reads` measures the aims on real processes. It has not been run at full size. At a fiftieth of it, six nodes on three crowded cores gave right finals, and times that say nothing: 139 ms for the median read, and 2,127 of about 8,000 reads failed.

At 2,000 events and 78 reads a second, on the same cores under a load of over 100, no read failed. Each row is one run, of which five seconds were measured. Times are ms, median and p99.

| | Totals | A read of five views | From sending until a read has answered with the payment |
|---|---|---|---|
| Without views | 67, 97 | | |
| With views and scorers | 72, 100 | 7, 87 | 31, 160 |
| The same with `--wan` | 266, 306 | 96, 241 | 248, 421 |

**With `--wan`, six nodes miss the aim of 200 ms, and an idle machine will not change that.** Each region then has one node, which owns half of the partitions, so a read of a card crosses regions for its owner and again for tails.
Pushed partials would have spared the second crossing. In a cluster with hubs all tails are in the owner's own region, which was not measured.

## How it is checked

The simulator's seeds with views read fresh six times a second under all their faults. `FreshChecker` tries every set of copies that the owners can have had, and requires the result to equal one, bounds and grade included.
`check/` does the same on real processes with `reference/fresh.py`. Those accept a read that lacks unsettled events, so `FreshReadStoriesTest` and clause 147 require exact counts.

A second reading scored payments on four processes through kills, an emptied disk, a pause and two changes of `HAVING`, once with `memory_mb = 1`. In all 2,694 answers the payment counted once, and a busy key had all that lay before `complete_before`. It found two faults:

- **Kept keys could outgrow their memory.** A key was measured only when its window was first loaded, so an open step of an hour could take any amount. And a batch of 512 keys, each allowed a quarter of the whole, was charged after its last. `KeptKeyTest` covers the fix, whose cost was not measured.
- **A view stays refused once any of its `HAVING`s has had an `EXISTS`,** since one state serves them all. The refusal now says so. To lift it, tails would have to leave out the aggregates that the newest version has dropped.
