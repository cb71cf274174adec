# Views that are behind are starved by pauses that they did not cause

**Open.** Nothing is lost or wrong, but alerts come late.

**Found by.** A developer who tried [the suspects about views](../suspects/views.md).

**How it shows.** One real node with 20 views and 10,000 events a second was stopped for 25 ms in about every 100. The views' lag fell only from 50 to 28 s in a minute, with most cores idle. Without the stops it was gone in 15 s.

**Cause.** `ViewPacer` halves the share of late views whenever the node's loop is over 10 ms late, for whatever reason. A look that is on time gives back only a hundredth. So the share stays near its least, a quarter of a core.

**What was tried.** Counting lateness only if the loop had also run, waited for a core or been stopped for garbage for 10 ms. That left a lag of 32 s after the minute.

**Test.** `ViewPacerTest` is expected to fail. It runs the real pacer on a simulated loop with such stops, and measures the share, not the lag. On three cores late views keep 27% of their share, and all of it without the stops.
