# Reading the last fixes of losses again

Five fixes had been shown only in the simulator: the survivors' files in `losses/owned`, entries that a cut drops, ended identities, a rehearsal's changes, and the id of a resumed stream.
A second reader tried them on real processes, which shared three cores with other runs. No loss or wrong answer was found, and the product did not change.

## On real processes

| Run | Outcome |
|---|---|
| Three nodes. A hold stalls finals for 25 s under load, two disks are emptied, and the loss is accepted. Twice | Every window had all its saved events, and an idle final stayed final. Each node wrote 74 MB of 331,000 events in 4.2 s of the command's 47, and 120 MB of 531,000 in 4.5 s of 59. The emptied nodes wrote as much. The files were deleted afterwards |
| The same clusters, restored from one backup that still has those files | The same sums. The files were deleted again |
| A restored cluster adds a node. A founder is emptied, and then the added node | Each became whole under the new identity |
| A rehearsal beside that cluster, from its store, sets `keep` to 20 s | The parent kept its identity, its `keep` and all finals through a restart, and passed its audit |
| Three of four nodes, and three of five, are overwritten in place with older folders, and lose their notes. The others are paused for 50 s | The revert was noticed once those woke. Three nodes filled `given-up/`. Every later event was salvaged, so `audit --given-up` rightly exported none. An export that has events was not reached |
| A stream across that loss is resumed on another node, at the ids of its first twelve events | Each began with its id, and missed and repeated nothing |

Full disks were tried only in the simulator (`InterruptedLossTest`). The survivors do without the files, and the record still salvages their memory.

## Checks

- **`FinalsAfterLossTest`, with a busy leader and its witnesses away.** With the old comparison, one owner has a final of 123 signals and a witness one of none. Two of three holders went back at once, and all who knew better were away.
  Those three nodes can't tell that from a power cut, and must go on without the two others. So it is the stated limit, which now also says that finals may differ.
- **Seed 280 was the checker's.** With a horizon of 1 s, the lease puts the fence 2 s later. The freeze at 30.26 s gave incomplete windows up to 37.5 s, and the checker allowed 37.48.
  It now adds `Lease.beyondHorizonsMicros`, which is zero once two horizons cover a lease. The seed then passed on the build on which it had failed.
- **Seed 8 was the checker's too.** The first guess was a statement during the loss of nodes 0 and 2, which left node 1 unready as well. But a second loss gave up all three in a cut, and they judged another statement just after its record.
  They rightly asked to be emptied. `StatementBeyondACutTest` has that story, since seeds shift.
