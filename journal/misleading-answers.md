# Answers that were true, and misled

Each of these kept to the contract of 0.3.0, and told its reader something false.

## Zeros from a region that is cut off

A scorer there got 200 and zeros for a merchant with 750 payments a second. Only `complete_before` showed that they were stale, and a scorer that forgets to look lets every payment through.

| Option | Why not, or why |
|---|---|
| Refuse when `complete_before` is old | It is as old under a hold, under `grace` and beside one stalled lane. The totals then have nearly all events, and a Kafka sink's hold would refuse every read |
| Let the reader refuse, from a flag in the answer | Older clients can't decode a longer answer |
| **The answering node refuses, if it has had no news of most lanes' homes for 2 s** | Chosen. Gossip has that news already. A query of its own asks for the totals anyway |

The node looks at its peers only if the frontier is over 2 s old too. So a calm read pays nothing, and slow gossip in a large cluster can't refuse totals that are fresh.
Silent nodes are no reason if all their lanes have gone on under other leaders. Without that, two nodes that had outlived a region of five refused every read under `grace` (`norAreMostNodesIfTheirLanesGoOn`).
It must be all of them, or [two nodes of five can miss that they are cut off](bugs/two-of-five-give-stale-zeros.md).
A plain refusal would make the reader wait 4 s for the owners that it can't reach. So this one starts the short round of all owners that a stale answer started before.

## Final zeros before the start

A cluster that was founded again on empty disks denied a payment of 13 s before ([the bug](bugs/scripted-found.md)). Such windows are now 404.
A read of the last 30 windows has no good 404: it would fail for a new cluster's first 30 s, and leaving windows out breaks readers that count lines. Those windows stay provisional there.
A stream can't be refused as it opens, since an event's own stamp may lie before the start. So one that ends before the start, and had no result, ends with `not-found` in place of `end`.

## "Finals are flowing", 24 s behind

The diagnosis needed every node to say that its feeds were late. A node gives its best feed, so one node that was current hid all others, and an owner that had the events but had not counted them showed nothing.
It now asks what a subscriber needs: has each partition an owner whose counting is on time?

## Events without data

The standard drops an event without data, and Node's `eventsource` drops its id too. So that reader had no place to resume from, and missed the finals of a broken link. No standard client saw `end`.
With `data: {}`, our own example of 0.3.0 took the new events for results. With `data:{}`, which means the same, it and each `grep '^data: '` pass them over.
