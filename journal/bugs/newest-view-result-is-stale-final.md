# A cut-off node gave an old window as a view's newest final

**Found by** an independent tester of views. Twenty seconds after another node had graded a card `certain`, the cut-off node answered with `final` and `none`, for a window 24 s old.

**Cause.** The owner compared its view with its own frontier, which had stopped too. `HedgedRead` took the first final of any query, though here the owner chooses the window. The busiest keys of the newest window had the same flaw.

**Fix.** Such a final ends a read only if, by the reader's clock, the next window is not overdue. Otherwise all owners are asked and the latest window wins, and it is given only if a second owner has been heard. So a stall still has a newest final, and a lone owner gives 503.
Two owners may be cut off together, and `local=true` asks no other. So a node that does not hear from most of the cluster also refuses these queries.

**Tests.** `HedgedReadsTest.anOldWindowIsTheNewestOnlyIfASecondOwnerHasNoLaterOne`, and `ViewEdgesTest.anOwnerThatIsCutOffDoesNotSayWhichWindowIsTheNewest`.

**Cost.** While finals are held back, such a read takes a round trip to all owners. While most nodes are down it gives 503. A read that names its window is as before.
