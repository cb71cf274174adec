package io.tidemark.testkit.world;

import io.tidemark.time.Micros;

/**
 * How the network treats messages, on top of half the round trip between their regions.
 *
 * @param ordered whether messages between two nodes keep their order, as on one TCP connection
 * @param jitterMicros the most that an ordinary message is delayed, in microseconds
 * @param loss the share of messages that are lost; {@code repeats}, that arrive twice
 * @param stragglers the share that are delayed by up to {@code straggleMicros} microseconds more
 */
public record NetworkConditions(
    boolean ordered,
    long jitterMicros,
    double loss,
    double repeats,
    double stragglers,
    long straggleMicros) {

  public static final NetworkConditions CALM = new NetworkConditions(true, 500, 0, 0, 0, 0);

  public static final NetworkConditions STORMY =
      new NetworkConditions(false, 20 * Micros.MILLI, 0.05, 0.03, 0.02, Micros.SECOND);
}
