# After `--accept-loss`, a lost signal pairs with later events on some owners only (open)

**How it shows.** With `within=40s`, a signal is fed to one owner and then lost, while the lane's survivor is cut off. An authorization is saved 10 s after the loss was accepted. The owners' final pairs for its window differ. Their totals agree.
It takes a `within` that is longer than the time from the signal to the end of the doubtful windows.

**Found by.** Reading, while [resend-after-loss-counts-twice-on-one-owner](bug-resend-after-loss-counts-twice-on-one-owner.md) was fixed, and then a test.

**Cause.** The same: an owner keeps the lost copies that it was fed, and can't tell them from surviving ones.

**Why it is open.** No fix was tried. The same replay of the lanes would mend it, if a shard began one whenever a signal of the lost times is within reach of a later window.
But under load that holds at nearly every loss, so all owners would replay at once, and give up the withheld windows that they have computed and not yet stored.

**Test.** `GoneDisksTest.allOwnersGiveTheSamePairsWithinReachOfALostSignal` is expected to fail.
