package io.tidemark.cli.use;

import io.tidemark.event.AddedFields;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.input.InputRow;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The events of one command's files, kept on disk while {@code send} checks them. So what is sent
 * is what was checked, even if a file changes meanwhile.
 *
 * <p>Each event is sent once, since a repeat that went out two horizons later would count again.
 */
final class CheckedFile {
  /**
   * @param number its place among the input's rows, of which one line may have many
   * @param repeats whether it is the same event as the row that came out before it
   * @param place begins a message about it: empty, or its file's name if there are several
   */
  record Row(long number, boolean repeats, String place, InputRow content) {}

  /** The events in the order in which they were added. */
  final class Events {
    private final ExternalSorter.Source sorted;
    private @Nullable Row ahead;

    private Events() throws IOException {
      sorted = byFirstCopy.sorted();
      ahead = read();
    }

    /** The rows of each of the next so many events: the first, and those that repeat it. */
    List<List<Row>> next(int count) throws IOException {
      List<List<Row>> events = new ArrayList<>(count);
      for (; ahead != null && (ahead.repeats() || events.size() < count); ahead = read()) {
        if (!ahead.repeats()) {
          events.add(new ArrayList<>(1));
        }
        events.get(events.size() - 1).add(ahead);
      }
      return events;
    }

    private @Nullable Row read() throws IOException {
      byte[] bytes = sorted.next();
      if (bytes == null) {
        return null;
      }
      var in = new SortKey.Fields(bytes);
      in.tail().skip(Long.BYTES);
      return decode(in, in.flag());
    }
  }

  private static final class Source {
    final String place;
    long events;

    Source(String place) {
      this.place = place;
    }
  }

  private static final long SORT_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);

  private final List<Source> sources = new ArrayList<>();
  private final NavigableMap<Long, Source> byFirstRow = new TreeMap<>();
  private final ExternalSorter byIdentity;
  private final ExternalSorter byFirstCopy;

  CheckedFile(Path scratch) {
    byIdentity = newSorter(scratch);
    byFirstCopy = newSorter(scratch);
  }

  static ExternalSorter newSorter(Path scratch) {
    return new ExternalSorter(scratch, SORT_BYTES);
  }

  /** The rows that are added from now on are the next file's. */
  void beginFile(String place) {
    sources.add(new Source(place));
    byFirstRow.put(byIdentity.added(), sources.get(sources.size() - 1));
  }

  /** Without repeats. Only once conflicts have been looked for. */
  long eventsIn(int file) {
    return sources.get(file).events;
  }

  private Source sourceOf(long number) {
    return Objects.requireNonNull(byFirstRow.floorEntry(number)).getValue();
  }

  void add(InputRow.Sound row) throws IOException {
    byIdentity.add(encode(row, byIdentity.added()));
  }

  /**
   * Reports each row that has an earlier one's key, kind and id, but differs from it or is in
   * another file, which may have been sent at another time.
   *
   * @return how many rows repeat an earlier one without differing
   */
  long findConflicts(BiConsumer<String, InputRow.Faulty> conflicts) throws IOException {
    long repeats = 0;
    InputRow.Sound first = null;
    long firstNumber = 0;
    SortKey out = new SortKey();
    ExternalSorter.Source sorted = byIdentity.sorted();
    for (byte[] bytes; (bytes = sorted.next()) != null; ) {
      Row numbered = decode(new SortKey.Fields(bytes), false);
      var row = (InputRow.Sound) numbered.content();
      if (first == null || !isSameEvent(first.event(), row.event())) {
        first = row;
        firstNumber = numbered.number();
      }
      boolean isRepeat = numbered.number() != firstNumber;
      String difference = difference(first.event(), row.event());
      Source source = sourceOf(numbered.number());
      if (source != sourceOf(firstNumber)) {
        String fault =
            "The id '%s' is in another file too (%sline %s). Take it out of one."
                .formatted(row.id(), sourceOf(firstNumber).place, first.line());
        conflicts.accept(source.place, new InputRow.Faulty(row.line(), row.id(), fault));
      } else if (difference == null) {
        source.events += isRepeat ? 0 : 1;
        repeats += isRepeat ? 1 : 0;
        out.clear().number(firstNumber).flag(isRepeat).tail().raw(bytes);
        byFirstCopy.add(out);
      } else {
        String fault =
            "The id '%s' is on line %s too, with another %s. %s"
                .formatted(row.id(), first.line(), difference, RecentIds.REMEDY);
        conflicts.accept(source.place, new InputRow.Faulty(row.line(), row.id(), fault));
      }
    }
    return repeats;
  }

  Events events() throws IOException {
    return new Events();
  }

  private static boolean isSameEvent(Event a, Event b) {
    return a.id().equals(b.id()) && a.key().equals(b.key()) && a.kind() == b.kind();
  }

  /** No result depends on {@code sent}, so copies may differ in that. */
  private static @Nullable String difference(Event a, Event b) {
    if (a.amount() != b.amount()) {
      return "amount";
    } else if (!Objects.equals(a.device(), b.device())) {
      return "device";
    } else if (!a.fields().equals(b.fields())) {
      return "value in an added field";
    }
    return Objects.equals(a.stamp(), b.stamp()) ? null : "time";
  }

  private static byte[] encode(InputRow.Sound row, long number) {
    Event event = row.event();
    SortKey out = new SortKey().text(event.id()).text(event.key());
    out.flag(event.kind() == Kind.SIGNAL).number(number).number(row.line());
    out.tail()
        .zigzag(event.amount())
        .optional(event.device())
        .bytes(AddedFields.encode(event.fields()));
    out.flag(event.sent() != null);
    if (event.sent() != null) {
      out.number(event.sent());
    }
    out.flag(event.stamp() != null);
    if (event.stamp() != null) {
      out.number(event.stamp().earliest()).number(event.stamp().latest());
    }
    return out.toBytes();
  }

  private Row decode(SortKey.Fields in, boolean repeats) {
    String id = in.text();
    String key = in.text();
    Kind kind = in.flag() ? Kind.SIGNAL : Kind.AUTHORIZATION;
    long number = in.number();
    long line = in.number();
    long amount = in.tail().zigzag();
    String device = in.tail().optional();
    byte[] fields = in.tail().bytes();
    Long sent = in.flag() ? in.number() : null;
    Stamp stamp = in.flag() ? new Stamp(in.number(), in.number()) : null;
    Event event =
        new Event(
            id,
            key,
            kind,
            amount,
            device,
            sent,
            stamp,
            AddedFields.decode(fields, 0, fields.length));
    return new Row(number, repeats, sourceOf(number).place, new InputRow.Sound(line, event));
  }
}
