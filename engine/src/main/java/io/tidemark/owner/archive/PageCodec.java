package io.tidemark.owner.archive;

import io.tidemark.batch.ByteColumn;
import io.tidemark.batch.EventColumns;
import io.tidemark.batch.IdSpelling;
import io.tidemark.batch.IntColumn;
import io.tidemark.event.Event;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads a page of events, in the page's own order.
 *
 * <pre>
 * stamps:varint  runs:varint  has:byte
 * earliest:ints  width:ints              for each stamp
 * kind:ints  events:ints                 for each run. The kind is twice its stamp, plus 1 for signals
 * amount:ints                            for each authorization
 * place:ints  [key:bytes]  id:bytes  [device:bytes]  [fields:bytes]
 * </pre>
 *
 * The columns are {@link IntColumn}s and {@link ByteColumn}s. An event names its key by its place
 * in the window's finals, counted from 1. Only the keys of those with a place of 0 are spelled out.
 * One thread at a time may use an instance.
 */
final class PageCodec {
  private static final int HAS_DEVICES = 1;
  private static final int HAS_FIELDS = 2;
  private static final int STAMP_SLOT_BITS = 9;

  private final int[] all;
  private final int[] spelledOut;
  private final long[] earliest;
  private final long[] widths;
  private final long[] kinds;
  private final long[] values;

  /** By a stamp's hash, where it was last listed. A stamp that is not found is listed again. */
  private final int[] stampSlots = new int[1 << STAMP_SLOT_BITS];

  private int stamps;

  /** It can write any of these pages. */
  PageCodec(List<PageView> pages) {
    int most = pages.stream().mapToInt(PageView::count).max().orElse(0);
    all = IntStream.range(0, most).toArray();
    spelledOut = new int[most];
    earliest = new long[most];
    widths = new long[most];
    kinds = new long[most];
    values = new long[most];
  }

  /** {@code places} has the place of each of the page's rows, or is empty. */
  void write(EventPage page, int[] places, WireWriter out) {
    write(page, places.length == 0 ? null : page.rows(), places, out);
  }

  /** The same with other rows for its copies. Without any, all keys are spelled out. */
  void write(EventPage page, int @Nullable [] rows, int[] places, WireWriter out) {
    EventColumns events = page.events;
    int count = events.count();
    boolean hasDevices = events.devices().sizeBytes() > 0;
    boolean hasFields = events.fields().sizeBytes() > 0;
    int runs = findRuns(page);
    out.varint(stamps)
        .varint(runs)
        .int8((hasDevices ? HAS_DEVICES : 0) | (hasFields ? HAS_FIELDS : 0));
    IntColumn.write(earliest, stamps, out);
    IntColumn.write(widths, stamps, out);
    IntColumn.write(kinds, runs, out);
    IntColumn.write(values, runs, out);
    writeAmounts(events, out);
    writeKeys(events, rows, places, out);
    events.ids().write(all, 0, count, values, out);
    if (hasDevices) {
      events.devices().write(all, 0, count, values, out);
    }
    if (hasFields) {
      events.fields().write(all, 0, count, values, out);
    }
  }

  /** Leaves the length of each run among the values. */
  private int findRuns(EventPage page) {
    EventColumns events = page.events;
    stamps = 0;
    int runs = 0;
    for (int first = 0, end; first < events.count(); first = end) {
      end = page.runEnd(first);
      long from = events.earliest()[first];
      long width = events.latest()[first] - from;
      int slot = (int) HashCommon.mix(from + (width << 32)) & stampSlots.length - 1;
      int stamp = stampSlots[slot];
      if (stamp >= stamps || earliest[stamp] != from || widths[stamp] != width) {
        stamp = stamps++;
        stampSlots[slot] = stamp;
        earliest[stamp] = from;
        widths[stamp] = width;
      }
      kinds[runs] = 2L * stamp + events.signal(first);
      values[runs++] = (long) end - first;
    }
    return runs;
  }

  private void writeAmounts(EventColumns events, WireWriter out) {
    long[] amounts = events.amounts();
    int authorizations = 0;
    for (int i = 0; i < events.count(); i++) {
      values[authorizations] = amounts[i];
      authorizations += 1 - events.signal(i);
    }
    IntColumn.write(values, authorizations, out);
  }

