package io.tidemark.route.stream;

import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.util.Arrays;

/**
 * Where a stream stands, once a message's events have been taken.
 *
 * @param frontier all events before this have been sent
 * @param completeAsOf all events that had been saved by this time have been sent
 * @param position from a lane: the last entry covered. From a relay whose row is held back: the
 *     number of the next round
 * @param reach from a lane: the highest {@code earliest} up to that entry
 * @param removedBefore events before this were asked for, but {@code keep} has removed some, or
 *     they are lost
 * @param current the sender has no backlog for this stream
 * @param stale the sender is not itself hearing from all that it depends on
 * @param rest there are no events, so the next message may come this much later than usual
 * @param laggards from a relay: the lanes that are silent or far behind the clock
 * @param holders from a lane: its present holders, or none if they are those of the layout
 */
public record Mark(
    long frontier,
    long completeAsOf,
    long position,
    long reach,
    long removedBefore,
    boolean current,
    boolean stale,
    long rest,
    int[] laggards,
    int[] holders) {
  public static final int[] NOBODY = {};

  /** Says only that the sender is there. */
  public static final Mark NOTHING_YET =
      new Mark(
          Micros.BEGINNING,
          Micros.BEGINNING,
          0,
          Micros.BEGINNING,
          Micros.BEGINNING,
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

  /** This news of the sender's health, for a stream that has not come as far as the sender. */
  public Mark heldAt(long frontier, long completeAsOf, boolean current) {
    return new Mark(
        frontier,
        completeAsOf,
        position,
        reach,
        removedBefore,
        current,
        stale,
        rest,
        laggards,
        holders);
  }

  /** This mark of a relay, with the number of the next round. */
  public Mark before(long nextRound) {
    return new Mark(
        frontier,
        completeAsOf,
        nextRound,
        reach,
        removedBefore,
        current,
        stale,
        rest,
        laggards,
        holders);
  }

  void writeTo(Writer out) {
    boolean removed = removedBefore != Micros.BEGINNING;
    out.int8(
            (current ? CURRENT : 0)
                | (stale ? STALE : 0)
                | (position > 0 ? POSITIONED : 0)
                | (removed ? REMOVED : 0)
                | (holders.length > 0 ? MOVED : 0))
        .int64(frontier)
        .zigzag(completeAsOf - frontier);
    if (position > 0) {
      out.varint(position).zigzag(reach - frontier);
    }
    if (removed) {
      out.int64(removedBefore);
    }
    out.varint(rest / Micros.MILLI).varint(laggards.length);
    for (int lane : laggards) {
      out.varint(lane);
    }
    if (holders.length > 0) {
      out.varint(holders.length);
      Arrays.stream(holders).forEach(out::varint);
    }
  }

  static Mark read(Reader in, int lanes) {
    int flags = in.int8();
    long frontier = in.int64();
    long completeAsOf = frontier + in.zigzag();
    long position = (flags & POSITIONED) != 0 ? in.varint() : 0;
    long reach = (flags & POSITIONED) != 0 ? frontier + in.zigzag() : Micros.BEGINNING;
    long removedBefore = (flags & REMOVED) != 0 ? in.int64() : Micros.BEGINNING;
    long rest = in.below(1_000) * Micros.MILLI;
    int[] laggards = new int[in.count()];
    Arrays.setAll(laggards, i -> in.below(lanes));
    int[] holders = (flags & MOVED) != 0 ? new int[in.count()] : NOBODY;
    Arrays.setAll(holders, i -> in.natural());
    return new Mark(
        frontier,
        completeAsOf,
        position,
        reach,
        removedBefore,
        (flags & CURRENT) != 0,
        (flags & STALE) != 0,
        rest,
        laggards,
        holders);
  }
}
