# One event halted all three owners of its key, at every start

**How it showed.** A binary event spelled its key's length in ten bytes. It was saved, and every owner halted on it, again after each restart.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** `WireReader.varint` shifted the high bits of a tenth byte out, so every number had further spellings. Ingest saves an event's bytes as they came,
and the owners' tables take each length for one byte. Ingest and those readers each had their own idea of a sound event.

**Fix.** A tenth byte above 1 is refused. `EventCursor.hasReadableNames` states what the tables rely on, and both ingest and the readers of saved events go by it.
The new fuzz target `saved-events` follows a batch from its bytes to a final look-up of each event that was saved.

**Test.** `WireReaderTest.aNumberHasOnlyOneSpelling`, and the first seed of `saved-events`, which `RegressionTest` replays.

**Cost.** Three comparisons for each event.
