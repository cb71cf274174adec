# The audit of a flooded window ran out of memory

**How it showed.** One window had 300,000 keys and 900,000 events of one more. With 64 MB of heap, the audit of that sound cluster exited with 1. An audit of a larger flood had taken 24 GB.

**Found by.** Not recorded. It is among [the suspects](../suspects/audit.md).

**Cause.** Each core held a window's results as objects, several times over, a fingerprint of each event for each owner, and all stamps of the busiest key.

**Fix.** Stored finals stay packed, and are compared with the replay in the order of their keys. Stored events are sorted on disk, like those of the logs, and compared byte for byte.
A key's pairs are counted in slices, and the authorizations that don't fit wait on disk.

**Tests.** `FloodAuditTest`. `AuditReplayTest` holds pairs that were counted in slices against the reference.
On three real nodes with two million keys in one window and partition, an audit with 1 GB of heap ran out before, and now ends with 0 in 25 s.

**Cost.** More room in the scratch folder for a large window. The time for one key's pairs grows with the product of its slices, each of up to 400,000 stamps.
