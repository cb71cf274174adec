/** The reading of an event's JSON, which nodes and the intake from Kafka share. */
package io.tidemark.json;
