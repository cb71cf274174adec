# A paused Kafka sink moved its hold past all that came meanwhile

**How it showed.** The connector was paused for 10 s under 800 stamped records a second. When it was resumed, 6,530 good records became dead letters with `frontier-passed`.

**Found by.** Not recorded. It was first written down in acc72b4a.

**Cause.** A worker goes on calling a paused task with empty polls, as it does when no broker answers. The sink took them for silence.

**Fix.** At first an empty poll vouched only for the time of the consumer's last fetch, as JMX showed it. That missed one broker among several, so the task now
[compares its consumer's positions with the partitions' ends](sink-takes-unreachable-broker-for-silence.md).

**Test.** `IdleHoldTest.emptyPollsOfAConsumerThatDoesNotFetchAreNoSilence`.

**Cost.** While the connector is paused, finals run up to a horizon behind.
