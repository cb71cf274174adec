# Alerts of views that are replaced all the time lag after power cuts

**Open, and not traced.** The alerts' values were right.

**Found by.** [An independent record of clients' calls](../fixes-since-0.3.0.md#the-same-checks-after-the-work-on-speed), on 1d4045019.

**How it shows.** Three nodes on five crowded cores took 45,000 events a second, and the power of all was cut. Two views were replaced every few seconds. Their alerts were about 100 s behind, and one reader of each was still 13 and 31 s behind at the end.
We don't know whether 0.3.0 does better on such cores.

**Test.** None.
