# With one node cut off, two pipes with one prefix still lost rows

**Found by.** An independent tester of [the fix for such pipes](rest-of-a-pipe-reuses-ids.md).

**How it showed.** Of three nodes, the one in `--url` was cut off. Two pipes with one `--id-prefix` both said "Saved 2 of 2", warned that no node could say whose the prefix was, and exited with 0. The finals had 3 cents of 33.

**Cause.** Events move on to another node within moments, but the question about the prefix waited for the named one to give up, which takes longer than the 3 s that rows wait. A file with its own times had the same 3 s for the same kind of question.

**Fix.** A read of the table that has no answer after 0.7 s also goes to four other nodes, and later calls stay with the first that answers. Entries still go to one node, so that none is saved twice.
The addresses are those that the client has for events, so it need not ask the slow node who the members are.

**Cost.** Up to four more reads while a node is slow. `TidemarkClient` has one more method, `addresses`.

**Test.** `FileTableTest`.

## A second reading

In a rerun, the second pipe was refused after 3.4 s. By reading, behind a gateway only the given addresses are asked at once.
