# Under a long hold with little memory, every look-up of an absent event gave 503

**How it showed.** Three nodes with `memory_mb=16` took 15,000 events a second under a hold of 30 s or more. All 18 look-ups of an absent event gave 503.

**Found by.** It was a limit in `docs/reference/guarantees.md`, and was then tried on real processes.

**Cause.** A 404 needs a [barrier](wrong-clocks-deny-saved-event.md) to come back behind all saved events. Only the exact shards' feeds counted, and those stop near the frontier when memory is short.

**Fix.** A preview's barrier counts too. A look-up that rests on it is denied only if the exact shard has nothing, the preview has no such id, not even of a window that it has given up,
and the preview's ids reach back to the exact shard's frontier, with none removed or lost. If the preview ends meanwhile, the answer is 503.
A preview now also opens while a lane holds back a frontier that moves, as under a hold that is moved along.

On the same processes, 176 of 178 such look-ups then gave 404. [A saved event that waits in the lanes](look-up-of-event-left-in-lanes.md) still gives 503.

**Tests.** `LongHoldTest`, and `PreviewLookUpsTest` for each condition.

**Cost.** Under a moving hold, an owner that is short of memory is fed every event twice, and provisional streams have only the preview's windows.
A look-up that finds nothing searches two shards. It gives 503 if an id that the preview has given up has the same 41 bits of hash, or is the same id with another `sent`.
