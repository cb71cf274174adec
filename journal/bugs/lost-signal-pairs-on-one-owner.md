# After `--accept-loss`, a lost signal paired with later events on some owners only

**How it showed.** With `within=40s`, a signal is fed to one owner and then lost, while the lane's survivor is cut off. An authorization is saved 10 s after the loss was accepted. The owners' final pairs for its window differed. Their totals agreed.
It takes a `within` that is longer than the time from the signal to the end of the doubtful windows.

**Found by.** Reading, while [resend-after-loss-counts-twice-on-one-owner](resend-after-loss-counts-twice-on-one-owner.md) was fixed, and then a test.

**Cause.** The same: an owner keeps the lost copies that it was fed, and can't tell them from surviving ones.

**Fix.** The same replay of the lanes, if a lost signal may reach a window beyond the lost times that the shard has still to compute (`LostCopies.mayPairFrom`).
Those times end over half of `max_uncertainty` after any lost `earliest`. So such a pair needs a stamp of which `1.5 * width + within` spans that margin: 160 ms wide at the default settings, and any at all once `within` is 250 ms.
A shard notes only its newest signal and its newest such stamp, and replays if both are late enough. With the default settings and narrower stamps it never does.

A stored window of the lost times keeps the signal, and lists and look-ups join the stored events again. So just after those times they too are held against the key's final count (`LostSignals`), and are refused if they differ.

**Test.** `GoneDisksTest.allOwnersGiveTheSamePairsWithinReachOfALostSignal`, also after a restart of all and after a refill. All three failed without the replay. The check of lists and look-ups is from reading: the test also passes without it. No test has wide stamps with a short `within`.

**What remains.** From reading: a relay that has not heard of the loss may bring the signal back, as it may a first copy.

**Cost.** Without an accepted loss, one addition for each event and two comparisons for each stretch. After one, the replay costs what it does for a resend, and with a long `within` under load all owners make it at once.
The signal need not really be lost for that: a later one is enough. Lists and look-ups within reach of the lost times take one more join of their key. No format has changed.
