# After an accepted loss, owners are fed the stall's events several times before any final

**Fixed.** 0.4.0 has it too. No wrong answer was seen.

**Found by.** An independent tester of [counting in a stall](../counting-in-a-stall.md).

**How it showed.** Five nodes on two or three cores took 30,000 events a second, with `horizon=4s`, `grace=1s`, four partitions and `memory_mb=16`. Two holders of a lane were killed, and `recover lost` accepted the loss half a minute later.
The owners' frontiers then stayed at the stall's start, in one run for over four minutes, and the command said "Partition 0 has no owner". With heaps of 700 MB they moved after about 20 s.

**Cause.** Beyond its frontier each owner may have events that the others lack, so the salvage took all that each of them had. In a stall that is the whole stall, of all lanes, three times over.
The ended lane's frontier moves only with the salvage's last entry, so owners had to take all of it before any final. With ids and pages spilled, each repeat reads the disk, and an owner took about 30,000 a second.

**Wrong guess.** That each failover of a feed began a pass. A log of every stream showed one stream of the ended lane's row, never opened again, whose frontier stood still while it brought more bytes than all other rows together.

**Fix.** The salvage reads a partition's owners side by side, and stages a copy only once (`OwnersInStep`). No owner gets more than two chunks ahead, so it remembers only the newest copies, by 128 bits of hash (`SeenCopies`). One that it has forgotten is staged again, which changes no result.

| | Before | After |
|---|---|---|
| The case above: finals flow, after the command began | Not after 90 s, when the run ended | 55 s, of which 20 passed before the record |
| The simulator, with 60,000 events in a stall of 40 s: an owner's repeats | 181,550 | Under 66,000 |

The first row is one run each, on three cores.

| Other option, on paper only | Why not |
|---|---|
| Read only one owner | An event that only another had shown would be lost |
| One set for the whole salvage | It grows with the stall, and is full when it matters most |
| Leave out what the sound lanes have | It would remove the last pass too. But owners don't know an event's lane, so the gatherer would have to read all lanes |

**Cost.** Two hashes for each salvaged copy, and while the nodes are frozen at most the memory of a node's jobs. We did not time the freeze apart.

**What is left.** The sound lanes' events still come twice, once in the salvage. And if a second loss follows before the stall's windows are stored, each node's `losses/owned` adds a copy.

**Test.** `LossAfterStallTest` allows an owner about one pass of repeats. `OwnersInStepTest` has a stall of twenty times the memory.

**A second reading.** An independent tester ran six real nodes with `memory_mb` at 16 and at 4, and about 80,000 saved events each time, with resends and with ids shared between keys.
One owner was cut off just before three nodes were killed, so that about 1,900 events of the lost lane were on only one of two surviving owners. The second run cut off the other owner.
After `recover lost`, every owner listed each event of its keys that a survivor had shown or confirmed, and listed it once. A Java subscriber had the same totals. The run at 30,000 events a second was not repeated.
The subscriber of that run had stopped at the incomplete windows because it did not ask for them. As documented, such a subscription ended with `Lost` here, and one with `withIncomplete()` went through them.
