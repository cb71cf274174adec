# Proof before deletion

**Problem.** Testers on real processes showed seven ways in which history was deleted, given up or called stored on a claim: an old listing, a manifest, another node's `cold`, a signature of any age, a removal that a peer had only repeated, a listing without manifests, and a description written once.
[Storage](../docs/internals/storage.md#the-cold-store) has the evidence that each act needs now.

## What proves that the store has a file

| Option | Against |
|---|---|
| A new listing in each round | It misses damage within an object |
| One node reads back, and tells the others | That is a claim again, and that node may have another store |
| One verified view of the whole series in each round | 13 months are 190,000 pieces |
| **Each node reads back each file, in the job that gives it up** | All history is downloaded once for each holder. [We had refused that](bugs/files-left-to-a-store-that-lacks-them.md) for its cost |

Leaving a *gap* to the store deletes nothing, so a listing is enough there, as long as nobody frees a copy on that word.

## What proves that the store is shared

| Option | Against |
|---|---|
| A token for each start, which peers confirm by message | To count all members, each must talk to most others |
| Signatures with the cluster's time | Time stands still when all disks are full, which is when files must go. And it can't tell the minutes before a move from those after |
| **A signature counts if this process saw it appear** | Nothing goes for up to two periods after a start |

If URLs are changed on running nodes one at a time, against the manual, the last may go on deleting for three periods.

## What follows a loss

Keeping the files until an operator puts the object back has no end if the object is gone. So a node uploads those positions again.
We first meant to replace whole pieces, and to make a gap of a whole piece. But the sound blocks of a lane's piece may be the only copy, so both go by blocks, and a manifest may now lead to the head and the tail of one piece.
`keep` would then have deleted the tail's objects with the head. So the whole piece is also listed as superseded, and goes from there.

A lost page is replaced only by a node that has all below it. Otherwise putting the page back would no longer help.

Claims that a *manifest* lacks do not become gaps by themselves. With a wrong URL on all nodes, that would split the history between two stores. The operator starts the nodes once without `cold` instead.

## Wrong guesses

- Looking for objects of later manifests seemed enough against missing ones. With one piece, the test's stand-in still began a second chain, whose objects then made the first look incomplete once it was put back.
- Two tests flipped one byte in the middle of an object, and passed on the old code: they had hit a header that no read uses.

## What it costs

| | Before | Now |
|---|---|---|
| Requests in a round of one series with five holders, beside its objects (`ColdSyncTest`) | 13 to 17 | 31, of which 15 are signatures that all of a node's series share |
| Downloads of each stored byte (computed) | 1 | 1, and 1 more for each holder or owner |
| The patrol, for each series and node in a round (computed) | none | About four listings and up to four pages |

None of it lies on an event's way, and none was measured on a real bucket.

The patrol first ran in every round. Rounds follow each other at once in a backlog, and seed 332 of `simulate --cold` then missed its 30 s for a lane of 3,217 entries in tiny pieces. It now runs at most twice in a period.
