package io.tidemark.kafka;

/** Which time chooses the window of a record that has no {@code earliest} and {@code latest}. */
enum FilingTime {
  /** Its {@code sent}, or else its Kafka timestamp. */
  RECORD,

  /** The moment at which a node takes it, so a backlog falls into a few windows. */
  ARRIVAL
}
