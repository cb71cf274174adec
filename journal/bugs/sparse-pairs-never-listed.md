# A page of sparse pairs could take longer than any read is given

**How it showed.** Found by reading. If a key's stamps overlap and few of its events pair, each slice of its authorizations is held against all of its signals. With millions of both, that passes the 80 s
after which a read is given up, so every try gave 503.

**Found by.** Not recorded. It was left after the fix of [one-page-of-pairs-blocks-reads](one-page-of-pairs-blocks-reads.md).

**Cause.** A page had to be full, or the last, and no work was kept from one try to the next.

**Fix.** If the work may come to over 100 million looks at events, authorizations are taken in the order of the list, in rounds. When that much is done, the page ends there, with a cursor.

**Tests.** `CostlyReadsTest.pairsThatAreTooMuchWorkForOnePageComeInShortOnes`. `SlicedPairsTest` checks that short pages give exactly the pairs of the rule.

**Cost.** Such a page can be short or empty though more follow. The whole list still takes as long.
