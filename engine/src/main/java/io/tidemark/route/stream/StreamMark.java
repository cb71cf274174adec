package io.tidemark.route.stream;

import io.tidemark.lane.Frontier;
import io.tidemark.lane.Lane;
import io.tidemark.lane.Sighting;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;

/**
 * Where a stream stands, once a message's events have been taken.
 *
 * @param frontier all events before this have been sent
 * @param soundUntilMicros as {@link Lane#soundUntilMicros}. It limits what {@code frontier} proves,
 *     and {@code barrier} proves nothing unless it is {@code NEVER}
 * @param barrier all events that had been saved when the consumer raised this barrier have been
 *     sent. 0 if none has been passed
 * @param position from a lane: the last entry covered. From a relay whose row is held back: the
 *     number of the next batch
 * @param term from a lane: the term of that entry, if the stream has just brought it and {@code
 *     frontier} is its own. Else {@link Lane#NO_TERM}
 * @param fingerprint with a term: that entry's, as in {@link Sighting}
 * @param reachMicros from a lane: the highest {@code earliest} up to that entry
 * @param removedBeforeMicros events before this were asked for, but {@code keep} has removed some
 * @param skipsLost from a lane: it has stepped over entries that were asked for, and whose loss an
 *     operator has accepted
 * @param current the sender has no backlog for this stream
 * @param stale the sender is not itself hearing from all that it depends on
 * @param restMicros the next message may come this much later than usual, since there are no events
 *     for it
 * @param stragglers from a relay: the lanes that are silent or far behind the clock
 * @param holders from a lane: its present holders, or none if they are those of the layout
 */
public record StreamMark(
    Frontier frontier,
    long soundUntilMicros,
    long barrier,
    long position,
    long term,
    long fingerprint,
    long reachMicros,
    long removedBeforeMicros,
    boolean skipsLost,
    boolean current,
    boolean stale,
    long restMicros,
    int[] stragglers,
    int[] holders) {
  public static final int[] NOBODY = {};

  /** Says only that the sender is there. */
  public static final StreamMark NOTHING_YET =
      new StreamMark(
          Frontier.UNKNOWN,
          Micros.NEVER,
          0,
          0,
          Lane.NO_TERM,
          Sighting.NO_FINGERPRINT,
          Micros.BEGINNING,
          Micros.BEGINNING,
          false,
          false,
          false,
          0,
          NOBODY,
          NOBODY);

  private static final int CURRENT = 1;
  private static final int STALE = 2;
  private static final int POSITIONED = 4;
  private static final int REMOVED = 8;
  private static final int MOVED = 16;
  private static final int HAS_TERM = 32;
  private static final int LOST = 64;
  private static final int IN_DOUBT = 128;

  /** This news of a relay's health, for a stream that may not have come as far as the relay. */
  public StreamMark at(Frontier frontier, long barrier, long position, boolean current) {
    return new StreamMark(
        frontier,
        soundUntilMicros,
        barrier,
        position,
        Lane.NO_TERM,
        Sighting.NO_FINGERPRINT,
        reachMicros,
        removedBeforeMicros,
        skipsLost,
        current,
        stale,
        restMicros,
        stragglers,
        holders);
  }

  /** The same, from a sender whose next message may come that much later still. */
  public StreamMark resting(long micros) {
    return micros == 0
        ? this
        : new StreamMark(
            frontier,
            soundUntilMicros,
            barrier,
            position,
            term,
            fingerprint,
            reachMicros,
            removedBeforeMicros,
            skipsLost,
            current,
            stale,
            restMicros + micros,
            stragglers,
            holders);
  }

  /** Whether a lane has left out entries, as removed or lost. */
  public boolean hasSkipped() {
    return skipsLost || removedBeforeMicros != Micros.BEGINNING;
  }

  void writeTo(WireWriter out) {
    boolean removed = removedBeforeMicros != Micros.BEGINNING;
    out.int8(
            (current ? CURRENT : 0)
                | (stale ? STALE : 0)
                | (position > 0 ? POSITIONED : 0)
                | (soundUntilMicros != Micros.NEVER ? IN_DOUBT : 0)
                | (removed ? REMOVED : 0)
                | (skipsLost ? LOST : 0)
                | (holders.length > 0 ? MOVED : 0)
                | (term != Lane.NO_TERM ? HAS_TERM : 0))
        .int64(frontier.micros())
        .varint(barrier);
    if (soundUntilMicros != Micros.NEVER) {
      out.int64(soundUntilMicros);
    }
    if (position > 0) {
      out.varint(position).zigzag(reachMicros - frontier.micros());
    }
    if (term != Lane.NO_TERM) {
      out.varint(term).zigzag(fingerprint - frontier.micros());
    }
    if (removed) {
      out.int64(removedBeforeMicros);
    }

    out.varint(restMicros / Micros.MILLI).varint(stragglers.length);
    for (int lane : stragglers) {
      out.varint(lane);
    }
    if (holders.length > 0) {
      out.varint(holders.length);
      Arrays.stream(holders).forEach(out::varint);
    }
  }

  static StreamMark read(WireReader in, int lanes) {
    int flags = in.int8();
    long frontier = in.int64();
    long barrier = in.varint();
    long soundUntil = (flags & IN_DOUBT) != 0 ? in.int64() : Micros.NEVER;
    long position = (flags & POSITIONED) != 0 ? in.varint() : 0;
    long reach = (flags & POSITIONED) != 0 ? frontier + in.zigzag() : Micros.BEGINNING;
    long term = (flags & HAS_TERM) != 0 ? in.varint() : Lane.NO_TERM;
    long fingerprint = (flags & HAS_TERM) != 0 ? frontier + in.zigzag() : Sighting.NO_FINGERPRINT;
    long removedBefore = (flags & REMOVED) != 0 ? in.int64() : Micros.BEGINNING;

    long rest = in.below(1_000) * Micros.MILLI;
    int[] stragglers = new int[in.count()];
    Arrays.setAll(stragglers, i -> in.below(lanes));
    int[] holders = (flags & MOVED) != 0 ? new int[in.count()] : NOBODY;
    Arrays.setAll(holders, i -> in.natural());
    return new StreamMark(
        new Frontier(frontier),
        soundUntil,
        barrier,
        position,
        term,
        fingerprint,
        reach,
        removedBefore,
        (flags & LOST) != 0,
        (flags & CURRENT) != 0,
        (flags & STALE) != 0,
        rest,
        stragglers,
        holders);
  }
}
