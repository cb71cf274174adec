# A replay in bounded memory, and how fast it can be

**The problem.** `replay` must take a file of any size and order, count repeats once, and reach a million rows a second through one view.

## The design

| Option | Verdict |
|---|---|
| Sort by time, and keep every key's window in memory, as a cluster does | One sort less, but a month of all cards does not fit |
| Embed DuckDB | Bounds and grades would be written twice, and a cluster could use neither copy |
| **Sort by event to drop repeats, then by key and step, and sweep one key at a time** | Chosen |
| The same, but sort only hashes of ids, and read the file again if any repeat | Not built. By the profile it saves a quarter on a file with no repeats, and loses more on any other |

One key's window can still be too large: a big merchant's distinct cards of a month. `SpilledWindow` then sorts that key's values on disk, on one thread.

## The roofline

A row has 85 bytes and eight cells, and the view has a count, a sum and a distinct count. The machine was a 2.1 GHz Xeon with a load of 15 to 45 on its 32 cores.
The same command took from 17 to 27 s within ten minutes, so only figures that were taken in turn can be compared.

| CPU for each row, once compiled | ns |
|---|---|
| Reading its bytes from the page cache | 20 |
| FastCSV alone | 450 to 530 |
| Reading: that, the conversion, and the first sort's runs | 1,210 |
| Sorting: merging, dropping repeats, the partial, and the second sort's runs | 760 to 890 |
| Computing: merging, and the window | 690 |
| All, at 8ea0df3e | 2,700 |

So the disk is no limit, and with a library's parser three such cores could do 6 million rows a second at most. We are at about a fifth of that. In the profile, the parser has 12%, and no other method over 10%.
Coming much nearer needs a parser of bytes into columns, which would be our own. A back-test is not the critical path, so we stopped.

## What each change gained

| Change | Result | Kept |
|---|---|---|
| Several threads read parts of the file | One reader takes 900 to 1,100 ns a row, which alone is the whole budget. So it was built this way from the start | yes |
| Each thread allocates its own sorters, against false sharing (7a6826cc) | Nothing: 2,740 to 2,920 ns. We had guessed this from one core needing 13 CPU seconds where three needed 20 | yes: it needs no more code |
| An event's partial is written without being built, and a time's scan reads each character once | 2,990 to 2,760 ns (medians of nine, in turn) | yes |
| Runs are written straight from the buffer, with no copy and no lock | 2,760 to 2,570 ns | yes |
| Text is written a character at a time, and not by `getBytes` | 2,570 to 2,800 ns | no |
| One partition for each thread, and not four | 2,800 to 2,770 ns, within the noise | no |
| Huge pages | 16.2 to 24.1 s for 20 million rows, against 16.9 to 23.6 s | no |
| A heap of 256 MB, and not 1 GB | 18.7 to 21.4 s in the same series | no: a larger one keeps more windows in memory |
| Seven settings of the compiler and the heap | None beat the default in both of two runs | no |

A part begins after a line end, which may lie inside a quote. The part before it then ends in an open quote, which is a fault. After any fault the file is read again by one thread, which also gives the true line.

The worst gap left is the start. The JVM and the SQL parser take 1.4 s, and compiling takes about 8 CPU seconds more than the warm code would. So a million rows take over 4 s, and the bar is met only by large files or many cores.
