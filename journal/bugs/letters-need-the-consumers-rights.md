# The intake ended if only its producer had rights on the letters

**How it showed.** `producer.override.*` named other credentials, which alone had rights on the letters' topic and on the transactional ids. The intake said that Kafka would refuse its letters.

**Found by.** An independent tester of the clients and connectors, by reading.

**Cause.** It asked about both with the consumer's credentials.

**Fix.** It asks about transactions with the producer's. If the consumer may not see the topic, the producer just writes to it. That costs one more connection at the start.

**Test.** `KafkaCommandTest.onlyTheProducersCredentialsNeedRightsOnTheLettersAndTheirTransactions`.
