# After 64 MiB of statements, a restart lost every view and field

**Found by.** An independent review of the design, and then a tester of the known bugs, on real processes at a7b1cbc49.

**How it showed.** A blocklist of 125 KB was replaced 265 times, which an hourly job does in eleven days. After a clean restart `/v1/views` and `/v1/fields` gave 200 and `[]`, valid events were `malformed`, and with `keep` no final came.

**Cause.** The writer allowed 96 MiB of statements, and `StateFile` read only the first 64 MiB of a file, whose checksum then failed. Cold documents had the same ceiling.
The node then took its empty schema for the newest, since no holder had a newer one.

**Fix.**
- A state file or a cold document is read whole, so the files that 0.4.0 left are intact and open.
- A node whose record was damaged vouches for no schema until it knows the changes up to its own start.
- The history is no longer one value that is written whole: see [the design](../a-long-history.md).
- A gateway's link was closed once 64 MB waited on it, which its first news could exceed alone. That limit now leaves the news out.

**Tests.** `StateFileTest.whateverWasWrittenIsRead`, `LongHistoryTest` and `ChangeListsTest`.

## A second reading

An independent tester left one node of 0.4.0 in this state, with 67 MiB and `keep`. The new build had its fields, views and finals within 11 s, kept them over a kill, and passed the audit.
Three nodes were filled to the limit of 96 MiB while two were killed in turn, and each came back whole. A gateway and Java clients, new and of 0.4.0, worked beside that. The old client's sends took up to 2.3 s while statements ran, since it gets all of them each time.
A node with a damaged part said `unavailable` until it had its fields again.

Three things did not hold: [a slow link](long-history-shuts-out-a-node.md), [a missing record](missing-record-vouches-for-no-fields.md) and [a running node's backup](live-backup-lacks-a-part.md).
