# The journal's format

This was the format until [lanes moved to chunks](chunks.md). Batches, the test for torn writes and the zeros ahead are still as described here.

**Problem.** A node holds several lanes, 400 nodes may share one disk, and every receipt waits for a
sync. Memory and restart time must not follow history, and damage must be told from a crash.

## Choice

One row of segment files for all of a node's lanes. One batch is on its way to the disk at a time.

| in `lanes/` | holds |
|---|---|
| `cluster` | the format's version, the cluster's id, the settings, the members and the node's number |
| `N.log` | records: a 62-byte `RecordHeader` and, for an entry, its bytes; each with its own CRC32C. Closed at 64 MB or 16,384 records |
| `N.sum` | for a closed segment: the few headers that a start needs, then a copy of all its headers |
| `N.idle` | in place of both, for a closed segment without events: [its entries, packed](disks-in-trouble.md) |
| `synced` | how far the journal has synced, so that an audit notices a log that was cut short |
| `N.first` | nothing; its name says that `keep` removed the segments before it |

Entries that a copy skipped and fetched later lie [in files of their own](copying-history.md), in `history/`.

A start replays the same records as the running node applies. Of old segments it reads, and keeps in
memory, only the first and last entry of each lane and term.

**Torn or damaged.** Unsynced writes may land in any order, so a sound record after a bad one proves
nothing. But each header says where its batch began, and a batch is written only after the one before
it is synced. A fault with a later batch behind it is damage; so is one before the place that `lanes/synced` names. Any other is a torn tail.

| damaged | remedy |
|---|---|
| a committed entry, or a whole closed segment | fetched from another holder, checked against the known header, written in place |
| a header, or a summary | each is mended from the other |
| an entry that may not be committed | dropped at the start, with all after it: perhaps nobody else has it |
| a header that has no second copy yet | the rest is set aside as `*.damaged`, and the disk counts as an old one; in a cluster of one, the node refuses to start |
| both copies of a header, found while running | the node stops; its next start does as in the row above |

## Zeros ahead

A sync that grows a file must commit ext4's own journal too. We timed write and `fdatasync` in a loop,
a thread to a file, twice each, on a machine that was busy with other work:

| files, bytes a write | appending: syncs/s | over zeros written 256 KB ahead |
|---|---|---|
| 1, 3 KB | 740 and 1,856 | 2,488 and 2,464 |
| 48, 3 KB | 10,783 and 12,783 | 20,771 and 22,492 |
| 400, 3 KB | 11,687 and 9,148 | 17,908 and 19,490 |
| 6, 12 KB | 5,817 and 6,867 | 11,506 and 9,880 |
| 6, 200 KB | 3,805 and 2,892 | 3,216 and 2,172 |

So batches under 16 KB write zeros ahead (at most an eighth of the file, to keep idle nodes small),
and larger ones don't. The next segment is created in the background, so a roll costs no extra sync.

## Restart

With three times as many runnable threads as cores, a journal opened in 121 and 193 ms after 219 MB,
and in 22 and 51 ms after 2.1 GB: the open segment and the JVM's warmth decide, not the history. It
still reads one short outline for each closed segment; about 520 small ones took 47 and 291 ms.

## Limit

`JournalReader` is safe beside a running node, but if `keep` removes a segment while it reads, it
reports those entries as damaged.
