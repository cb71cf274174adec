package io.tidemark.cli.use;

import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.input.InputRow;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.sort.SpillFile;
import io.tidemark.time.Stamp;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A file's events, kept on disk while {@code send} checks them. So what is sent is what was
 * checked, even if the file changes meanwhile.
 */
final class CheckedFile implements Closeable {
  private static final long SORT_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);
  private static final Object[] NO_FIELDS = {};

  private final SpillFile inOrder;
  private final ExternalSorter byIdentity;

  CheckedFile(Path scratch) throws IOException {
    inOrder = new SpillFile(scratch);
    byIdentity = new ExternalSorter(scratch, SORT_BYTES);
  }

  void add(InputRow.Sound row) throws IOException {
    byte[] bytes = encode(row);
    inOrder.write(bytes, 0, bytes.length);
    byIdentity.add(bytes);
  }

  /**
   * Reports each row that has an earlier one's key, kind and id, but differs from it.
   *
   * @return how many rows repeat an earlier one without differing
   */
  long findConflicts(Consumer<InputRow.Faulty> conflicts) throws IOException {
    long repeats = 0;
    InputRow.Sound first = null;
    ExternalSorter.Source sorted = byIdentity.sorted();
    for (byte[] bytes; (bytes = sorted.next()) != null; ) {
      InputRow.Sound row = decode(bytes);
      if (first == null || !isSameEvent(first.event(), row.event())) {
        first = row;
        continue;
      }
      String difference = difference(first.event(), row.event());
      if (difference == null) {
        repeats++;
      } else {
        String fault =
            "The id '%s' is on line %s too, with another %s. %s"
                .formatted(row.id(), first.line(), difference, RecentIds.REMEDY);
        conflicts.accept(new InputRow.Faulty(row.line(), row.id(), fault));
      }
    }
    return repeats;
  }

  /** The rows in the order in which they were added, and then null. */
  InputRow.@Nullable Sound next() throws IOException {
    byte[] bytes = inOrder.read();
    return bytes == null ? null : decode(bytes);
  }

  @Override
  public void close() throws IOException {
    inOrder.close();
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
    }
    return Objects.equals(a.stamp(), b.stamp()) ? null : "time";
  }

  private static byte[] encode(InputRow.Sound row) {
    Event event = row.event();
    SortKey out = new SortKey().text(event.id()).text(event.key());
    out.flag(event.kind() == Kind.SIGNAL).number(row.line());
    out.tail().zigzag(event.amount()).optional(event.device());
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

  private static InputRow.Sound decode(byte[] bytes) {
    SortKey.Fields in = new SortKey.Fields(bytes);
    String id = in.text();
    String key = in.text();
    Kind kind = in.flag() ? Kind.SIGNAL : Kind.AUTHORIZATION;
    long line = in.number();
    long amount = in.tail().zigzag();
    String device = in.tail().optional();
    Long sent = in.flag() ? in.number() : null;
    Stamp stamp = in.flag() ? new Stamp(in.number(), in.number()) : null;
    return new InputRow.Sound(
        line, new Event(id, key, kind, amount, device, sent, stamp), NO_FIELDS);
  }
}
