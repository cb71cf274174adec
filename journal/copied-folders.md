# How a node knows that its folder is a copy

## The problem

Restore every node from one backup, and start them. At 926ea8bf, a window that had been final with 1,200 cents became final with 0. All nodes were `whole`, and the audit passed.
That is ordinary disaster recovery, and it took no other fault. Three known issues had the same cause: a restored holder said that the entries which it lacked had never been saved.

Each of those came with a proof that no fix was possible, since the disks held the same bytes as in a run without the event. The proofs were sound, but assumed that a node sees only bytes.
It also sees what the file system says about them.

## What shows a copy

The first sketch wrote one seal file once, and tried eleven ways of restoring a folder on ext4.

| Sign | Misses |
|---|---|
| An id inside the folder | Every restore, since it is copied too |
| The seal's inode number | 9 of 11. Even `rm -r; cp -a` got the same number again |
| The seal's ctime | 5 of 11: all with `rsync`, which skips an unchanged file |
| The ctime of `lanes/synced` differs from its mtime | 2 of 11: `cp -r` and `rsync -rc --inplace`, which set no times |
| The last two together | `rsync -rc --inplace` |

So the seal now changes, at each start and every 10 s, and no tool can skip it. `CopyToolsTest` restores a real node's folder in ten ways, each from three backups:
of a stopped node, from 11 s before the stop, and from 1 s before it. **29 of those 30 are noticed.** The other is `rsync -rc --inplace` from the last second.
A restart and a rename are not taken for copies.

Renewing costs five syncs every 10 s, on a worker that no receipt waits for. Two other ways to close that hole were not built. A time inside the mark, to be compared with its mtime,
would turn a step of the clocks into copies on all nodes. A new seal before each receipt would add those five syncs to it.

A false alarm is as bad as a stall, since a power cut strikes all nodes at once. So the empty file is durable before the seal names it, and the old one goes last.
`FolderGuardTest` cuts the power at each of the first 30 changes after a start. No original becomes a copy, and no copy an original.

## What a node does with a copy

| Option | For | Against |
|---|---|---|
| Refuse to start | A sketch of 42 lines ended all five reproductions | One restored node, which caught up by itself before, needs an operator. So does one `chown -R` |
| Move everything aside, and start empty | A sketch of 51 lines ended four. The fifth needed [founding on request](founding.md) too | The node fetches terabytes that it has. `adopt` must merge two folders, and a restore can't read the backup |
| **Keep everything, and make each log blank** | An empty disk's logs are blank already, so the lane protocol gains no state. The node fetches only what it lacks. `adopt` is one record for each lane | Whatever chooses among survivors must not take blank for empty |

The state is the field of the journal's vote record that told blank from whole, with two more values. So it is saved in order with the entries that end it, and checkpoints carry it.
Damage to that record would bring the old value back, so the seal keeps the finding until every held lane has caught up, and a damaged start applies it again.

The lane's model was not changed. It has empty disks that are blank, and old disks that are not, but no old disk that is blank. By reasoning, that one may do only less than an old disk. The simulation runs it.

## When `adopt` is refused

The first plan refused it as soon as the node had caught up in any lane. That is a trap. Move two of six nodes: the lanes that have one of them catch up within a second,
and the lanes that have both wait. Both nodes would be refused, and the only way out would be to accept a loss that had not happened.
So `adopt` works while any of the node's lanes waits, and is refused once it has begun to catch up in all.

That would let two old backups be adopted. So a holder that has seen the node sync an entry, and now hears a shorter log, tells it, and `adopt` is refused from then on.
Our first idea for that proof was a higher incarnation at the peers, which outlasts their restarts. But a node that was started once on an unmounted volume has one too, and its real disk lacks nothing.

## Block snapshots

A reverted volume has its old ctimes, so only something outside it can tell. `mark_dir` puts a mark on another device. It is synced in place of `lanes/synced`, so a receipt waits for as many syncs as before.
Its cost in time was not measured.

