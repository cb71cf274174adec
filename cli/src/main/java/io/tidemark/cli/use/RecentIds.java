package io.tidemark.cli.use;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.event.AddedFields;
import io.tidemark.event.Event;
import io.tidemark.time.Stamp;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Objects;

/**
 * Finds the events of a pipe that have a recent one's key, kind and id, but differ from it. A pipe
 * may never end, so it remembers hashes, and only for one to three periods.
 */
final class RecentIds {
  enum Verdict {
    NEW,
    REPEAT,
    CONFLICT
  }

  static final String REMEDY =
      "Only one of them would count. Give each event an id of its own, or number the rows with"
          + " --id-prefix TEXT --ignore id.";

  private static final long CONTENT_BITS = 0xFFFF_FFFFL;

  /** How many copies have not been refused. Once that is at its limit, it stays there. */
  private static final long COPIES_BITS = 0xFFL << Integer.SIZE;

  private static final long ONE_COPY = 1L << Integer.SIZE;

  private final long periodMicros;
  private long periodEndMicros = Long.MIN_VALUE;

  /** From 64 bits of an identity's hash to 24 more of them, the copies, and 32 of the content's. */
  private Long2LongOpenHashMap present = new Long2LongOpenHashMap();

  private Long2LongOpenHashMap previous = new Long2LongOpenHashMap();

  RecentIds(long periodMicros) {
    this.periodMicros = periodMicros;
  }

  /** Remembers the event, unless it conflicts with one that is remembered. */
  synchronized Verdict admit(Event event, long nowMicros) {
    if (nowMicros >= periodEndMicros) {
      previous = nowMicros - periodMicros < periodEndMicros ? present : new Long2LongOpenHashMap();
      present = new Long2LongOpenHashMap();
      periodEndMicros = nowMicros + periodMicros;
    }
    HashValue128 identity = identityHash(event);
    long key = identity.getLeastSignificantBits();
    long value =
        (identity.getMostSignificantBits() & ~COPIES_BITS & ~CONTENT_BITS) | contentHash(event);
    long known = present.getOrDefault(key, previous.getOrDefault(key, value));
    long differing = (value ^ known) & ~COPIES_BITS;
    if (differing != 0 && (differing & ~CONTENT_BITS) == 0) {
      return Verdict.CONFLICT;
    }
    long copies = known & COPIES_BITS;
    present.put(key, value | Math.min(COPIES_BITS, copies + ONE_COPY));
    previous.remove(key);
    return copies > 0 ? Verdict.REPEAT : Verdict.NEW;
  }

  /** Takes one copy back. The event is forgotten once none is left that may have been saved. */
  synchronized void refused(Event event) {
    long key = identityHash(event).getLeastSignificantBits();
    Long2LongOpenHashMap period = present.containsKey(key) ? present : previous;
    long copies = period.get(key) & COPIES_BITS;
    if (copies <= ONE_COPY) {
      period.remove(key);
    } else if (copies < COPIES_BITS) {
      period.addTo(key, -ONE_COPY);
    }
  }

  private static HashValue128 identityHash(Event event) {
    return Hashing.murmur3_128()
        .hashStream()
        .putString(event.key())
        .putString(event.id())
        .putInt(event.kind().ordinal())
        .get();
  }

  private static long contentHash(Event event) {
    Stamp stamp = Objects.requireNonNullElse(event.stamp(), new Stamp(0, 0));
    return CONTENT_BITS
        & Hashing.murmur3_128()
            .hashStream()
            .putLong(event.amount())
            .putString(Objects.requireNonNullElse(event.device(), ""))
            .putByteArray(AddedFields.encode(event.fields()))
            .putLong(stamp.earliest())
            .putLong(stamp.latest())
            .getAsLong();
  }
}
