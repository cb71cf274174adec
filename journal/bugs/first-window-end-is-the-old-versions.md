# A new threshold was listed with the old one's first window

**Found by** independent testers of first use and of the core.

**How it showed.** After a change of only `HAVING`, `/v1/views` gave version 2 with a `first_window_end` whose window was of version 1.

**Cause.** Such versions share one saved view. The list took the number from the newest, and the window from the saved view.

**Fix.** It gives the newest version's own first window.

**Cost.** None.

**Test.** `ViewVersionCallsTest.aNewThresholdIsListedWithItsOwnFirstWindow`.
