# Copying history

The files and the copier described here were later [replaced](one-history.md). Skipping, and asking who has what, stay.

**Problem.** A lane's leader streamed an emptied follower the whole log before that follower could vote. So the time for
which a lane had no copy to spare grew with its history, and a spare node could not have stood in for an absent one within
seconds. Damaged entries were fetched by a second mechanism, `Repair`, which asked only the lane's fixed holders, and only
over direct links. The simulation found that with seed 2974964009 on 8 nodes: a node whose links to both other holders
were broken never got its damaged entry back.

**Choice.** A follower that is new or far behind skips to the leader's committed entry, so a copy is a set of ranges. One
mechanism, `HistoryTransfer`, fetches whatever a copy lacks, be it a gap or a damaged entry, and `Repair` is gone.
[docs/internals/storage.md](../docs/internals/storage.md) has the rules.

## Options

We built only the first of each group. The others were set aside by argument, not by measurement.

| question | option | for and against |
|---|---|---|
| Where do copied entries go? | **Files of one lane each, written once** | They can be deleted when a stand-in is relieved, and later compressed or moved to a cold store. They are written by a worker of their own, so no receipt queues behind them. A start reads only their names. |
| | The journal, as records out of order | It needs no second format. But nothing can be freed from segments that all lanes share, and old entries would be synced in the same batches as new ones. |
| Who has a range? | **Ask the holders, and then everybody** | Nothing must be remembered, so nothing can be forgotten with a disk. |
| | Keep a list of former holders in the lane | It saves a rare broadcast, but the list grows for ever, and does not know what was freed or wiped. |
| Where does the protocol's saved state go? | **In record headers, 16 bytes each** | Headers already have a second copy in the summary, and are ordered with the entries. |
| | In a record's body, or a file | A damaged body would be a new kind of failure, and a file needs its own sync. |

## A skip can lose a confirmed entry

The first version dropped a follower's uncommitted entries when it skipped, as Raft does when it installs a snapshot. But a
snapshot contains those entries, and a gap does not. Say that A leads, B has acknowledged entry 100 without yet hearing
that it is committed, and C has skipped over it. If B now skips too, only A has entry 100, and one lost disk loses an event
that was confirmed. We noticed this while working out which copies the audit may believe. No test had found it.

Now the leader sends the last committed entry of each term that the follower skips, much like Kafka's leader epochs. A term
has one leader, so the follower's entries of that term, up to that number, are committed, and it keeps them. It also
records those ends, and by them can verify an entry from a former holder that never learnt that it was committed.

## Time until an emptied node is ready

One `bench` run of `steady.json`'s traffic on 6 processes, at 100,000 events/s for 23 minutes, with four wipes. All
137,778,463 events were checked, and no answer was wrong. The machine had 32 cores and a load of 60 to 100 from other work,
so these times are noisy, and each is a single reading. They count from the node's first answer to `/v1/status`.

| history | node | its lanes vote | ready | whole | lane entries copied | slowest window |
|---|---|---|---|---|---|---|
| 2 min | singapore-0 | 1.2 s | 6.9 s | 11.2 s | 72 MB | 638 ms |
| 3 min 20 s | tokyo-0 | 1.9 s | 7.0 s | 14.6 s | 187 MB | 449 ms |
| 10 min | tokyo-0 | 1.4 s | 7.2 s | 42.5 s | 550 MB | 437 ms |
| 20 min | frankfurt-0 | 8.9 s | 13.2 s | 96.1 s | 822 MB | 3,075 ms |

The last row is 1.9 times the first, and we do not know why. In it, the two lanes that had dropped the node took 8 s to add
a stand-in and 4 to 5 s more to take the node back, where in the first row these steps took under 1 s and under 3 s. Those steps wait for syncs and
for no history, so a busy shared disk is our guess. An hour of history has not been measured.

## Wrong guesses

- A read ends with its segment, and so at first did an answer. With the small segments of the tests that meant a round trip
  for every few dozen entries, and a holder was not whole by the time that the story wiped the next disk.
- A file fills from its oldest entry. With a first guess of 24 bytes an entry, the first file began 1,024 entries back and
  was full long before it reached the newest, which owners need first. The guess is now 64 KB, and adapts.
- A former holder's uncommitted entries would pin their segment for ever, so `keep` drops them. The protocol still counted
  them when that node rejoined in the same term. The simulation found it as two different entries with one number.

## Not done

A former holder frees the files that it copied, but not its part of the shared journal. Moving all old entries into files of
one lane each would free that too, at the price of writing every entry twice. We [did that later](chunks.md).
