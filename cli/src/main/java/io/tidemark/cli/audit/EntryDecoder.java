package io.tidemark.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.Kind;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Reads an entry's events as {@code docs/saved-events.md} describes them. It shares no code with
 * the package {@code batch}: every owner reads through that, so all would agree on its mistakes.
 */
final class EntryDecoder {
  private static final int PROPOSAL = Integer.MAX_VALUE - 1;
  private static final int MAX_BLOCK_EVENTS = 1024;
  private static final String SIX_BITS =
      "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";

  private EntryDecoder() {}

  /** The copies of each partition that has any. It fails by {@link MalformedException}. */
  static SortedMap<Integer, List<Event>> byPartition(LaneEntry entry) {
    byte[] bytes = entry.bytes();
    WireReader in = new WireReader(bytes);
    int start = in.skip(LaneEntry.HEADER_BYTES) + LaneEntry.HEADER_BYTES;
    boolean inColumns = in.remaining() >= 2 && bytes[start] == (byte) 0x80 && bytes[start + 1] == 0;
    in.skip(inColumns ? 2 : 0);

    SortedMap<Integer, List<Event>> copies = new TreeMap<>();
    while (in.remaining() > 0) {
      int partition = in.natural();
      int further = inColumns && partition != PROPOSAL ? in.below(PROPOSAL - partition) : 0;
      byte[] content = in.bytes();
      if (partition != PROPOSAL && inColumns) {
        for (WireReader blocks = new WireReader(content); blocks.remaining() > 0; ) {
          readBlock(blocks, partition, further, copies);
        }
      } else if (partition != PROPOSAL) {
        for (EventCursor row = new EventCursor(content); row.next(); ) {
          copies.computeIfAbsent(partition, first -> new ArrayList<>()).add(row.toEvent());
        }
      }
    }
    return copies;
  }

  private static void readBlock(
      WireReader in, int firstPartition, int further, SortedMap<Integer, List<Event>> copies) {
    int count = in.below(MAX_BLOCK_EVENTS + 1);
    int runs = in.below(count + 1);
    int stampCount = in.below(runs + 1);
    int optional = in.below(4);
    long[] earliest = integers(in, stampCount);
    long[] widths = integers(in, stampCount);
    long[] sides = integers(in, runs);
    long[] stamps = integers(in, runs);
    long[] lengths = integers(in, runs);
    int events = 0;
    int authorizations = 0;
    for (int run = 0; run < runs; run++) {
      events += within(lengths[run], 1, count - events);
      authorizations += sides[run] % 2 == 0 ? (int) lengths[run] : 0;
    }
    within(events, count, count);
    long[] amounts = integers(in, authorizations);
    byte[][] keys = strings(in, count);
    byte[][] ids = strings(in, count);
    byte[][] devices = (optional & 1) == 0 ? null : strings(in, count);
    if ((optional & 2) != 0) {
      // No total and no pair depends on added fields.
      strings(in, count);
    }

    for (int run = 0, row = 0, amount = 0; run < runs; run++) {
      int partition = firstPartition + within(sides[run] >> 1, 0, further);
      int listed = within(stamps[run], 0, stampCount - 1);
      if (earliest[listed] + widths[listed] < earliest[listed]) {
        throw new MalformedException("A stamp runs backwards");
      }
      Stamp stamp = new Stamp(earliest[listed], earliest[listed] + widths[listed]);
      boolean signal = sides[run] % 2 == 1;
      List<Event> found = copies.computeIfAbsent(partition, first -> new ArrayList<>());
      for (long left = lengths[run]; left > 0; left--, row++) {
        found.add(
            new Event(
                id(ids[row]),
                new String(keys[row], UTF_8),
                signal ? Kind.SIGNAL : Kind.AUTHORIZATION,
                signal ? 0 : amounts[amount++],
                devices == null || devices[row].length == 0
                    ? null
                    : new String(devices[row], UTF_8),
                null,
                stamp));
      }
    }
  }

  private static long[] integers(WireReader in, int count) {
    int head = in.int8();
    int width = within(head & 0x7F, 0, Long.SIZE);
    long base = head > 0x7F ? in.zigzag() : 0;
    int offset = in.skip((count * width + 7) / 8);
    long[] values = new long[count];
    Arrays.setAll(values, i -> base + bits(in.array(), offset, i * width, width));
    return values;
  }

  /** So many bits, from one that is counted from the lowest of the byte at the offset. */
  private static long bits(byte[] bytes, int offset, int first, int count) {
    long value = 0;
    for (int done = 0, taken; done < count; done += taken) {
      int bit = first + done;
      taken = Math.min(8 - bit % 8, count - done);
      value |= (long) ((bytes[offset + bit / 8] >> (bit % 8)) & ((1 << taken) - 1)) << done;
    }
    return value;
  }

  private static byte[][] strings(WireReader in, int count) {
    byte[] prefix = in.bytes();
    within(prefix.length, 0, 32);
    long[] lengths = integers(in, count);
    byte[][] values = new byte[count][];
    for (int i = 0; i < count; i++) {
      int rest = within(lengths[i] - prefix.length, 0, in.remaining());
      values[i] = Arrays.copyOf(prefix, prefix.length + rest);
      System.arraycopy(in.array(), in.skip(rest), values[i], prefix.length, rest);
    }
    return values;
  }

  private static String id(byte[] spelled) {
    int length = within(spelled.length - 1, 1, Event.MAX_NAME_LENGTH);
    int form = spelled[0] & 0xFF;
    if (form == 0) {
      return new String(spelled, 1, length, UTF_8);
    } else if (form == 64) {
      return HexFormat.of().formatHex(spelled, 1, spelled.length);
    } else if (form == 128 && length == 16) {
      ByteBuffer halves = ByteBuffer.wrap(spelled, 1, length);
      return new UUID(halves.getLong(), halves.getLong()).toString();
    }
    char[] text = new char[length * 8 / 6 - (within(form, 1, 2) == 2 ? 1 : 0)];
    for (int i = 0; i < text.length; i++) {
      text[i] = SIX_BITS.charAt((int) bits(spelled, 1, 6 * i, 6));
    }
    return new String(text);
  }

  private static int within(long value, int least, int most) {
    if (value < least || value > most) {
      throw new MalformedException(
          "It has %d where %d to %d belongs".formatted(value, least, most));
    }
    return (int) value;
  }
}
