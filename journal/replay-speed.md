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

## The start

A million rows took 11 CPU seconds, of which warm code needs under 3. In a log of loaded classes, 100 rows took 1.3 s: 0.2 for the JVM, 0.5 for picocli to read all twenty commands,
and 0.5 for Calcite. We put the rest down to compiling, and to slow code that waits for it. A profile of 5 million rows had no method over 7%.

Each change by itself, in turn, on three cores with JDK 25. These are medians of five runs, or three for 5 million. The machine's load was over 100, so trust the CPU seconds, which come first, more than the elapsed ones.

| Change | 100 rows | 1 million | 5 million | Kept |
|---|---|---|---|---|
| Before | 2.5, 2.4 | 11.5, 6.8 | | |
| Only the named command is built. Each line below adds to this one | 1.9, 1.6 | 11.2, 6.5 | 29.4, 14.2 | yes |
| `-XX:FreqInlineSize=60` | 1.8, 1.9 | 7.8, 4.6 | 23.9, 12.6 | yes |
| An archive of classes (CDS) | 1.2, 1.1 | 9.5, 5.3 | | before Java 25 |
| An AOT cache, which also has profiles, trained on 200,000 other rows and another view | 1.2, 0.9 | 9.9, 4.6 | 25.1, 11.6 | from Java 25 |
| That cache and less inlining | 1.0, 1.0 | 7.1, 4.0 | 22.4, 11.7 | yes |

At a load of 50 to 60, all together took 100 rows from 1.1 to 0.5 s, a million from 4.4 to 2.5 s, and 5 million from 7.6 to 6.4 s. They did nothing for 20 million: 14.2 and 15.9 s before, and 14.9 and 15.5 s after.

These were not kept. They are CPU seconds for a million rows, as medians of three, in a series where the default took 14.0 and `FreqInlineSize=60` took 9.7.

| Flag | CPU seconds |
|---|---|
| `InlineSmallCode=500` | 10.8 |
| `InlineSmallCode=800` on top of `FreqInlineSize=60` | 9.6 |
| `MaxInlineLevel=4` | 12.8 |
| No tiers | 12.4 |
| Profiling only while the compiler's queue is short (`Tier3DelayOn=1`) | 12.6 |
| Four compiler threads | 11.8 |
| A young generation of 64 MB | 11.4 |

The cache is made by a checkout's build, which it costs about 14 CPU seconds and 31 MB. Making it in the first replay would slow the very run that a newcomer sees. It fits only one JVM and one path, so a release has none.
The JVM passes it over without a word if it does not fit, as with a heap of 40 GB.

A million rows in a second is out of reach on three such cores: the warm code alone needs 0.9 s of each.

## On an idle machine

The changes to the start were timed again together, on an idle AMD EPYC: 43a943f9 against a3d4a956, in turn, three runs each, in seconds. Both gave the same alerts for 5 million rows.

| Rows | 4 cores, before | after | 32 cores, before | after |
|---|---|---|---|---|
| 100 | 0.99-1.21 | 0.43-0.57 | 1.18-1.37 | 0.63-0.70 |
| 1 million | 2.80-3.57 | 1.66-1.79 | 2.72-2.93 | 1.29-1.43 |
| 5 million | 5.76-6.07 | 4.30-5.00 | 4.28-4.67 | 2.97-3.14 |

With 32 cores, 5 million rows keep only six busy on average.
