/** Kafka Connect connectors, which {@code docs/reference/kafka.md} describes. */
package io.tidemark.connect;
