# A list of events with 64 full fields was refused, and its reading had no limit in bytes

**How it showed.** With heaps of 384 MB, the first page gave 413.

**Found by.** Clause 144 of `check/`, which is also the test.

**Cause.** Pages, and what an owner reads ahead, were sized for 400 bytes an event. Fields can add 16 KB. Lists of pairs also held the fields of events of which they need only the ids.

**Fix.** Both are sized by the widest event that the cluster's fields allow, and pairs leave the fields out unless they are asked for.

**Cost.** With many short fields, pages are shorter than they need be: 400 events with 64 strings.
