# How does a cluster remember that an operation was done?

## The problem

Two repeats were not recognized. A SQL script that changed nothing saved no key, so its repeat could drop a view that was made in between. And `send FILE`, run twice 65 s apart, counted 2,400 for a payment of 1,200.
Both need a fact that every node knows, that outlives restarts and `keep`, and that goes away by itself.

## Options

Only the last was built. The others were ruled out on paper, and have no numbers.

| Option | Why not |
|---|---|
| An empty change in the layout's history | It stays for good, is in every greeting, and counts against the views' bytes |
| A judged proposal: the first use of a key wins, in a table beside the layout | A verdict waits for the frontier. With `grace`, or a Kafka sink's hold, every `send` and idle script would wait up to a horizon |
| Majority reads and writes among the members | It would work in a stall. But it needs its own rules for emptied disks and changes of members, which the lanes have already |
| A table with its own mark of how far it is complete, apart from the changes | After a restart of all nodes it needs its own scan of the lanes, and `keep` must heed a second mark |
| **A set of uses that rides the lanes unjudged, and shares the changes' mark** | Chosen |

## The design

A use is a proposal that no layout takes. Nodes add it to a set when a feed brings it. A read raises a barrier, as a look-up of an event does, so a hold does not delay it.
A write is saved first and reads afterwards, so of two writers at least one sees the other. Nobody wins, and neither user needs that: scripts only ask whether there is a use, and [`send` has a rule for two](sending-a-file-once.md).

The set is complete wherever the changes are. A node takes a peer's word for a stretch of time only if the peer's newest key is older than that stretch. Otherwise the peer sends the keys.
With that one check taken out, 3 of the 8 cases of `KeysOfOperationsTest` fail.

A script that changes something keeps its key in its change, as before. That is atomic and lasts for ever, so moving it would only have weakened a promise.

## What it costs

- While a lane has no majority, no barrier passes. Nobody can then tell whether a file was sent, and `send` says so.
- The record of a loss has no keys. A node that starts from it asks a peer for them. A restore [reads them from the cold store](keys-in-the-cold-store.md).
- The table is written whole with `members/layout`, twice a minute by default. It is bounded by 64,000 uses for each kind of operation, and half of that for one token.

## What a review found

A node that started from the record of a loss answered before any keys had come, and two emptied nodes took each other's empty tables for whole. A peer now sends only the stretch that it has itself.
The node gives no answer while a peer shows that it has more. If none has for 5 s, as after a restore from the cold store, it goes on with what it has. The test is `twoNodesThatStartFromTheRecordOfALossDoNotTakeEachOthersWord`.

A wrong guess: that keys from just before a loss, which no table on a disk has yet, would be forgotten. They were kept, in the simulator and on three real nodes that lost two disks.
With 32,000 entries `members/layout` had 3.3 MB, finals were 184 ms behind, and an emptied node got the table.
