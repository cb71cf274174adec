# A restore waits while the cold store is full or read-only

**Open.** Nothing is lost. Once the store takes writes, the nodes finish by themselves.

**Found by.** An independent tester of the cold store, on real processes.

**How it shows.** All disks are lost, and the store can be read but refuses writes. The restore waits, and no stored window can be read meanwhile. Release 0.2.0 went on.

**Cause.** A restore now waits until it has written its claim. That is [the fix for a worse bug](rehearsal-takes-store-if-its-claim-fails.md), in which a rehearsal shut a running cluster out of its history.

**What a fix takes.** The record could be made without the claim, if the nodes then wrote nothing to the store until a claim had gone unrefused, also after a restart. That was not built.
The message now asks for room or for the right to write. Its only advice had been to go on without the store, which would have given up a sound history.

**Test.** `StoreInLossTest.aRestoreNeedsNoRoomInTheStore` is expected to fail at that point, and then takes the way out.
