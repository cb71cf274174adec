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
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A file's events, kept on disk while {@code send} checks them. So what is sent is what was
 * checked, even if the file changes meanwhile.
 *
 * <p>Each event is sent once, since a repeat that went out two horizons later would count again.
 */
final class CheckedFile {
  /**
   * @param number its place among the input's rows, of which one line may have many
   * @param repeats whether it is the same event as the row that came out before it
   */
  record Row(long number, boolean repeats, InputRow content) {}

  interface Rows {
    /** Null after the last. */
    @Nullable Row next() throws IOException;
  }

  private static final long SORT_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);

  private final ExternalSorter byIdentity;
  private final ExternalSorter byFirstCopy;

  CheckedFile(Path scratch) {
    byIdentity = newSorter(scratch);
    byFirstCopy = newSorter(scratch);
  }

  static ExternalSorter newSorter(Path scratch) {
    return new ExternalSorter(scratch, SORT_BYTES);
  }

  void add(InputRow.Sound row) throws IOException {
    byIdentity.add(encode(row, byIdentity.added()));
  }

  /**
   * Reports each row that has an earlier one's key, kind and id, but differs from it.
   *
   * @return how many rows repeat an earlier one without differing
   */
  long findConflicts(Consumer<InputRow.Faulty> conflicts) throws IOException {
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
      if (difference == null) {
        repeats += isRepeat ? 1 : 0;
        out.clear().number(firstNumber).flag(isRepeat).tail().raw(bytes);
        byFirstCopy.add(out);
      } else {
        String fault =
            "The id '%s' is on line %s too, with another %s. %s"
                .formatted(row.id(), first.line(), difference, RecentIds.REMEDY);
        conflicts.accept(new InputRow.Faulty(row.line(), row.id(), fault));
      }
    }
    return repeats;
  }

  /** The rows in the order in which they were added, but each repeat right after its first copy. */
  Rows rows() throws IOException {
    ExternalSorter.Source sorted = byFirstCopy.sorted();
    return () -> {
      byte[] bytes = sorted.next();
      if (bytes == null) {
        return null;
      }
      var in = new SortKey.Fields(bytes);
      in.tail().skip(Long.BYTES);
      return decode(in, in.flag());
    };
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

  private static Row decode(SortKey.Fields in, boolean repeats) {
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
    return new Row(number, repeats, new InputRow.Sound(line, event));
  }
}
