# Legal requests of wide events ran nodes out of heap

**Found by.** An independent tester of heavy loads.

**How it showed.** Three nodes with heaps of 256 MB were each sent requests of nearly 32 MiB, with 64 full fields in each event. Two ended with `OutOfMemoryError`.

**Cause.** A body was cut into runs of 16,384 events, and a page had 1,024, whatever their size. So such a request became one entry of 32 MB and pages of 16 MB, which every step copies whole.

**Fix.** A run also ends at about 1 MB, and a page at about 500 KB. A shard decodes no further block once it has that much.

**Test.** `PostedEventsTest`, and `LargeBatchesTest.pagesOfWideEventsStaySmall`.

**Cost.** The parts are saved one after the other, so a body of 32 MiB takes about 35 commits, as one of 500,000 small events always did. Some parts may be refused as `overloaded` while others are saved.
Pages that were stored before are read as they are. A frame of the binary protocol, of at most 8 MiB, is still one entry.
