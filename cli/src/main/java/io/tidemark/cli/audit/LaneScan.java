package io.tidemark.cli.audit;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Deals one lane's saved copies out, and checks that each entry keeps the promises before it. */
final class LaneScan implements HistoryScan {
  private final String name;
  private final long countedFromMicros;
  private final long maxUncertaintyMicros;

  /** It counts once nothing is left to read, since {@code keep} may have left no entry at all. */
  private final long lastCommittedFrontier;

  private final LaneEntries entries;
  private final WindowSpan wanted;
  private final boolean takesSignals;
  private final List<HistoryReplay.LaneWatcher> watchers;
  private final LostCopies.Salvage salvage;
  private final AuditFindings findings;

  /** Null for a partition that is not replayed. */
  private final @Nullable AuditReplay[] partitions;

  private volatile long frontier = Micros.BEGINNING;
  private long committedFrontier = Micros.BEGINNING;
  private long reachMicros = Micros.BEGINNING;
  private final LongAdder copies = new LongAdder();

  /** It takes the copies whose {@code earliest} is {@code wanted}. */
  LaneScan(
      Layout layout,
      int lane,
      LaneEntries entries,
      WindowSpan wanted,
      boolean takesSignals,
      Map<Integer, AuditReplay> replays,
      List<HistoryReplay.LaneWatcher> watchers,
      LostCopies.Salvage salvage,
      AuditFindings findings) {
    this.entries = entries;
    this.wanted = wanted;
    this.takesSignals = takesSignals;
    this.watchers = watchers;
    this.salvage = salvage;
    this.findings = findings;
    name = layout.cluster().name(lane);
    lastCommittedFrontier = entries.committedFrontier();
    countedFromMicros = layout.countedFrom(lane);
    maxUncertaintyMicros = layout.settings().maxUncertaintyMicros();
    partitions = new AuditReplay[layout.partitions()];
    replays.forEach((partition, replay) -> partitions[partition] = replay);
  }

  @Override
  public long frontier() {
    return Math.max(frontier, countedFromMicros);
  }

  @Override
  public boolean isFinished() {
    return !entries.hasNext() || frontier >= wanted.toMicros();
  }

  long copies() {
    return copies.sum();
  }

  LaneExtent extent() {
    long committed =
        Math.max(committedFrontier, entries.hasNext() ? Micros.BEGINNING : lastCommittedFrontier);
    return new LaneExtent(
        entries.removedReachMicros(),
        Math.max(countedFromMicros, entries.frontier()),
        Math.max(countedFromMicros, committed));
  }

  @Override
  public boolean readTo(long targetMicros) throws IOException {
    EntryDecoder decoder =
        new EntryDecoder(
            partition -> partition >= partitions.length || partitions[partition] != null);
    for (long bytes = 0; !isFinished() && frontier() < targetMicros; ) {
      if (bytes >= STEP_BYTES) {
        return false;
      }
      Optional<StoredEntry> found = entries.next();
      if (found.isEmpty() && entries.skipAbsent()) {
        continue;
      }
      try {
        StoredEntry entry =
            found.orElseThrow(() -> new MalformedException("No holder has it whole"));
        bytes += entry.entry().sizeBytes();
        for (HistoryReplay.LaneWatcher watcher : watchers) {
          watcher.entry(entry);
        }
        scan(entry.entry(), decoder);
      } catch (MalformedException e) {
        damage("is lost: " + e.getMessage());
      }
    }
    return true;
  }

  void finish() {
    entries.finish();
  }

  private void scan(LaneEntry entry, EntryDecoder decoder) throws IOException {
    CopyRow copy = decoder.decode(entry);
    for (int index = 0; copy.next(); index++) {
      check(copy, decoder.partition(index));
    }
    dealOut(copy.over(copy.bytes(), 0, copy.end()), decoder);

    if (entry.frontier() < frontier) {
      damage("takes the frontier back from %d to %d".formatted(frontier, entry.frontier()));
    } else {
      frontier = entry.frontier();
    }
    if (entry.reachMicros() < reachMicros) {
      damage(
          "claims a reach of %d, though an event starts at %d"
              .formatted(entry.reachMicros(), reachMicros));
    }
    committedFrontier = entries.isCommitted() ? frontier : committedFrontier;
  }

