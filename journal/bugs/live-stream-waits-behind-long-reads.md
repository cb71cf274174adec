# A live stream of a large window waited behind its token's costly reads

**Found by.** An independent tester of reads, on real processes. No answer was wrong.

**How it showed.** Thirty readers asked for pages of pairs that take a second each. A stream of finals with the same token came to a window of 11 MB, waited 10 s, and was ended with 503. At 7 MB, or without the readers, it took under a second.

**Cause.** Only what the loop could answer was kept apart from other reads. A job is needed for finals in parts, for a window that has left the memory, and for the keys that a resumed provisional stream takes back.
The stream then shared five things with its token's readers: a queue, the one long turn, two workers, and the memory for their jobs.

**Fix.** A stream's query is *live* if its window is in memory, or ended at most 10 s before the newest final one. Live queries have their own queues, worker and pool of memory, as reads of the cold store do.
They still keep to the reads' share of the cores. Letting them borrow from it was rejected on paper: many streams would then make every other read wait a second for each page.

**Test.** `LiveStreamTurnsTest`. On one real node with thirty such readers, the stream was ended after 12 s. It now has the whole window 1.1 to 1.8 s after its end, in nine windows, with heaps of 1 GB and 256 MB.

**Cost.** Reads may claim another eighth of the memory for work, or one answer if that is larger. Lists over HTTP of a window with over 16 MiB use the same query as streams, and take turns with them while that window is new.
