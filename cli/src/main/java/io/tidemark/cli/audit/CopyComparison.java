package io.tidemark.cli.audit;

import io.tidemark.batch.EventColumns;
import io.tidemark.event.Event;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds one window's saved copies, field by field, against those that its owners stored beside its
 * finals. This shows a change to the logs that no total shows, such as another device or id. Only
 * if their fingerprints differ are both sorted, to name the copies.
 */
final class CopyComparison {
  private final AuditFindings findings;
  private final Ndjson lines;
  private final Path scratch;
  private final long budgetBytes;
  private final WireWriter rows = new WireWriter();
  private long fingerprint;

  CopyComparison(AuditFindings findings, Ndjson lines, Path scratch, long budgetBytes) {
    this.findings = findings;
    this.scratch = scratch;
    this.budgetBytes = budgetBytes;
    this.lines = lines;
  }

  void compare(long window, LoggedCopies logged, List<StoredFinals> owners) throws IOException {
    List<Unmatched> unmatched = new ArrayList<>();
    for (StoredFinals owner : owners) {
      fingerprint = 0;
      if (owner.copies(window, this::addFingerprints) && fingerprint != logged.fingerprint()) {
        ExternalSorter stored = new ExternalSorter(scratch, budgetBytes / owners.size());
        if (owner.copies(window, page -> sort(window, page, stored))) {
          unmatched.add(new Unmatched(owner.node(), window, stored.sorted()));
        }
      }
    }
    if (unmatched.isEmpty()) {
      return;
    }

    ExternalSorter.Source sorted = logged.sorted();
    for (byte[] row = sorted.next(); row != null; row = nextAfter(row, sorted)) {
      for (Unmatched owner : unmatched) {
        owner.expect(row);
      }
    }
    for (Unmatched owner : unmatched) {
      owner.reportBefore(null);
    }
  }

  private void addFingerprints(EventColumns page) {
    for (CopyRow copy = CopyRow.allOf(page, rows); copy.next(); ) {
      fingerprint += LoggedCopies.fingerprintOf(copy);
    }
  }

  /** A full scratch folder must not be taken for damage in the archive that is being read. */
  private void sort(long window, EventColumns page, ExternalSorter stored) {
    try {
      for (CopyRow copy = CopyRow.allOf(page, rows); copy.next(); ) {
        stored.add(LoggedCopies.rowOf(window, copy));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The next row that differs from that one. */
  private static byte @Nullable [] nextAfter(byte[] last, ExternalSorter.Source rows)
      throws IOException {
    byte[] next;
    do {
      next = rows.next();
    } while (Arrays.equals(next, last));
    return next;
  }

  /** One owner's distinct copies that the logs have not come to yet. */
  private final class Unmatched {
    private final String node;
    private final long window;
    private final ExternalSorter.Source rest;
    private byte @Nullable [] first;

    Unmatched(String node, long window, ExternalSorter.Source rows) throws IOException {
      this.node = node;
      this.window = window;
      rest = rows;
      first = rows.next();
    }

    void expect(byte[] logged) throws IOException {
      reportBefore(logged);
      if (Arrays.equals(first, logged)) {
        first = nextAfter(logged, rest);
      } else {
        report(logged, "the logs have %s, which this owner did not store");
      }
    }

    /** Null comes after all rows. */
    void reportBefore(byte @Nullable [] row) throws IOException {
      while (first != null && (row == null || Arrays.compareUnsigned(first, row) < 0)) {
        report(first, "stored %s, which the logs do not have");
        first = nextAfter(first, rest);
      }
    }

    private void report(byte[] row, String format) {
      Event copy = CopyRow.attachedTo(row).toEvent();
      findings.difference(
          node, copy.key(), window, 0, format.formatted(lines.record(copy).strip()));
    }
  }
}
