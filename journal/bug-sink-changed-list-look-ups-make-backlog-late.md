# After a change to `tidemark.ignore`, the Kafka sink's backlog may grow late (open)

**How it shows.** The list is changed, even by a field that is no time, while 160,000 fresh records wait. In two runs 56,676 and 67,127 of them became `past-horizon` dead letters. With the list unchanged, all counted. None is lost silently.

**Found by.** A tester who attacked the sink's last fixes, on real processes.

**Cause.** It is the price of [sink-counts-twice-by-another-time](bug-sink-counts-twice-by-another-time.md). A record of that backlog is looked up if it has a time that is earlier by even 1 µs, as a Kafka timestamp nearly always is.
Each poll waits about 0.2 s for that. The fix was kept, since a dead letter can be seen and a double count can't.

**Not tried.** Skipping times that are only a little earlier would let a rare double count back in. Looking up the next poll's records while this one's are sent would not.

**Test.** None: whether records grow late depends on the machine's speed.
