# The cold store

**Problem.** Nodes kept six copies of all history: 175 bytes an event, for ever. Thirteen months at two million events a second would be most of the bill,
and a year-old disk would take days to refill. [The manual](../docs/reference/cold-store.md) has what was built.

## What says that an object is part of the history

| Option | For | Against |
|---|---|---|
| The store's sorted listing is the index, with ranges in the names | No manifest, and no conditional write | Two uploaders store everything twice. A start must list all to find holes. A lane's numbers are used again after a loss |
| One manifest for the cluster | One moment for all series | It needs a writer in charge, and lists 800 series |
| A chain of manifests for each series and epoch | An old epoch can't disturb the new one | A node of the old one can commit after the new chain has forked, and then delete its files |
| **One chain for each series, with the epoch inside** | Create-if-absent on the next number decides every race, and fences old epochs | It needs `If-None-Match`, so each process tests that before its first manifest |

Only the last was built. The manifest is the root of a tree: with a piece every three minutes for 26 months and `keep` at 13, it stayed under 300 references, and a look-up read at most three pages (`ColdUploadTest`).

Objects were first to be named by their hash alone. Two holders make the same bytes, so the loser of a race would have deleted the winner's objects. Names now also have the manifest's number and a random id.
Old manifests are deleted, so a paused writer can take a number that is long past. So a write counts only once a listing shows it as the newest.

## Cold is present, and no gap

As a gap, cold history would have needed an exception in every rule of lanes and losses that looks at gaps. As a part of `present`, only the scrubber, the copier's offers and the deletions had to learn `local`.
The usual reader refuses cold positions, and a query that meets one starts again on a worker of its own. So no job that a final needs can wait for the store.

## Witnesses

A stored window names its author, and a copy keeps that. So two copies with two authors are two computations, whichever nodes have them now.
If all have one author, an owner computes the windows again into a draft, which is read and discarded. Dropping its copy to make a gap would have cost a copy, and its `whole`.

## Measurements

`everyday.json`, a `file:` store in memory. All answers were right.

| Run | Bytes an event in the store |
|---|---|
| Six nodes, 2 million/s, archives still in rows (three runs) | 57.5 to 58.9, of which lanes 21.6 |
| Six nodes, 400,000/s, archives in columns (one run, not sustained) | 41.2: lanes 22.5, archives 18.7 |
| Six nodes, 2 million/s, archives in columns (one run of 20 s) | 39.3: lanes 21.5, archives 17.8 |
| 48 nodes, 240,000/s, archives in columns (one run of 20 s) | 43.6 |

`gzip -1` takes 18% off the lanes, and 4% off the archives in columns. Nothing is compressed yet: a block can be recoded for the store, since the chain covers records and not blocks.

| Six nodes, 2 million/s, an idle 32-core machine, three runs each | without `cold` | with it, a round every 30 s |
|---|---|---|
| CPU s per million | 4.79, 3.72, 3.59 | 3.91, 4.11, 3.55 |
| Totals, p99, ms | 504, 56, 36 | 195, 116, 37 |

The noise is larger than the cost. With `keep_local=0` and `horizon=3s` at 150,000/s, the nodes' history rose to 1.8 GB after 107 s, and then stood at 1.4 to 1.5 GB while the store went on growing.
Reads of that run's first windows took 5 to 449 ms. That was a folder: no run had the latency of a real bucket.

A round takes seven requests from the uploader, two for each object, and two from each other holder. At 400 nodes, with 400 partitions and five holders, that comes to about 80 a second, and 95 once `keep` deletes. This is computed, not measured.

## What the simulation found

- An owner that passed over a window without a witness began at that window again in each round, and never came to the later ones.
- An accepted loss cut each archive at the first incomplete window. That replaced whole windows by ones computed from fewer events. It now cuts where the lanes go on.
- The salvage left out windows that a survivor had only in the store.
- Idle windows between unwitnessed ones each became a piece, and a hole.
- Two wrong finals were the checker's: it read lanes through the failing store, saw new entries late, and took their events for backdated. The entries before them had lower frontiers.

## A second reading

It found [three stores to which nodes left files too soon](bugs/files-left-to-a-store-that-lacks-them.md). Its listings add about 2 requests a second to the figures above.

On real processes at about 400 events/s, with s3proxy on loopback, each kind of read of a cold window took 3 to 143 ms. While that server was stopped for 18 s, the slowest receipt took 24 ms,
and 40 reads got 503 after 4 s. The folders began at 926ea8bf, and one was emptied while the server was down. A `file:` store went through `members add` and `remove`, five holders, a restore, `cold` unset and `keep`.

`simulate --cold --disasters`, seeds 1 to 200 at 4d384f5c, gave two violations. One was [a count of credit](bugs/credit-of-a-sink-without-partitions.md). The other is open: [an accepted loss overlooks the store](bugs/accepted-loss-overlooks-the-cold-store.md).

## Assumed roles

The manual promised "the role of the container", but an EKS service account's role gave "there are no credentials" without one request: the SDK needs its module `sts` for that, and passes the source over without it.
`AssumedRolesTest` runs the SDK in processes with an empty environment, against one server on loopback that is also their proxy, so that no mistake can reach Amazon.
The SDK keeps only the text of each source's failure, and that may quote the request. So the message takes nothing from it but STS's status.
