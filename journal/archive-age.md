# Reads that don't slow down with age

**Superseded in part.** The files described here have become series of history: [segments.md](segments.md).

**Problem.** Every job on an archive listed its whole folder, which gains two files a minute.

**Options.** A list of segments in memory would still be read at each start, and grow. A catalog file would have to
stay in step with the folder through crashes, and through copies that fill old gaps. Neither was built.

**Choice.** Segments lie two folders deep, 128 to an inner folder and 32,768 to an outer one, so the file system is
the index. A window's own segment is found by its name. Only the search for the next or the last segment lists
folders, one at each level. The top one gains 16 names a year.

**Measured** on a tmpfs, with one small seal a minute. Each figure is the median of 21, on a busy machine:

| history | one read, before | after | finding the end at a start, before | after |
|---|---|---|---|---|
| 1 hour | 0.95 ms | 0.38 ms | 3.2 ms | 4.1 ms |
| 90 days | 278 ms | 0.52 ms | 581 ms | 3.9 ms |

`ArchiveAgeTest` counts the names that are listed instead of timing them.

**Not done.** A start still reads a short outline of each of the journal's segments, and keeps two headers for each
of its lanes there. A look-up without `sent` searches back through all history.
