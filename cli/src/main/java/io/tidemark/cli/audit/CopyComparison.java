package io.tidemark.cli.audit;

import io.tidemark.event.Event;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds one window's saved copies, field by field, against those that its owners stored beside its
 * finals. This shows a change to the logs that no total shows, such as another device or id. Both
 * are sorted alike, on disk if they are many.
 */
final class CopyComparison {
  private final AuditFindings findings;
  private final Path scratch;
  private final long budgetBytes;
  private final List<Unmatched> unmatched = new ArrayList<>();
  private long window;

  CopyComparison(AuditFindings findings, Path scratch, long budgetBytes) {
    this.findings = findings;
    this.scratch = scratch;
    this.budgetBytes = budgetBytes;
  }

  void begin(long startMicros, List<StoredFinals> owners) throws IOException {
    window = startMicros;
    for (StoredFinals owner : owners) {
      ExternalSorter stored = new ExternalSorter(scratch, budgetBytes / owners.size());
      if (owner.copies(window, copy -> add(stored, copy))) {
        unmatched.add(new Unmatched(owner.node(), stored.sorted()));
      }
    }
  }

  /** A full scratch folder must not be taken for damage in the archive that is being read. */
  private static void add(ExternalSorter stored, Event copy) {
    try {
      stored.add(rowOf(copy));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes each of the logs' distinct copies whose {@code earliest} is in the window, in order. */
  void expect(Event logged) throws IOException {
    byte[] row = rowOf(logged);
    for (Unmatched owner : unmatched) {
      owner.reportBefore(row);
      if (Arrays.equals(owner.first, row)) {
        owner.advance();
      } else {
        report(owner.node, logged, "the logs have %s, which this owner did not store");
      }
    }
  }

  void finish() throws IOException {
    for (Unmatched owner : unmatched) {
      owner.reportBefore(null);
    }
    unmatched.clear();
  }

  private void report(String node, Event copy, String format) {
    findings.difference(node, copy.key(), window, 0, format.formatted(Ndjson.record(copy).strip()));
  }

  private static byte[] rowOf(Event copy) {
    return AuditReplay.write(copy, new SortKey()).toBytes();
  }

  /** One owner's distinct copies that the logs have not come to yet. */
  private final class Unmatched {
    private final String node;
    private final ExternalSorter.Source rest;
    private byte @Nullable [] first;

    Unmatched(String node, ExternalSorter.Source rows) throws IOException {
      this.node = node;
      rest = rows;
      first = rows.next();
    }

    /** Null comes after all rows. */
    void reportBefore(byte @Nullable [] row) throws IOException {
      for (; first != null && (row == null || Arrays.compareUnsigned(first, row) < 0); advance()) {
        report(
            node,
            AuditReplay.read(new SortKey.Fields(first)),
            "stored %s, which the logs do not have");
      }
    }

    void advance() throws IOException {
      byte[] last = first;
      do {
        first = rest.next();
      } while (first != null && Arrays.equals(first, last));
    }
  }
}
