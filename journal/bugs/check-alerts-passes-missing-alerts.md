# `audit --check-alerts` passed a file that lacked alerts of a view that was later replaced

**How it showed.** With `--from` and `--to`, a file lacked 4 of 8 alerts from its middle. The audit exited with 0, and had no note.

**Found by.** An independent tester of the commands, on real processes. The same tester read that an altered `window_start` or `partial` was ignored.

**Cause.** A view's streams end when it is dropped, so its last alerts may reach nobody. The audit excused all after the file's last one, however early that was. And it followed each version of a view by itself, so a file with nothing of one version was not held to it.

**Fix.** A file is held to every view of the names that it has. Only alerts of the last 3 s before a drop are excused, if none after them came, and a note says so. The logs can't tell how far a view lagged, so one that lagged more shows as a difference, which is true: its subscribers missed those alerts.
`window_start` and `partial` are compared too.

**Tests.** `ViewAuditTest.aViewThatWasReplacedIsOwedUntilJustBeforeThat`, and a further forgery in `aMissingRepeatedAlteredOrInventedAlertIsADifference`.
