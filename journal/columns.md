# Saved events in columns

## The problem

An event was saved as the row that its producer sent. Ingest parsed it twice, and each of three owners once more, with a branch on every length and on the kind.
A text id took its 20 characters and a length, on every disk and link. In a cluster of 400 nodes an entry has about 100 events in 132 partitions,
so nearly every event also paid for a section's label and a stamp of its own: 43.5 bytes, against 32.4 on six nodes.

The roofline for `everyday.json` is its entropy, about 15 bytes: 12 for the id, 1.7 for the key and 1 for the amount. Keys stay text in entries, so 21 is the floor there.
A hash and a scatter would cost ingest about 20 ns.

## Options

Only the last was built here. The first has figures from a prototype, and the others were rejected on paper.

| Option | For | Against |
|---|---|---|
| A run of fixed-width columns for each stamp and partition | 21.3 bytes, and 58 ns at ingest, for keys up to 16 bytes and no device, own stamp or refusal | A head of 26 bytes for each run: 32 bytes an event at two events to a run. Padding makes uneven keys larger than rows |
| Sections that point into their entry's table of stamps | Feeds copy bytes | A feed must carry the whole table for a twentieth of the events, and an owner still gets sections of one or two |
| The whole entry as one block | One form | Feeds and relays would decode and encode every event, also on six nodes |
| **Blocks that need nothing outside themselves: one for a partition with 64 events, and one for all neighbours with fewer** | Large sections pass unread. A large cluster's entry has one table. An owner gets one block for each row and step | Small sections are encoded again at both hops. A message with one event is about 15 bytes larger |

[The format](../docs/internals/formats.md#saved-events) is made of two kinds of column, which archives use too. Further choices:

- **A shared prefix belongs to the column, and not to the id.** `evt_` is stored once in a block, whatever the ids look like, and an id's spelling still follows from the id alone.
  The prefix is at most 32 bytes and never a whole value, so a small block can't stand for a huge one.
- **Integers take bits, and not bytes.** One amount in 1,000 is huge, and makes its block's amounts 31 bits wide. That costs 0.3 bytes an event, so outliers got no list of their own.
- **In memory there are no runs.** Each row has its stamp, so no loop has to care how short runs are.
- **Added fields are one column of bytes,** and not one for each. An owner then keeps them as it keeps devices, and decodes them only to break a tie.
- **Producers still send rows.** Ingest must check every event anyway, and other people's clients keep working.
- **Digests keep their values,** so an owner unpacks each six-bit id to hash it as a row.

## Results

Checking, stamping and encoding, on one thread, the best of 60 rounds. Each pair is rows, then columns. The machine was shared, and one build gave from 76 to 132 ns for the first line in different minutes.

| Events | Bytes, 8 partitions | Bytes, 100 events in 132 partitions | ns, 8 partitions | ns, 132 partitions |
|---|---|---|---|---|
| `everyday.json` | 32.4, **21.3** | 43.5, **23.4** | 77 to 128, 87 to 124 | 131 to 139, 117 to 127 |
| Hexadecimal ids | 20.4, 17.3 | 31.5, 19.3 | 98, 91 | 145, 82 |
| UUIDs | 28.3, 25.3 | 39.5, 27.3 | 73, 70 | 136, 84 |
| Keys of 12 to 64 bytes | 63.4, 53.0 | 74.7, 55.2 | 124, 119 | 164, 188 |
| Devices | 41.3, 29.4 | 52.5, 31.4 | 101, 101 | 143, 135 |
| Own stamps | 43.3, 25.2 | 44.9, 26.1 | 132, 157 | 137, 139 |

Bytes between nodes for each event, from `bench`, with every answer right. The last three lines are one run each of 10815b36 and its parent, so they show this change by itself.

| | Rows | Columns |
|---|---|---|
| `everyday.json`, six nodes, 200,000/s | 146 (926ea8bf, at a higher rate) | 99.1 |
| `own-stamps.json`, 60,000/s | 198.7 | 118.2 |
| `match_device`, 200,000/s | 191.1 | 117.5 |
| 48 nodes, 100,000/s | 394.2 | 243.5 |

Those three runs also took a third less CPU or better, but the machine's load differed between them, so that shows only that nothing got much slower.

## What failed, and wrong guesses

- **Ingest did not get cheaper.** We expected the prototype's 58 ns. Dropping the second parse saved about as much as packing ids, ordering rows and gathering columns cost.
  In a running node's profile it was 220 ns against 162 for rows. The gain is in the bytes, and on the three owners.
- Taking the first three words of a name without a loop, and finding runs without a branch, seemed to help small entries (about 175 to 150 ns), which is within the noise.
- A special copy for columns of equal lengths, and fewer calls in the row cursor, gained nothing in three alternating runs, and were left out.
  The profile is flat: no method has over 6%. What is left to try is the prototype's way, one loop for the commonest row that keeps everything in locals. It would be a second parser of rows.
- The simulator proved a receipt by searching the disks for the event's row, which no longer exists. It now needs a synced entry that holds the copy with its stamp.
  Reading the disks for each receipt was too slow, since 40% of receipts go out before the checker has seen their entry. It asks the lane's home which entry to look for.
- Several tests damaged a file at the place of an id's text. They now look for its spelling (`testkit.StoredIds`).

## Wide keys

Keys and devices may have 256 bytes of UTF-8, since real merchants' names have accents and run past 64 characters. Three things had relied on ASCII.
Java orders strings by UTF-16, which differs from the order of bytes, so streams and the Kafka source now use `Names.ORDER`. A URL with unescaped UTF-8 would have named another valid key,
and got final zeros. And U+FFFD is refused, since every decoder makes it of broken text, so it would join different keys.
