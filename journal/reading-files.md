# Reading files as people save them

**The problem.** None of three real exports of payments could be sent, nor could a table that pandas wrote. Worse, a file with invoice numbers as ids gave
"Saved 3,108 of 3,108" while 143 rows counted, and a file in pounds had its whole amounts saved as pence while the others were refused. Saved events can't be taken back.

## What `send` does with a bad file

| Option | Verdict |
|---|---|
| Save the good rows, and write the others to a file | The "good" rows are the trouble: 45 is a lawful number of pence |
| A `--check` option | The default would stay wrong |
| Check all input first | Breaks programs that keep a pipe open and wait for each receipt |
| **Check a file first, and take a pipe row by row** | Chosen. A pipe still refuses a row that conflicts with a recent one |

Checked rows wait in a scratch file. Reading the input twice would need no space, but could send what was never checked. Conflicts are found by the audit's external
sorter, so a file of any size is checked in 64 MB.

We had refused a last CSV row without a line end, as possibly cut off. RFC 4180 allows it, and editors write it. It is now read from a file, and still refused from a pipe.
The price: a file that was cut inside its very last cell is not noticed, [unless it is still growing](bugs/csv-cut-in-last-cell.md).

## Numbers

`1200.0` and `12.00` are both whole, and our first rule took both. But the second is how money is written, so a price list would be saved a hundred times too small.
Only `.0` passes without a scale. With one, three decimals are refused even if they are zeros: `1.200` is twelve hundred in German. Exponents are refused because a spreadsheet
that writes `1.23E+10` has already dropped digits.

Later, 271 respellings of the examples (as spreadsheets, Windows and people write them) went through `replay` and `send`. None was misread, and none crashed.
One refusal had no reason: in `1,900.00` the two marks differ, so nothing needs guessing. That is now read.

## The library

CPU time for each of 5 million rows of 85 bytes and eight cells, on JDK 25. One run each, on a machine with a load of 85 on 32 cores, so only the ratios mean much.

| | ns |
|---|---|
| Jackson CSV with a parser for each row, as before | 1,018 |
| Jackson CSV with one parser. It [holds a row back](bugs/send-holds-back-last-csv-row.md) until the next begins | 710 |
| **FastCSV**, which does not, and lets us skip the cells that nobody reads | 575 |
| `OffsetDateTime.parse`, for the row's one time | 1,312 |
| The whole reader, with FastCSV and its own scan of times | 884 |

So `CellTimes` finds a time's numbers itself and has `java.time` judge them. A property test holds it to that library.

## Left as it is

A cluster's keys are still 64 ASCII characters at most, which is part of its wire and disk formats. The reader takes 256 bytes of UTF-8, and `send` applies the cluster's limit before it sends anything.

## Other times and encodings

Spreadsheets write `1/5/2027 9:01` in local time, and in Windows-1252. All of that was refused, with no option to describe it.
Nothing is detected, since `1/5/2027` has two readings, and nearly any bytes are valid Windows-1252. The user names the format, the zone and the encoding.
Patterns are those of `DateTimeFormatter`, which Flink's and Spark's users know. Only files that name one pay for that slower parser.

A pattern is tried on a sample before any row is read, which refuses `YYYY-MM-DD`, and `hh` without `a`. We guessed that this would also catch `yyyy-mm-dd HH:MM`.
It does not: that pattern reads back what it writes, and would swap a file's months and minutes. It is now refused by its letters, as is `mm:SS`.

Of 73 altered copies of the example, none was misread. Five with other forms of dates were refused before, and with a pattern give the original's results. So do copies in Windows-1252 and UTF-16.
`replay` reads UTF-16 and other encodings of several bytes, apart from UTF-8, on one thread, since a part can't begin at any byte that looks like a line feed.
