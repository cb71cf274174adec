/** Kafka Connect connectors, which {@code docs/kafka.md} describes. */
package io.tidemark.connect;
