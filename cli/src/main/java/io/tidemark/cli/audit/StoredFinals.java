package io.tidemark.cli.audit;

import io.tidemark.batch.EventColumns;
import io.tidemark.event.Event;
import io.tidemark.history.Ranges;
import io.tidemark.owner.answers.KeyOrder;
import io.tidemark.owner.archive.ArchiveReader;
import io.tidemark.result.Result;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.io.Closeable;
import java.io.IOException;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one node has stored of one partition. What can't be read is reported, and passed over. */
final class StoredFinals implements Closeable {
  /** Some of a window's finals. Unless they are its last, the others come after {@code next}. */
  record Stretch(Iterator<Result> byKey, @Nullable String next) {}

  private final String node;
  private final RemovalLimit removal;
  private final ArchiveReader archive;
  private final String remedy;
  private final AuditFindings findings;

  /** {@code remedy} follows each finding of damage. */
  StoredFinals(
      String node,
      RemovalLimit removal,
      ArchiveReader archive,
      String remedy,
      AuditFindings findings) {
    this.remedy = remedy;
    this.removal = removal;
    this.node = node;
    this.archive = archive;
    this.findings = findings;
  }

  String node() {
    return node;
  }

  long untilMicros() {
    return archive.untilMicros();
  }

  /** The windows that it claims to have. */
  Ranges stored() {
    return archive.stored();
  }

  /** As {@link ArchiveReader#expect}. */
  void expect(long timeMicros) {
    archive.expect(timeMicros);
  }

  /** The first window from {@code timeMicros} on that has results or events, or {@code NEVER}. */
  long nextWindow(long timeMicros) {
    try {
      long window = archive.nextWindow(timeMicros);
      return window < archive.untilMicros() ? window : Micros.NEVER;
    } catch (IOException e) {
      damaged(e);
      return Micros.NEVER;
    }
  }

  /**
   * The next finals after a key. Empty if the node does not claim to have the window, or can't show
   * it.
   */
  Optional<Stretch> finals(long window, String after) {
    try {
      return archive
          .finals(window, after)
          .map(some -> new Stretch(new KeyOrder(some.block()), some.next()));
    } catch (IOException | MalformedException e) {
      damaged(e);
      return Optional.empty();
    }
  }

  /** As {@link ArchiveReader#copies}, and false if the copies can't be read. */
  boolean copies(long window, Consumer<EventColumns> visitor) {
    try {
      return archive.copies(window, visitor);
    } catch (IOException | MalformedException e) {
      damaged(e);
      return false;
    }
  }

  /** As {@link ArchiveReader#countsAny}, for the copies of one event. */
  Optional<Boolean> counts(long window, Event event) throws IOException {
    return archive.countsAny(
        window,
        other ->
            other.kind() == event.kind()
                && other.id().equals(event.id())
                && other.key().equals(event.key()));
  }

  /** Whether the node says that it has removed the window. */
  boolean beginsAfter(long window) {
    return window < archive.fromMicros();
  }

  /** The same, if it had the right to. */
  boolean hasRemoved(long window, long nowMicros) {
    return beginsAfter(window) && removal.covers(window, nowMicros);
  }

  /** Checks every checksum outside these windows, those of the stored events too. */
  void verifyExcept(Ranges windows) {
    try {
      archive.leaveOut(windows);
      archive.damage().forEach(this::damaged);
    } catch (IOException e) {
      damaged(e);
    }
  }

  private void damaged(Exception why) {
    findings.damageInFolder(node, "stored finals are damaged. " + why.getMessage() + remedy);
  }

  @Override
  public void close() throws IOException {
    archive.close();
  }
}
