# Reads of cold windows waited up to 24 s for each other

Seeds 343 and 509 of `simulate --cold --disasters` at 9cdf259b did not give all finals within 30 s. We first suspected the loss, and then the tiny cache.
A trace of the store's requests showed thousands for other readers' results and lists. All cold reads of a partition had one worker, which spent its time waiting for the store.
At 30 ms a request and two for a read, that would be 17 reads a second.

A partition now has up to four such workers behind one queue. In seed 509 the slowest first answer on node 0 fell from 24 s to 4 s, and both seeds pass on that commit with only this change.
