# `trySend` still made one event of two

**How it showed.** Two ids that ended in different halves of a surrogate pair were written with `EventWriter` and sent with `trySend`. Both were `Saved`, and one counted.

**Found by.** A tester, on real processes.

**Cause.** [The first fix](java-client-saves-broken-names.md) checked names in `send` and in reads. The encoding itself still turned the half into a lawful `?`, in runs and in the names of holds.

**Fix.** `WireWriter` writes the half as U+FFFD, which no name may hold, so the node refuses it as `malformed`.

**Test.** `JavaClientTest.halfASurrogatePairIsMalformedInARunAndInAHoldsNameToo`.

**Cost.** One more pass over each string that is written, not measured.
