package io.tidemark.host;

import io.tidemark.time.Micros;

/**
 * The base times from which a node's periods and timeouts are derived. They decide only when things
 * happen, and no answer depends on one. {@code docs/internals/timing.md} lists what follows from
 * each.
 *
 * <p>They are the times at a {@code pace} of 1. {@code Settings.paced} stretches one time, and a
 * {@link PacedHost} all that its user measures on the loop.
 */
public final class Timing {
  /** How long work may wait so that more can be done with it. */
  public static final long BATCH_MICROS = 20 * Micros.MILLI;

  /** A lane's leader and a feed's sender speak at least this often. */
  public static final long HEARTBEAT_MICROS = 100 * Micros.MILLI;

  /** How often deadlines are checked. */
  public static final long TICK_MICROS = HEARTBEAT_MICROS / 2;

  /** Work may wait this long before producers are slowed. Under overload it is the aim. */
  public static final long QUEUE_MICROS = 2 * HEARTBEAT_MICROS;

  /** A healthy node in any region answers within this time. */
  public static final long ROUND_TRIP_MICROS = 300 * Micros.MILLI;

  /** How often a node repeats what it announces, and reviews what changes slowly. */
  public static final long REFRESH_MICROS = Micros.SECOND;

  /** A request that has had no answer for this long is sent again. */
  public static final long RETRY_MICROS = REFRESH_MICROS / 2;

  /** A peer that has been asked repeatedly for this long, and has not answered, is passed over. */
  public static final long SILENCE_MICROS = 3 * RETRY_MICROS;

  /** After a failure or a healed cut, leaders, feeds and connections are back within this time. */
  public static final long FAILOVER_MICROS = 2 * Micros.SECOND;

  /** What was learnt of a peer is forgotten after this long, unless it is confirmed. */
  public static final long EXPIRY_MICROS = 5 * Micros.SECOND;

  /** A wait that has lasted this long is ended, or reported. */
  public static final long GIVE_UP_MICROS = 2 * EXPIRY_MICROS;

  /** How often work that nobody waits for is repeated, such as a pass over all stored history. */
  public static final long BACKGROUND_MICROS = 600 * Micros.SECOND;

  private Timing() {}
}
