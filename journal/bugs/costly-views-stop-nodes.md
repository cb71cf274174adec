# Costly views exhausted the heap of every node, and could keep half of a disk for good

**How it showed.** With a hundred views of wide distinct values, two of three nodes with 384 MB died within 35 s.

**Found by.** Reading for whatever grows without a limit.

| What had no limit | Fix |
|---|---|
| Each shard's inbox had one, but not their sum | One for the node, with an even share for each (`PartialBacklog`). Past it, replies are dropped and asked for again. Pieces that wait for other replies are given up, or all could wait for each other |
| Replies that wait for their slowest partition | They go at once when they are many |
| A watched key's distinct values were charged only at its step's end, which may be a day away | They are charged as they enter. A key that doesn't fit is read from the disk once, at that end |
| The list of suspects, which was also sorted every second | Past its share of the memory, every key of the step is one (`Suspects`) |
| The lists of runs on the heap | As for the disk |
| At the disk's limit views only waited. None could then move on and free anything, while events needed the room | Each view has its own file, and the largest is stopped and deleted (`ViewRoom`) |
| Ten threads, and two for each partition, each got as much CPU as the node's loop | All share half of the cores, as reads share a third. Views that keep up may borrow a second of that |

**Tests.** Clause 143 of `check/`, and `ViewStoriesTest.theLargestViewGivesItsRoomBackToEventsAndReturnsWhenThereIsMore`.

**Cost.** A view catches up at half of the cores at most. What that gains was not measured: the machine was too busy. Writes of views still compete with the journal's for the disk.
