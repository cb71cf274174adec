package io.tidemark.cli.audit;

import io.tidemark.result.IncompleteSpan;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects what the audit's threads find. It counts all, and keeps the first few of each kind. */
final class AuditFindings {
  private static final int KEPT = 100;

  private final Set<Finding> damage = new LinkedHashSet<>();
  private final List<Finding> differences = new ArrayList<>();
  private final Set<String> notes = new TreeSet<>();
  private final Map<String, AuditFindings> byFolder = new TreeMap<>();
  private final TreeSet<Conflict> conflicts = new TreeSet<>(Conflict.OLDEST_FIRST);
  private final List<Finding> mismatches = new ArrayList<>();
  private AuditReport.@Nullable Alerts alerts;
  private long conflictCount;
  private long damageCount;
  private long differenceCount;

  /** The same damage may be met once for each lane of a folder. */
  synchronized void damage(String node, String detail) {
    damage(
        new Finding(
            Finding.Kind.DAMAGE,
            node,
            null,
            null,
            null,
            node + ": " + detail + (detail.endsWith(".") ? "" : ".")));
  }

  synchronized void damage(Finding finding) {
    if (!damage.contains(finding) && damageCount++ < KEPT) {
      damage.add(finding);
    }
  }

  /** It is damage that is listed first, however much else there is. */
  synchronized void checkpointMismatch(String detail) {
    damageCount++;
    if (mismatches.size() < KEPT) {
      mismatches.add(
          new Finding(
              Finding.Kind.DAMAGE,
              "the checkpoint",
              null,
              null,
              null,
              "the checkpoint: " + detail + "."));
    }
  }

  /** For a file of that folder that is missing or can't be read, as all are while it is deleted. */
  synchronized void damageInFolder(String name, String detail) {
    byFolder.computeIfAbsent(name, unused -> new AuditFindings()).damage(name, detail);
  }

  synchronized void forgetDamageInFolder(String name) {
    byFolder.remove(name);
  }

  void difference(String node, String key, long window, long cents, String detail) {
    difference(node, key, window, BigInteger.valueOf(cents), detail);
  }

  synchronized void difference(
      String node, String key, long window, BigInteger cents, String detail) {
    if (differenceCount++ < KEPT) {
      differences.add(
          new Finding(
              Finding.Kind.DIFFERENCE,
              node,
              key,
              window,
              cents.bitLength() < Long.SIZE ? cents.longValue() : null,
              "%s, key %s, window %d: %s.".formatted(node, key, window, detail)));
    }
  }

  synchronized void alertDifference(String file, String detail) {
    if (differenceCount++ < KEPT) {
      differences.add(
          new Finding(Finding.Kind.DIFFERENCE, file, null, null, null, file + ": " + detail));
    }
  }

  synchronized void alerts(AuditReport.Alerts counts) {
    alerts = counts;
  }

  synchronized void conflict(Conflict conflict) {
    conflictCount++;
    conflicts.add(conflict);
    if (conflicts.size() > KEPT) {
      conflicts.pollLast();
    }
  }

  /** Something that limits what the audit proves, but is no fault. */
  synchronized void note(String note) {
    notes.add(note);
  }

  synchronized boolean isEmpty() {
    return differenceCount == 0 && damageCount == 0 && byFolder.isEmpty();
  }

  synchronized AuditReport report(
      long copies,
      long events,
      long results,
      long finalsCompared,
      List<IncompleteSpan> incomplete) {
    List<Finding> kept = new ArrayList<>();
    long allDamage = damageCount;
    for (AuditFindings folder : byFolder.values()) {
      folder.damage.stream().limit(KEPT - kept.size()).forEach(kept::add);
      allDamage += folder.damageCount;
    }
    kept.addAll(0, mismatches);
    kept.addAll(damage);
    kept.addAll(differences);
    return new AuditReport(
        differenceCount == 0 && allDamage == 0,
        copies,
        events,
        results,
        finalsCompared,
        differenceCount,
        allDamage,
        kept,
        List.copyOf(notes),
        incomplete,
        conflictCount,
        List.copyOf(conflicts),
        alerts);
  }
}
