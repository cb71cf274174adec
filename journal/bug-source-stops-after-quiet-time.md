# After a quiet time longer than `keep`, a restarted Kafka source stops

Open.

**How it shows.** With `keep=15s`, a source wrote one final and ran on, up to date, while no event came. When it was restarted after `keep` had passed that final, its task failed:
"The finals from window … on are wanted, but the cluster keeps only those from …". The gap was empty. Resetting the connector's offsets, as the message says, gets past it.

**Cause.** The offset is the window and key of the last final, since `FinalsTask` can store one only with a record. After a restart it can't tell empty windows that it has seen from windows that it has missed.

**What was tried.** Nothing for the source. [The fix for `tail`](bug-tail-of-quiet-key-ends-with-keep.md) sends a place without data, which here would be a record in some topic.

**Test.** `SourceStartTest.aSourceThatWasUpToDateRestartsAfterAQuietTimeLongerThanKeep`, an expected failure.
