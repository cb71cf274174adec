# Reads that say what they leave out

Three answers kept the contract and still misled. A key's list stopped at 10,000 of 12,000 events and said `final`. In a region that was cut off,
9 of 24 keys read as a provisional 0 where the truth was about 20. And a stream had no end, so an export had to guess its count.

## Paging through events

The cursor is the last event's stamp, id and kind, so any owner can go on from it. The kind is needed, since an authorization and a signal may share the rest.

Events are stored as they came, and a page skips the stored pages whose stamps lie outside its range. That is cheap while stamps rise.
But a batch shares one stamp, and so does a whole second of a file whose times have no fraction. Then each page reads the whole window, and the list costs the square.

Measured with one key whose events all have one stamp and random ids, in pages of 1,000 over HTTP from Python. Three nodes and the reader shared four cores of a busy machine, with `memory_mb=1024`. Each was run once.

| Design | 250,000 events | 500,000 | 1,000,000 | Slowest page |
|---|---|---|---|---|
| A pass for each page. Not run: the time of a first page, times the pages | 22 s | 50 s | 284 s | |
| Read ahead eight times as much at each pass, up to 262,144; the oldest gives way (aeec9058) | 3.0 s | 9.1 s | 17.0 s | 1.8 s |
| **Read ahead 131,072 from the second page on, within the free room** | 3.0 s | 5.8 s | 13.0 s | 1.3 s |

Growth seemed the careful choice, as a reader that wants two pages pays little. But each owner then has its own idea of the next pass, and a hedged read
races a long pass against another owner's short one. And readers that push each other out would each pay a long pass for every page. The last row also drops an event that is beyond the worst kept one before it
enters the sorted set. That alone took a first page among a million from 0.50 s to 0.28 s, so it may explain much of the gap between the two rows.

A list of n such events still takes n / 131,072 passes. Sorting the list once into a scratch file would make that one, but gives reads disk space to manage. It was not built.
An index of positions is small, but each page would then load most of the stored pages to fetch its events.

## The age of a provisional answer

| Option | Why or why not |
|---|---|
| 503 from an owner that is behind | In a stall all owners are behind, and provisional results are all that a reader has |
| The frontier of the node that was called | It may be well while the owner is not |
| **The frontier of the shard, when it began the answer** | It is a promise that can be checked: every earlier event is included. The simulation holds answers to it |

It is set in one place, as an answer leaves the shard. Answers to a subscription's finals skip that, and no final has a byte more on the wire. It is kept for a block, and not for each key.
A preview's shards have a made-up frontier, which only says what they have given up, so their answers get that of the exact shards.

Asking all owners for every provisional read would find any final, but costs three asks for two, and the farthest owner's round trip.
So all are asked only if the best answer is stale by the reader's clock. A wrong clock changes only how many are asked.
The price is paid in a stall, when each such read waits a round trip and 100 ms for a dead owner.

## The end of a stream

A browser's `EventSource` connects again whenever a stream closes, and stops only at a 204. Other readers must tell a whole stream from a broken one.
So the last event has the type `end` and an id, and resuming from that id gives 204. It has no `data`, so a reader that takes every `data` line for a result needs no change.