Merely moving `lanes/synced` there, by a link, also stopped both reproductions that it was tried on. But the snapshot then looked like a damaged journal, so status gave the wrong reason,
and an audit of the folder had no mark. Two more faults were found by reasoning, and have tests:

- An emptied journal uses its positions again, so a snapshot from before the emptying is *ahead* of the mark. The mark's name now has a number that the seal knows.
- A power cut can tear the mark, and a torn one vouches for any snapshot. Synced writes now take turns between two sectors.

`mark_dir` is off by default, since only the operator knows a second device. So [the rollback check](../docs/internals/lane-protocol.md#noticing-a-rollback) stays.

## A note outside the folder

Three real nodes were copied, adopted, and later started on their untouched originals. A final of 1,200 cents became 0, with default settings. A volume that fails to mount over the old data does the same.
The proof that nobody can notice holds two things fixed: that a node remembers only in its data folder, and that anything outside must be as exact as `mark_dir`.
The second is what kept `mark_dir` off. Receipts wait for it, and a missing mark must count as a loss, so it needs a fast device that lasts. Evidence that may lag or vanish needs neither.

| Option | Notices | Why not, or why |
|---|---|---|
| Every restart of a quorum waits for an operator | Everything | Each power cut becomes an outage, and the operator's word becomes a line in a script |
| A long gap since the last entry counts as a copy | Old snapshots | A cluster that was off for a night looks the same |
| Clients show the newest final that they have seen | What some client remembers | Only after the lane has gone on, and a client's word could then stop the cluster |
| `mark_dir` on by default | All but a revert of both devices | Receipts would wait for the root disk, and each new container would be a lost disk |
| A note in the user's home | Also a copy of a whole local cluster | A restore drill beside a cluster would condemn it, and every demo would leave litter |
| **The seal's serial, noted beside the cluster file** | Originals, and snapshots from before the last seal | One rename every 10 s, on no receipt's path. A missing note says nothing |
| **`adopt` breaks the seal of an original that it can see** | A copy of the cluster file with its data | The original stays adoptable, so a wrong guess loses nothing |

The note is a counter, so no clock can hide an old folder. Each seal takes a number beyond the note's, which covers a folder that was emptied in between.
It is written after the seal is durable, so no power cut puts it ahead. Only a current holder writes it: otherwise one start on a copy, or on an unmounted volume, would condemn the real folder.
A quarter of the simulation's seeds have notes, and the others keep the harder case.

A bare counter [raised a false alarm](bugs/note-condemns-a-newer-folder.md) for a folder that was begun on another machine. So a holder's number is at least the clock's seconds.
The alarm remains if the first machine's clock was once far ahead.

## Two more ways to lose without a word

- Without `lanes/synced`, damage to the last write passed for a tear. A missing mark now counts as a lost disk. A merely garbled one can't, since one power cut may tear the marks of all holders.
  But any mix of two marks has zeros in the high bytes of both numbers, so most overwriting can be told from a tear.
- Moving `*.damaged` files away was a documented way to give entries up, and finals changed with no label. The seal now names those files while they are needed. The only way is an accepted loss.

## Restoring

`restore` has no protocol of its own. It is [an accepted loss](../docs/internals/accepted-loss.md) that names no member. So it need not insist that *all* folders are backups: every member must answer,
and the best copy of each lane is kept, be it current or not. It refuses only if nothing would be given up.

A backup of running nodes is no single moment, even of one folder. We tried the worst order once, on three real processes that saved 1,168,500 events in a minute:
first each node's history, and its journal 40 s later, after a checkpoint. Every lane then had a gap of 40 s in all three backups. The command took 4.9 s.
On each node, the 14 windows before the backup were final with their old sums, and the other 46 were `incomplete`. The audit passed.

With the start's check taken out, 16 of the 18 simulated stories about copies, marks and removed files fail.

## What remains impossible

To notice that everything which knew of an event has gone back exactly: most holders' disks with their marks and notes, while no other node that heard of it answers.