  private void writeKeys(EventColumns events, int @Nullable [] rows, int[] places, WireWriter out) {
    int spelled = 0;
    for (int i = 0; i < events.count(); i++) {
      int place = rows == null ? 0 : places[rows[i]];
      values[i] = place;
      spelledOut[spelled] = i;
      spelled += place == 0 ? 1 : 0;
    }
    IntColumn.write(values, events.count(), out);
    if (spelled > 0) {
      events.keys().write(spelledOut, 0, spelled, values, out);
    }
  }

  /** The keys of a window's finals, which are read only if a page names any. */
  interface ListedKeys {
    ByteColumn read() throws DamagedException;
  }

  /** Of a page of so many events, adds the rows from {@code first} up to {@code end}. */
  static void read(
      byte[] bytes, int count, int first, int end, ListedKeys listed, EventColumns into)
      throws DamagedException {
    WireReader in = new WireReader(bytes);
    int stamps = in.below(count + 1);
    int runs = in.below(count + 1);
    int has = in.below((HAS_DEVICES | HAS_FIELDS) + 1);
    IntColumn earliest = IntColumn.read(in, stamps);
    IntColumn widths = IntColumn.read(in, stamps);
    IntColumn kinds = IntColumn.read(in, runs);
    IntColumn lengths = IntColumn.read(in, runs);
    int authorizations = 0;
    int left = count;
    for (int run = 0; run < runs; run++) {
      int length = lengths.getWithin(run, 1, left);
      left -= length;
      authorizations += (kinds.getWithin(run, 0, 2 * stamps - 1) & 1) == 0 ? length : 0;
    }
    if (left > 0) {
      throw new MalformedException("A page has fewer events than its list says.");
    }
    IntColumn amounts = IntColumn.read(in, authorizations);
    readKeys(in, count, first, end, listed, into.keys());
    into.ids().read(in, count, 2, IdSpelling.MAX_BYTES, first, end);
    IdSpelling.requireForms(into.ids(), into.count());
    if ((has & HAS_DEVICES) != 0) {
      into.devices().read(in, count, 0, Event.MAX_KEY_BYTES, first, end);
    }
    if ((has & HAS_FIELDS) != 0) {
      into.fields().read(in, count, 0, bytes.length, first, end);
    }
    for (int run = 0, row = 0, amount = 0; row < end; run++) {
      int kind = (int) kinds.get(run);
      long from = earliest.get(kind / 2);
      long to = from + widths.get(kind / 2);
      if (to < from || !Micros.isTime(from) || !Micros.isTime(to)) {
        throw new MalformedException("A stored event has a wrong stamp.");
      }
      int length = (int) lengths.get(run);
      for (int i = Math.max(0, first - row); i < Math.min(length, end - row); i++) {
        into.endRow(0, kind & 1, from, to, (kind & 1) == 0 ? amounts.get(amount + i) : 0);
      }
      row += length;
      amount += (kind & 1) == 0 ? length : 0;
    }
  }

  private static void readKeys(
      WireReader in, int count, int first, int end, ListedKeys listed, ByteColumn into)
      throws DamagedException {
    IntColumn places = IntColumn.read(in, count);
    int before = countZeros(places, 0, first);
    int wanted = countZeros(places, first, end);
    int spelled = before + wanted + countZeros(places, end, count);
    ByteColumn own = wanted == end - first ? into : new ByteColumn();
    if (spelled > 0) {
      own.read(in, spelled, 1, Event.MAX_KEY_BYTES, before, before + wanted);
    }
    if (own != into) {
      ByteColumn keys = listed.read();
      for (int i = first, next = 0; i < end; i++) {
        int place = places.getWithin(i, 0, keys.count());
        into.add(place == 0 ? own : keys, place == 0 ? next++ : place - 1);
      }
    }
  }

  private static int countZeros(IntColumn column, int from, int to) {
    int zeros = 0;
    for (int i = from; i < to; i++) {
      zeros += column.get(i) == 0 ? 1 : 0;
    }
    return zeros;
  }
}
