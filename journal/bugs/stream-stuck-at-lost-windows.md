# After an accepted loss, streams waited for the lost windows for ever

**How it showed.** All three nodes were killed, and two lost their disks. After `--accept-loss`, new finals were served, but a running `tail` never printed another.
Every node ended its stream with `behind`, and told it to resume on another. Nothing said that windows were lost, or where to go on.

**Found by.** A tester who attacked the fix of lost-lane-read-as-final-zeros.

**The cause.** An owner had one answer for every gap: "not yet". A subscription has no deadline, so it kept asking for windows that no node will ever have.

**The fix.** An owner answers a subscription with `Answer.Lost` if the window's loss is accepted, every member that is not declared gone has said that it lacks it, and all
that compute the partition have stored later windows, so that none has it only in memory (`History.lostForGood`). The subscription gives all earlier finals, and then ends.
An HTTP stream ends with 410 `lost`, `tail` exits, and the Kafka source fails. Each names the first window after the loss. None skips by itself.

**What is left.** While a member that may have the windows is silent and not declared gone, the stream still ends with `behind`. If partitions lost stretches that begin at
different windows, a reader may be stopped once for each. A read of one lost window still gives 503.

**The tests.** `GoneDisksTest.aSubscriptionEndsAtLostWindowsAndSaysWhereToGoOn` and `HistoryTest.windowsAreLostForGoodOnlyIfNoDiskHasThemAndEveryOwnerIsPastThem`.

**The cost.** A new answer, 16, in the peer format and the binary protocol, and a new HTTP code, `lost`. A listing of a whole lost window that is read in pages can give it too, in place of 503.
