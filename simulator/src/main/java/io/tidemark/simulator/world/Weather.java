package io.tidemark.simulator.world;

import io.tidemark.time.Micros;

/**
 * How the network treats messages, on top of half the round trip between their regions.
 *
 * @param ordered whether messages between two nodes keep their order, as on one TCP connection
 * @param jitter the most that an ordinary message is delayed, in microseconds
 * @param loss the share of messages that are lost; {@code repeats}, that arrive twice
 * @param stragglers the share that are delayed by up to {@code straggle} microseconds more
 */
public record Weather(
    boolean ordered, long jitter, double loss, double repeats, double stragglers, long straggle) {

  public static final Weather CALM = new Weather(true, 500, 0, 0, 0, 0);

  public static final Weather STORMY =
      new Weather(false, 20 * Micros.MILLI, 0.05, 0.03, 0.02, Micros.SECOND);
}
