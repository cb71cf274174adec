# A relay asked a holder again and again, as fast as the network allowed

**How it showed.** One of the fuzzer's seeds for peer messages made three simulated nodes allocate 954 MB in four seconds, where 256 MB are allowed. No answer was wrong.

**Found by.** `RegressionTest` in `fuzz`, after the founding number had changed which messages that seed edits.

**Cause.** A relay that sees a stream contradict an entry that it knows opens the stream anew, so that the holder gets that entry and stops the lane.
If the holder can't see the contradiction, the new stream does the same, and the relay opened it again without a pause.

**Fix.** If that new stream contradicts too, it is declined, as one that lacks old entries is. Nothing more is taken from it, and the holder is asked again once the stream counts as silent.

**Test.** That seed, unchanged.

**Cost.** A holder hears of a second contradiction that much later.
