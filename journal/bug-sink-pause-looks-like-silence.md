# A paused Kafka sink moved its hold past all that came meanwhile

**How it showed.** The connector was paused for 10 s under 800 stamped records a second. When it was resumed, 6,530 good records became dead letters with `frontier-passed`.

**Cause.** A worker goes on calling a paused task with empty polls, as it does when no broker answers. The sink took them for silence.

**Fix.** An empty poll vouches only for the time of the consumer's last fetch, which the task reads from the consumer's `fetch-total` in JMX
(`ConsumerFetches`). Connect offers a task nothing better. If the metric is switched off or the `client.id` is overridden, empty polls are believed as before.

**Test.** `TasksTest.emptyPollsOfAConsumerThatDoesNotFetchAreNoSilence`.

**Cost.** While the connector is paused, finals run up to a horizon behind. On an idle topic they wait up to one `fetch.max.wait.ms` (500 ms) longer.
