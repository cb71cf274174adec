package io.tidemark.gateway;

/**
 * What a node knows of one gateway's connection.
 *
 * @param sending whether it has sent events in the last few seconds
 * @param awaited whether the node's frontier waits for its own
 * @param witness whether its clock narrows the node's
 * @param outvoted whether its clock misses the time that the other witnesses leave
 * @param clockWidthMicros what its clock last declared, or 0 if it has not been asked
 * @param events how many the node has saved for it
 * @param eventsRestamped how many of those the node has stamped itself
 * @param timesPassedOver how often the node's frontier went on without it
 */
public record GatewayStatus(
    String name,
    String region,
    boolean sending,
    boolean awaited,
    boolean witness,
    boolean outvoted,
    long clockWidthMicros,
    long events,
    long eventsRestamped,
    long timesPassedOver) {}
