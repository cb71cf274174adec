# `export` wrote nothing once `keep` had removed all of a former member's lane

A replay took each lane's committed frontier from the entries that it read. Of such a lane it read none, so no window counted as settled, and the command exited with 0 and empty tables, for good.
A lane with nothing left to read now counts with the frontier at which its source says it ends. Found by reading; `ExportedStatusTest` covers it.

Two more faults of the export were mended with it:

- A member that joined while the lanes were being opened was not read. The replay now looks at the members again, as `checkpoint` did already. No test forces that moment.
- The Parquet library holds up to 128 MB of each open file. So 4.6 million events ran out of a heap of 200 MB. A file now ends at its thread's budget.

Those 4.6 million events took 9.8 s and 27 CPU s on four busy cores, beside 7.7 s for `audit --results`, and gave 117 MB. In DuckDB, all 676,601 finals equalled the audit's, and so did the sums of the events.
