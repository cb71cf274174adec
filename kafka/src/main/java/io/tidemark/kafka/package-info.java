/**
 * The intake, which reads Kafka's topics into Tidemark, as {@code docs/reference/kafka.md}
 * describes. It uses only the public interfaces that Kafka 3.7 has. Begin at {@link
 * io.tidemark.kafka.KafkaIntake}.
 */
package io.tidemark.kafka;
