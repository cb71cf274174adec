# A broker that was only stopped delayed finals by 35 s

**How it showed.** One of three brokers was stopped in order, and the sink's task restarted. Its holds fell 40 s behind in place of 5 s, which may last for 335 s. So they did after a broker was killed. An orderly stop alone does it if a request to that broker is left unanswered.

**Found by.** An independent tester of the Kafka sink.

**Cause.** [The wait for a frozen broker](frozen-coordinator-turns-records-into-dead-letters.md) went by Kafka's admin client, which reports a refused connection as a timeout too.

**Fix.** `BrokerLink` keeps an idle connection to each broker, and so sees what producers see. One that has closed it, and refuses new ones, keeps no producer waiting. The holds then trailed by 5 s after each of those faults, and 43,440 of 43,440 records counted. With a frozen broker, 1,305 of 1,305 still did.

A single try to connect would be simpler. But a load balancer may refuse new connections for a frozen broker while the old ones hang.

**Test.** `BrokerLinkTest`, and in `StreamProgressTest`: `aLeaderThatHasStoppedDelaysNothingThoughAQuestionWentUnanswered` and `aTaskThatStartsBesideAStoppedBrokerDelaysNothing`.

**Cost.** A thread and a connection for each worker and broker.

**What it does not cover.** A registered broker whose address is silent, or has no name any more, looks like one that has just lost power, and Kafka does not say since when it is fenced. It delays finals after each task's start until it is unregistered.
So does one that had stopped before that worker first ran the sink, since [a refusal alone proves nothing](restarted-task-takes-a-frozen-broker-for-stopped.md).

That part is open. Going by the refusal was tried, and made dead letters of 245 of 1,536 punctual records. A new worker sees the same of both brokers, a fenced one that refuses connections, so it waits.
`BrokerLinkTest.aNewWorkerKnowsThatABrokerHasStoppedBeforeItsStart` and `StreamProgressTest.aBrokerThatWasNotSeenToStopDelaysNothing` are expected to fail. The second also requires that the delay ends after 335 s.