  /** Neighbours of one partition go together. */
  private void dealOut(CopyRow copy, EntryDecoder decoder) throws IOException {
    int from = 0;
    int partition = -1;
    int taken = 0;
    boolean isSalvage = salvage.hasEntry(entries.number);
    for (int index = 0; copy.next(); index++) {
      boolean isWanted = wanted.contains(copy.earliest()) && (takesSignals || !copy.isSignal());
      int next = isWanted ? decoder.partition(index) : -1;
      if (next != partition) {
        give(partition, copy.bytes(), from, copy.start(), isSalvage);
        from = copy.start();
        partition = next;
      }
      taken += next < 0 ? 0 : 1;
    }
    give(partition, copy.bytes(), from, copy.end(), isSalvage);
    copies.add(isSalvage ? 0 : taken);
  }

  private void give(int partition, byte[] rows, int from, int until, boolean isSalvage)
      throws IOException {
    if (partition >= 0 && isSalvage) {
      salvage.take(partition, rows, from, until);
    } else if (partition >= 0) {
      requireNonNull(partitions[partition]).add(rows, from, until);
      for (HistoryReplay.LaneWatcher watcher : watchers) {
        watcher.copies(rows, from, until);
      }
    }
  }

  private void check(CopyRow copy, int partition) {
    if (copy.widthMicros() > maxUncertaintyMicros) {
      throw new MalformedException("An event has no valid stamp");
    }
    if (copy.keyAt() == copy.idAt() || copy.idAt() == copy.deviceAt() || !hasValidNames(copy)) {
      throw new MalformedException("An event has a name with a character that no node takes");
    }
    long hash = KeyHash.hash(copy.bytes(), copy.keyAt(), copy.idAt() - copy.keyAt());
    if (KeyHash.partition(hash, partitions.length) != partition) {
      throw new MalformedException("Key " + copy.toEvent().key() + " is in the wrong partition");
    }
    if (copy.fieldsAt() < copy.end()) {
      checkFields(new WireReader(copy.bytes(), copy.fieldsAt(), copy.end() - copy.fieldsAt()));
    }
    if (copy.earliest() < frontier) {
      Event event = copy.toEvent();
      damage(
          "has event %s of key %s at %d, behind the frontier %d"
              .formatted(event.id(), event.key(), copy.earliest(), frontier));
    }
    reachMicros = Math.max(reachMicros, copy.earliest());
  }

  private static void checkFields(WireReader in) {
    while (in.remaining() > 0) {
      int tag = in.below(3 + Field.MAX_TEXT_BYTES);
      if (tag == 0 && in.remaining() == 0) {
        throw new MalformedException("An event's fields end with an absent one");
      } else if (tag == 1) {
        in.zigzag();
      }
      in.skip(Math.max(0, tag - 2));
    }
  }

  private static boolean hasValidNames(CopyRow copy) {
    return isPrintableAscii(copy.bytes(), copy.keyAt(), copy.fieldsAt())
        || (isPrintableAscii(copy.bytes(), copy.idAt(), copy.deviceAt())
            && copy.text(copy.keyAt(), copy.fieldsAt())
                .chars()
                .noneMatch(one -> Character.isISOControl(one) || one == 0xFFFD));
  }

  private static boolean isPrintableAscii(byte[] bytes, int from, int until) {
    int outside = 0;
    for (int i = from; i < until; i++) {
      outside |= (bytes[i] - ' ') | ('~' - bytes[i]);
    }
    return outside >= 0;
  }

  private void damage(String what) {
    findings.damage(name, entries.place() + " " + what);
  }
}
