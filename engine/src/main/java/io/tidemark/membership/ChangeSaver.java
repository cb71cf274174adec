package io.tidemark.membership;

import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.StateSaver;
import io.tidemark.membership.SavedChanges.Head;
import io.tidemark.membership.SavedChanges.Part;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Writes a node's {@link SavedChanges}. A save writes the parts from the last one on, and then the
 * head, so it costs the same however long the history is. Use it on the node's loop.
 */
final class ChangeSaver {
  private record Save(Layout layout, long knownBeforeMicros, List<Proposal> keyUses) {}

  private final Host host;
  private final StateSaver<Head> headSaver;
  private final Map<Integer, StateSaver<Part>> partSavers = new HashMap<>();
  private final List<Part> fullParts;
  private boolean isBeingRebuilt;

  /** It waits for its parts. Later saves wait for it, so that they can't put it off for ever. */
  private Optional<Head> unwritten = Optional.empty();

  private Optional<Save> waiting = Optional.empty();
  private int savedVersion;
  private long savedBeforeMicros;

  /**
   * @param found what the disk has
   */
  ChangeSaver(Host host, SavedChanges found) {
    this.host = host;
    headSaver = new StateSaver<>(host, SavedChanges.FILE, this::noteSaved);
    fullParts = new ArrayList<>(found.fullParts());
    for (int number = 1; number < fullParts.size(); number++) {
      saverOf(number).guard(fullParts.get(number));
    }
    isBeingRebuilt = found.isBeingRebuilt();
    savedVersion = found.layout().version();
    savedBeforeMicros = found.knownBeforeMicros();
  }

  /** That of the layout on the disk. */
  int savedVersion() {
    return savedVersion;
  }

  /** The disk has every accepted change that is earlier than this. */
  long savedBeforeMicros() {
    return savedBeforeMicros;
  }

  /** See {@link SavedChanges#isBeingRebuilt}. */
  boolean isBeingRebuilt() {
    return isBeingRebuilt;
  }

  /** The disk learns of it with the next save. */
  void noteRebuilt() {
    isBeingRebuilt = false;
  }

  /** The layout must go on from the last one. */
  void save(Layout layout, long knownBeforeMicros, List<Proposal> keyUses) {
    waiting = Optional.of(new Save(layout, knownBeforeMicros, keyUses));
    goOn();
  }

  private void goOn() {
    while (partSavers.values().stream().allMatch(StateSaver::isSaved)) {
      unwritten.ifPresent(headSaver::save);
      unwritten = waiting.map(this::saveParts);
      waiting = Optional.empty();
      if (unwritten.isEmpty()) {
        return;
      }
    }
  }

  /** A part is begun as soon as the one before it is full, so a backup lists it in good time. */
  private Head saveParts(Save save) {
    ChangeHistory history = save.layout.history();
    long bytes = 0;
    for (int end = changesInFullParts() + 1; end <= history.size(); end++) {
      bytes += history.get(end - 1).writeTo(new WireWriter()).size();
      if (bytes >= host.tuning().get(SizeLimit.CHANGES_PART_BYTES)) {
        long nextMicros =
            end < history.size() ? history.get(end).timeMicros() : save.knownBeforeMicros;
        Part full = partBefore(history, end, nextMicros);
        saveLast(full);
        fullParts.add(full);
        bytes = 0;
      }
    }
    Part last = partBefore(history, history.size(), save.knownBeforeMicros);
    saveLast(last);
    return new Head(
        save.layout.founding(),
        fullParts.isEmpty() ? last : fullParts.get(0),
        save.keyUses,
        history.whole(),
        save.knownBeforeMicros,
        isBeingRebuilt);
  }

  /** The first part is saved with the head. */
  private void saveLast(Part part) {
    if (!fullParts.isEmpty()) {
      saverOf(fullParts.size()).save(part);
    }
  }

  private Part partBefore(ChangeHistory history, int end, long knownBeforeMicros) {
    int start = changesInFullParts();
    return new Part(
        history.prefix(start), List.copyOf(history.subList(start, end)), knownBeforeMicros);
  }

  private int changesInFullParts() {
    return fullParts.stream().mapToInt(part -> part.changes().size()).sum();
  }

  private StateSaver<Part> saverOf(int number) {
    return partSavers.computeIfAbsent(
        number, unused -> new StateSaver<>(host, SavedChanges.part(number), written -> goOn()));
  }

  private void noteSaved(Head head) {
    savedVersion = head.whole().size();
    savedBeforeMicros = head.knownBeforeMicros();
  }
}
