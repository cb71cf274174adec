# What an owner stores, and what it does when memory is short

**Superseded in part** by [owner-on-columns.md](owner-on-columns.md), which has today's table of ids, pages and ways out of memory.

**Superseded in part.** The files described here have become series of history: [segments.md](segments.md).

**Problem.** Any past window, pair or event can be asked for, a repeat must be checked against real bytes,
and a restart must not take longer as history grows. Reading the lanes for these would touch every node.

**Choice.** Each partition has an archive in `finals/<partition>/`: for every 60 windows a data file (pages of
events as they came, which of them were dropped, and the finals) and an index of 76-byte seals. Seals form a
chain and carry the checksums, so a missing part shows like a corrupt one. 1.8 million events with ids of 16
characters and a key of 3 took 22.9 bytes each, before [ids were packed](bytes-per-event.md). A restart reads two horizons, and is fed from there.

**It is derived data**, which settles the rest:
- It is synced every 4 MB or 10 s. Each seal says how far the syncs had come, which tells a torn tail from
  damage. Those two figures are a guess, and were not tuned against the lanes' syncs.
- Damage is never mended in place. The query gets `Unavailable`, the archive is cut there, and the owner is
  fed again. The price: damage far back takes that owner away until it has recomputed all since.
- An `ArchiveScrubber` reads each archive once after a start and then every ten minutes at most. Without it, damage
  that nobody happened to read stayed for good.
- The audit first excused any fault in the unsynced part as a torn tail, and so passed a deleted file. More
  syncs would only have made that blind spot shorter. Now it excuses nothing: a killed process leaves no seal
  without its data, and after a power cut the bytes really are wrong until the node starts.
- On a full disk finals go on from memory, and are written when there is room.

**Memory.** Pages and key tables are used again from window to window. Near the budget, stored windows leave
memory at once, and not after 3 s. Over it, open pages go to the archive early, and id tables to mapped files.
Per-key totals of open windows always stay on the heap: with a long `grace` or `window`, they set the floor.

**A stall.** Lanes may run on to the present while open windows fit in a quarter of the budget. After that
their backlog waits on their own disks, and a `ProvisionalPreview`, a second set of shards that is fed from the present,
gives provisional results. We planned to give it a made-up frontier and a scratch archive. It is simpler with
neither: without a frontier nothing in it can be final, and it just forgets its oldest windows, [though not their ids](bugs/preview-counts-resend-again.md). The price:
in a long stall under load, provisional results for the windows between the two are too low until it ends.

**Later.** Damage older than two horizons no longer cuts the archive. It is a gap, and only that gap is
replaced. [stand-in-owners.md](stand-in-owners.md) says how.
