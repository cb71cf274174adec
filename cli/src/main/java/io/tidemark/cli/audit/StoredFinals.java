package io.tidemark.cli.audit;

import io.tidemark.owner.ArchiveReader;
import io.tidemark.result.Result;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** What one node has stored of one partition. What can't be read is reported, and passed over. */
final class StoredFinals implements Closeable {
  private final String node;
  private final ArchiveReader archive;
  private final Findings findings;

  StoredFinals(String node, ArchiveReader archive, Findings findings) {
    this.node = node;
    this.archive = archive;
    this.findings = findings;
    if (archive.hasTornTail()) {
      findings.note(
          node
              + " has unsynced finals that are torn, as after a crash. They were not compared; it computes them again when it starts.");
    }
  }

  String node() {
    return node;
  }

  long until() {
    return archive.until();
  }

  /** The first window from {@code time} on that has results, or {@code NEVER}. */
  long nextWindow(long time) {
    try {
      long window = archive.nextWindow(time);
      return window < archive.until() ? window : Micros.NEVER;
    } catch (IOException e) {
      damaged(e.getMessage());
      return Micros.NEVER;
    }
  }

  /** Empty if the node does not claim to have the window, or can't show it. */
  Optional<List<Result>> finals(long window) {
    if (window < archive.from() || window >= archive.until()) {
      return Optional.empty();
    }
    try {
      return Optional.of(archive.finals(window).toList());
    } catch (IOException | MalformedException e) {
      damaged(e.getMessage());
      return Optional.empty();
    }
  }

  /** Checks every checksum, those of the events that are stored with the finals too. */
  void verify() {
    try {
      archive.damage().forEach(this::damaged);
    } catch (IOException e) {
      damaged(e.getMessage());
    }
  }

  private void damaged(String why) {
    findings.damage(node, "stored finals are damaged. " + why);
  }

  @Override
  public void close() throws IOException {
    archive.close();
  }
}
