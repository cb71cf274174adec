package io.tidemark.cli.use;

/**
 * A checked file, as the cluster may know it.
 *
 * @param sha256 of its bytes
 * @param events a hash of the events that the options make of it
 * @param ids the same for only their keys, kinds and ids
 * @param count how many events it has, without repeats
 * @param needsSent whether any has no time of its own. No other counts twice under the same options
 */
record SentFile(String name, String sha256, long events, long ids, long count, boolean needsSent) {}
