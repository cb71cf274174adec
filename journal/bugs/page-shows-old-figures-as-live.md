# The web page showed old figures as live ones

**How it showed.** With the serving node killed, "Missing copies: none" stayed green, the rates stayed, and the dead node was "well". With it paused, "Finals are flowing" stayed for 15 s.

**Found by.** Using the page as a new user would.

**Cause.** A failed call changed only its own note, and a call failed only after 15 s.

**Fix.** `turns.js` knows each panel's last answer. It dims and dates a panel whose call fails or takes 5 s, and all of them when the status takes 2 s. The slow call goes on: ending it at 2 s would leave the page empty on a slow link.

Mended with it:

| Fault | Fix |
|---|---|
| An open merchant stayed at its error after a restart | It is asked for again every 2 s |
| "Waiting for" named a live node before two dead ones | Nodes that don't answer come first, and the note has the rest |
| Clicks were lost when a row was rebuilt between press and release | `redraw.js` waits for the release. Reusing rows would keep the click, but could give it to another merchant |
| A typed merchant got the window from when the page loaded | Only a time that the user typed is kept |
| U+202E in a key reversed the figures beside it | Such characters are spelled out, and keys are isolated |
| The keys `.` and `..` could not be opened | Their finals come from `/v1/results`. Browsers resolve these in a path even when escaped, so their events and their views' plots are still not drawn |
| Pairs and alerts were left out without a word | One authorization's pairs bring their own signals. The notes count what is left out |
| Keys that were raised over 90 steps ago showed nowhere | A button lists the raised keys. The page does not ask by itself, since the first list has the owners read a whole window |
| Sums were in units here and in cents there | Cents everywhere, since the page can't know which of a view's values are amounts |

**Tests.** `PageFaultsTest`, `PageViewsTest` and `PageTest`. The test of a pause takes away the calls' time limit, so it needs no stopwatch: only the alarm can bring the mark.

**Cost.** Nothing.
