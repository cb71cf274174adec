# With `keep`, thousands of ended views blocked every node's loop

**Found by.** An independent tester who followed the lead of many ended versions, at a7b1cbc49.

**How it showed.** With 10,000 views made and dropped, receipts took up to 3.9 s once `keep` was set. With 15,000 on three nodes, none came.

**Cause.** Each second, `keep` asked which events the views still need. That decoded the last version of every name that ever was, and each look-up of an ended view searched all of them.

**Fix.** Ended views are indexed by id and by name (`EndedViews`), and readers of alerts use that too. `keep` decodes only the views that began before its edge and had alerts after it, and their predecessors.

**Test.** `EndedViewsUnderKeepTest`, with 100,000 ended views.
