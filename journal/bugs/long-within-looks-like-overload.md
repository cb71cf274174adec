# A long `within` looked like overload

**How it showed.** By reading, and then in a test: with `within=20s`, an owner that was counting its newest complete window reported that it was 19.5 s behind. Two such reports in a row are overload, and producers are then slowed down.

**Found by.** Reading, while [each setting was tried at both ends](../settings-at-both-ends.md).

**Cause.** `WindowFinalizer.workedBeforeMicros` allowed for `max_uncertainty` in the time at which a window is due, but not for `within`.

**Fix.** It allows for both.

**Test.** `ExtremeSettingsTest.waitingOutALongWithinIsNoBacklog`.

**Cost.** Real overload is seen later by `within`.
