# Reading posted JSON

## The problem

Most users start with JSON over HTTP, and a core took only about 600,000 such events a second before the engine saw any. Two thirds of that was Jackson, and the strings, drafts and events made from it.
The pool that parsed had a thread for every four cores. The goal was 2 million a second for each core, which is 500 ns.

The roofline: an event is about 110 bytes in and 115 out. TCP takes 0.4 ns for each, and copies and fresh memory about as much again, so about 170 ns are needed before any parsing.

## What was done

One node at 400,000 to 600,000 events a second, in batches of 1,000, from `bench/probes/HttpLoad`. The JSON has spaces as Python writes them. CPU in ns for each event, by profile, one run each on a shared machine.

| | Parsing | Receipts | HTTP | The pool's wake-ups | All | Events/s for each core |
|---|---|---|---|---|---|---|
| Jackson (004cedb4) | 1,198 | 278 | 246 | 85 | 1,807 | 550,000 |
| A reader of plain events, and receipts from bytes (82716090) | 335 | 56 | 237 | 85 | 713 | 1.4 million |
| The same on the connection's thread, and remembering what leads to each value | 306 | 57 | 237 | 0 | 600 | **1.7 million** |

The goal is missed by a sixth. Collecting garbage is not in the table; for the whole node it fell from 232 ns to 87.

- `PlainEventReader` takes any white space, any order of members, `null`, own stamps, UTF-8, and the escapes that Python and PHP write in keys. It words no error.
- An element that it gives up on goes to Jackson by itself, so one bad event in a batch does not slow the rest. If over an eighth are such, or the body is not valid, Jackson reads all of it.
- A body of up to 256 KB is tried on its connection's thread. Only plain events are read there, so no body can hold that thread for long. The pool has the rest, with a thread for every two cores.
- Two parsers could disagree. The fuzz target `json` gives both the same bytes, and compares rows, receipts and errors. It found no difference in 540,000 inputs, nor in 380,000 after the last step.

## Not done, and wrong guesses

- Jackson's own parser for bytes had gained only 14% in a prototype, so it was not tried again.
- We expected about 125 ns for parsing and receipts, as a prototype had on one hot body. Remembering the text between values was to halve the parsing, and took off a tenth.
  What is left is scanning strings and numbers, where each position depends on the last, and touching fresh arrays.
- The body is copied as it grows, and the reply once more into Netty's buffer: together about 50 ns. Trusting a declared length would spare the first, but let a client claim memory for free.

## The last sixth

Ids now stay in the body until their receipts are written, a kind is matched as two words like the text before it, and a receipt is two copies.
Two nodes ran side by side on four shared cores, one run for each rate. These are all ns of their HTTP threads, for each event:

| Events a second | Before | After | Events/s for each core |
|---|---|---|---|
| 500,000 | 535 | 491 | **2.04 million** |
| 200,000 | 625 | 571 | 1.75 million |

Reading fell from 332 to 267 ns. Receipts did not get cheaper: their time goes on touching the fresh array. At the lower rate, the code that runs once for a request had probably not all been compiled yet.
