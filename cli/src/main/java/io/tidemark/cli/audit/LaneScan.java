package io.tidemark.cli.audit;

import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads one lane's saved copies, and checks that each entry keeps the promises before it. */
final class LaneScan {
  interface Sink {
    void accept(int partition, List<Event> copies) throws IOException;
  }

  private final Layout layout;
  private final String name;
  private final LaneEntries entries;
  private final AuditFindings findings;
  private long frontier = Micros.BEGINNING;
  private long committedFrontier = Micros.BEGINNING;
  private long reachMicros = Micros.BEGINNING;

  LaneScan(Layout layout, String name, LaneEntries entries, AuditFindings findings) {
    this.layout = layout;
    this.name = name;
    this.entries = entries;
    this.findings = findings;
  }

  /**
   * Gives the sink each partition's copies of an entry if all are sound, until the frontier reaches
   * the end.
   */
  void run(long endMicros, Sink sink) throws IOException {
    while (entries.hasNext() && frontier < endMicros) {
      Optional<LaneEntry> entry = entries.next();
      if (entry.isEmpty() && entries.skipAbsent()) {
        continue;
      }
      try {
        scan(entry.orElseThrow(() -> new MalformedException("No holder has it whole")), sink);
      } catch (MalformedException e) {
        damage("is lost: " + e.getMessage());
      }
    }
    entries.finish();
  }

  long committedFrontier() {
    return committedFrontier;
  }

  private void scan(LaneEntry entry, Sink sink) throws IOException {
    for (Map.Entry<Integer, List<Event>> copies : EntryDecoder.byPartition(entry).entrySet()) {
      copies.getValue().forEach(copy -> check(copy, copies.getKey()));
      sink.accept(copies.getKey(), copies.getValue());
    }
    if (entry.frontier() < frontier) {
      damage("takes the frontier back from %d to %d".formatted(frontier, entry.frontier()));
    }
    if (entry.reachMicros() < reachMicros) {
      damage(
          "claims a reach of %d, though an event starts at %d"
              .formatted(entry.reachMicros(), reachMicros));
    }
    frontier = Math.max(frontier, entry.frontier());
    committedFrontier = entries.isCommitted() ? frontier : committedFrontier;
  }

  private void check(Event copy, int partition) {
    Stamp stamp = copy.stamp();
    if (stamp == null
        || stamp.uncertainty() < 0
        || stamp.uncertainty() > layout.settings().maxUncertaintyMicros()
        || stamp.earliest() <= Micros.BEGINNING
        || stamp.earliest() >= Micros.NEVER) {
      throw new MalformedException("An event has no valid stamp");
    }
    if (!isText(copy.key(), Character.MAX_VALUE)
        || !isText(copy.id(), '~')
        || (copy.device() != null && !isText(copy.device(), Character.MAX_VALUE))) {
      throw new MalformedException("An event has a name with a character that no node takes");
    }
    if (layout.partitionOf(copy.key()) != partition) {
      throw new MalformedException("Key " + copy.key() + " is in the wrong partition");
    }
    if (stamp.earliest() < frontier) {
      damage(
          "has event %s of key %s at %d, behind the frontier %d"
              .formatted(copy.id(), copy.key(), stamp.earliest(), frontier));
    }
    reachMicros = Math.max(reachMicros, stamp.earliest());
  }

  private static boolean isText(String text, char highest) {
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (Character.isISOControl(next) || next > highest || next == '\ufffd') {
        return false;
      }
    }
    return !text.isEmpty();
  }

  private void damage(String what) {
    findings.damage(name, entries.place() + " " + what);
  }
}
