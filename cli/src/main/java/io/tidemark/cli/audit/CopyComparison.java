package io.tidemark.cli.audit;

import io.tidemark.event.Event;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds one window's saved copies, field by field, against those that its owners stored beside its
 * finals. This shows a change to the logs that no total shows, such as another device or id.
 */
final class CopyComparison {
  private final AuditFindings findings;
  private final MessageDigest sha256;

  /** Only fingerprints are kept in memory. A forger can't know the salt, so can't match one. */
  private final byte[] salt = new byte[8];

  private final Map<StoredFinals, LongSet> unmatched = new LinkedHashMap<>();
  private long window;

  CopyComparison(AuditFindings findings) {
    this.findings = findings;
    new SecureRandom().nextBytes(salt);
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256.", e);
    }
  }

  void begin(long startMicros, List<StoredFinals> owners) {
    window = startMicros;
    for (StoredFinals owner : owners) {
      LongSet stored = new LongOpenHashSet();
      if (owner.copies(window, copy -> stored.add(fingerprint(copy)))) {
        unmatched.put(owner, stored);
      }
    }
  }

  /** Takes each of the logs' distinct copies whose {@code earliest} is in the window, once. */
  void expect(Event logged) {
    long fingerprint = fingerprint(logged);
    unmatched.forEach(
        (owner, stored) -> {
          if (!stored.remove(fingerprint)) {
            report(owner, logged, "the logs have %s, which this owner did not store");
          }
        });
  }

  void finish() {
    unmatched.forEach(
        (owner, stored) -> {
          if (!stored.isEmpty()) {
            owner.copies(
                window,
                copy -> {
                  if (stored.remove(fingerprint(copy))) {
                    report(owner, copy, "stored %s, which the logs do not have");
                  }
                });
          }
        });
    unmatched.clear();
  }

  private void report(StoredFinals owner, Event copy, String format) {
    findings.difference(
        owner.node(), copy.key(), window, 0, format.formatted(Ndjson.record(copy).strip()));
  }

  private long fingerprint(Event copy) {
    sha256.update(salt);
    return ByteBuffer.wrap(sha256.digest(AuditReplay.write(copy, new SortKey()).toBytes()))
        .getLong();
  }
}
