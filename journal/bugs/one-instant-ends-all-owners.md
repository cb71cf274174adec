# Events with one `earliest` ran their owners out of heap together

**Found by.** An independent tester of limits, on 0.4.0.

**How it showed.** Two million events with one stamp, within the view's documented 64 MB for an instant, ended nodes with 384 MB of heap. With more heap, views were over a minute behind.

**Cause.** A feed's position was a time, so an instant could not be divided. It was gathered whole, up to 64 MB whatever the heap, for several partitions at once, copied twice and never charged. A reply that found no room was dropped, and the instant read again.
The limit was also checked only after each page, which may give a view 16 MB.

**Fix.** A position is a time and a hash of events' ids. An instant that does not fit in a job's memory is sorted by that hash on the disk, once, and given out in parts (`LargeInstant`). The limit of 64 MB is gone.
Sizes are checked after each event, and jobs and gathered replies are charged.

| Way to divide it | Why not |
|---|---|
| By a hash of the view's key | One key may have the whole instant, as with `COUNT(DISTINCT)` or a view of single events |
| By the page's number | Owners have different pages, so a feed could not turn to another owner halfway |
| By the id's hash, reading the events again for each part | By arithmetic, 55 MB in parts of 0.6 MB are read 90 times |
| **By the id's hash, sorted once** | Chosen. Any owner can go on from any position, and the file is only a cache |

**Measured.** Three nodes on three cores in all, with 384 MB each, took 1,838,000 events with one stamp and a distinct value of 200 bytes each. One view had a key for each event, and another had all under one key. No node ended, and both views were current about a minute after the hold. The second's count and distinct count were exact. Each node had read 8 to 14 million events for the two.

**Cost.** Such an instant is written to the disk once more, and stays for 10 s after its last part was read. The view can't be read fresh while it has only some parts. The peers' version rose.

**Test.** `LargeInstantTest`.

## A second reading

An independent tester gave three nodes with 320 MB each 120,000 payments of one key and one stamp, with 118,000 distinct values of 200 bytes, and 11,800 signals. Each node was killed in turn after the hold.
A `COUNT(DISTINCT)`, one with `EXISTS`, a fresh read and the 4,000 alerts of a view of events were all exact, and reads gave 503 until then. No node ran out of heap. The view of events took about five minutes, on three cores that had other work too.
