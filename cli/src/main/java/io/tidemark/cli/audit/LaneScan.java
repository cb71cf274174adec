package io.tidemark.cli.audit;

import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.PartitionSections;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
   * Gives the sink every section that has only sound copies, until the frontier reaches the end.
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
    for (PartitionSections sections = entry.sections(); sections.next(); ) {
      List<Event> copies = new ArrayList<>();
      for (EventCursor events = sections.events().cursor(); events.next(); ) {
        copies.add(check(events, sections.partition()));
      }
      if (!copies.isEmpty()) {
        sink.accept(sections.partition(), copies);
      }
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

  private Event check(EventCursor event, int partition) {
    long width = event.latest() - event.earliest();
    if (!event.hasStamp()
        || width < 0
        || width > layout.settings().maxUncertaintyMicros()
        || event.earliest() <= Micros.BEGINNING
        || event.earliest() >= Micros.NEVER) {
      throw new MalformedException("An event has no valid stamp");
    }
    Event copy = event.toEvent();
    if (!isText(copy.key(), Character.MAX_VALUE)
        || !isText(copy.id(), '~')
        || (copy.device() != null && !isText(copy.device(), Character.MAX_VALUE))) {
      throw new MalformedException("An event has a name with a character that no node takes");
    }
    if (layout.partitionOf(copy.key()) != partition) {
      throw new MalformedException("Key " + copy.key() + " is in the wrong partition");
    }
    if (event.earliest() < frontier) {
      damage(
          "has event %s of key %s at %d, behind the frontier %d"
              .formatted(copy.id(), copy.key(), event.earliest(), frontier));
    }
    reachMicros = Math.max(reachMicros, event.earliest());
    return copy;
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
