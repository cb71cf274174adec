# After routes get longer, a short surge gets events refused for over a minute

**Open.** Nothing is lost, and the refusals say `overloaded`.

**Found by.** An independent tester of known issues, at a7b1cbc49.

**How it shows.** Three nodes took 3,000 events a second, and their routes became 145 ms longer. All events were still saved. After a surge of 3 s, up to 18% of the same load was refused, and some still was 80 s later.

**Cause.** `TransitWait` takes all delay beyond the quickest message for a queue, and its baseline rises by only 0.5 ms a second. So the wait stays above the target of `IngestThrottle`, however much that refuses.

**What to try.** Take as the baseline the least transit time of the last 10 s or so, with a short drain to measure it. No fix has been tried.

**Test.** `LongerRouteTest`, expected to fail. From 30 to 40 s after the surge, with two seeds, 16% of the events were refused. With routes 120 ms longer it was 10%, and with unchanged routes none.
