# The page left out the alerts of a replaced version

**Found by** an independent tester of the web page.

**How it showed.** After a view was replaced early in its step, the page said "No grade has changed" although a key was raised. Closing alerts never showed. A new `HAVING` also moved the plot to another key.

**Cause.** `views.js` worked out the versions for itself: it asked from the newest one's first window, along that one's step, and dropped alerts with other keys. Any change of the view began a new list.

**Fix.** It asks the stream by time alone, and keeps the list and the chosen key while the name stays.

**Cost.** A page that is opened within ten minutes of a replacement makes owners compute the old version's last windows again.

**Test.** `PageViewsTest.listsTheAlertsOfEarlierVersionsAndKeepsTheChosenKey`.

## A second reading

After five versions, with two cut windows and a change of key, Chromium listed the same eight alerts as the stream.
