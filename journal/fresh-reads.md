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

## How it is checked

The simulator's seeds with views read fresh six times a second under all their faults. `FreshChecker` tries every set of copies that the owners can have had, and requires the result to equal one, bounds and grade included.
`check/` does the same on real processes with `reference/fresh.py`. Those accept a read that lacks unsettled events, so `FreshReadStoriesTest` and clause 147 require exact counts.
