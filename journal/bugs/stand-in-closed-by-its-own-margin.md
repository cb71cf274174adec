# A stand-in relay closed because of its own margin

When a reader leaves, a relay closes if all its other readers are more than 2 s ahead of it. That is meant for a relay which was cut off.

A stand-in for a late row starts before its first reader, by 0.3 s and a quarter of the lateness. From about 6.5 s of lateness on, that margin alone is over 2 s.
So a reader that left early ended the feeds of all the others. They asked again, and the next relay began just as far back. It cost time and reads, and no event.

It was found by reading. The relay now adds the margin to the 2 s. Capping the margin would have given the slowest readers merges of their own again.

`StandInRelayTest.aReaderThatLeavesDoesNotMakeTheOthersStartAgain` needed two streams before, and needs one now.
