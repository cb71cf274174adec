# `keep` ended 13 months of history up to a week late

Deleting needs `keep` of running time, and the marks that count it were thinned to a 32nd of their age. That is seconds in any test, and days at 396 days.

Two nodes that exchanged their ages every ten minutes for 450 days were up to 21 hours late for `keep=30d`, and 170 hours for `396d`.
Marks are now at most an hour apart, or a 1,024th of their age. That gives half an hour, and 5 hours. The file grows from 4 KB to 53 KB.

A line between the marks would have kept it small, but needs a new format, and a proof that holds through stalls and merges. `RetentionTest` and `AgeTest` cover it.
