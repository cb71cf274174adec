package io.tidemark.clock;

import io.tidemark.time.Stamp;
import org.jspecify.annotations.Nullable;

/** The node's clock, after it has been held against its peers'. */
public interface Clock {
  /**
   * The clock at one moment.
   *
   * @param own what this node's own clock claims
   * @param narrowed the part of that which its peers' clocks leave, or all of it
   */
  record Reading(Stamp own, Stamp narrowed) {}

  /** As {@link #trusted}, together with the interval before it was narrowed. */
  default @Nullable Reading read() {
    Stamp own = trusted();
    return own == null ? null : new Reading(own, own);
  }

  /** An interval to stamp with, or null while the clock is wrong, too wide or not yet checked. */
  @Nullable Stamp trusted();

  /** Why {@link #trusted} is null, for a refusal's detail. */
  String distrustReason();

  /** Whether that reason holds on the other nodes too. */
  default boolean isDistrustShared() {
    return false;
  }

  /**
   * A time that has surely passed, for frontiers to follow: the clock's {@code earliest} while it
   * is trusted, else what most peers' clocks say, else {@link Micros#BEGINNING}. It may step back.
   */
  long passedMicros();

  /**
   * Cuts the {@code earliest} of a trusted reading to what a second node vouches for, if most
   * clocks have not agreed lately, or this node has just been paused. A frontier never rests on one
   * node's clocks alone.
   */
  default long confirmed(long passedMicros) {
    return passedMicros;
  }
}
