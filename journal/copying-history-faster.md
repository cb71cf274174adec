# Copying a large node's history

## The problem

An emptied node copied old history at a fixed 32 MB a second. That suits one of 400 small nodes. One of 18 large ones, at 2 million events a second, would need about 20 hours for each day of history.
The rate was low because the copy shared its connections with finals, and nothing told it when it did harm.

A second limit lay behind the first. Each series has one request under way, for 1 MB, so it gets 1 MB for each round trip and write. A large node has only about eight series.

## The options

| Option | Verdict |
|---|---|
| Raise the default | The same number paces audits, and the computing of old finals, which costs far more than a copy. And a slow disk would get no warning. Not built |
| Leave it to [the budget for bulk](bulk-and-wide-links.md) | That sees only the network, and a copy also writes beside the journal's syncs. Not built |
| Several requests for each series | A draft is written block by block, and each answer says what to ask next. Not built |
| **`auto`: from 32 to 256, by the wait that gossip already carries** | Chosen |

`CopyPace` adds a quarter each second. It halves while the usual wait of feeds and journal writes is 10 ms or more, on the node or on one of its sources.
While it is above 32, answers have 8 MB, for all lanes and up to four archives. A number in the setting is a fixed rate, as before.

## Figures

`HistoryTest` copies one series from 76 ms away, in simulated time, with a megabyte scaled to 1 KiB and an answer's megabyte to 4 KiB.
With answers of four times the usual size it got 84 KB a second, or 2.6 times the fixed rate, which is what one answer for each round trip and write allows. With eight times it gets over four times the fixed rate.
With either end strained it stays at the fixed rate.

At the ceiling, a day of such a node's history would take 2.5 hours. That is arithmetic: no real node of that size was replaced, and many cloud disks write less than 256 MB a second.

## What is left

- The wait is a median over five seconds, so a copy that is too fast for a disk goes on for about three seconds before it slows.
- One series gets at most 8 MB for each round trip and write. A node whose history is mostly one hot partition will not reach the ceiling.
