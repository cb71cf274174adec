# A window with very many keys ended every stream that came to it

**How it showed.** One partition had 142 MB of finals in one window. No subscription without a filter got past it, however often it resumed. Over HTTP far less was enough:
a stream or a listing failed with 413 once eleven times a block, or the window's blocks of all partitions, had no room in `reply_bytes`.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** A window's finals in one partition were one block, and an answer had whole blocks only. A node that served HTTP also held the whole window, and one block of it as objects.

**Fix.** An owner answers "large" for a block of over 16 MiB, and gives it in pages. Pages go by keys, so any owner can give the next one. A `Subscription` puts them together, so its listener sees no difference.
An HTTP stream or listing holds one page at a time, and does the same whenever the window as a whole has no room. Results are printed from the packed block.

**Tests.** `LargeWindowTest` for owners and subscriptions, and `PagedReadsTest` for HTTP. On three real nodes, the Java client and the listing then each got all two million keys in 6 s, and a stream got them too.

**A fault in that fix.** A stream that found no room read only its first incomplete window in pages, and then tried again. If that one was empty, it fetched the large window once for each empty one before it,
so from `from=0` it never arrived. It now first finds the next window that has results, keeping no block. `ResultQueueTest` shows it, and also holds random changes between pages and subscriptions against what is stored.

**Cost.** A new query and two new answers, between nodes and in the binary protocol: another client must learn them to get blocks of over 16 MiB. For each page the owner reads the whole block.
Totals of such a size come only with their pairs. An HTTP stream gives no provisional results while it reads pages. The Java client still needs room for the whole block, twice.
