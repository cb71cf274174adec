package io.tidemark.membership;

import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.StateSaver;
import io.tidemark.membership.SavedChanges.Head;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * Writes a node's {@link SavedChanges}. Each change goes into a part once, so a save costs no more
 * than two parts, however long the history is. Use it on the node's loop.
 *
 * <p>The head goes on holding the changes of the newest part, and does not name it. A backup lists
 * a folder before it reads the head, so it may lack that part.
 */
final class ChangeSaver {
  private final Host host;
  private final StateSaver<Head> headSaver;
  private int parts;
  private int changesInParts;
  private int namedParts;
  private int changesInNamedParts;
  private int unsavedParts;
  private boolean isBeingRebuilt;
  private Head latest;
  private Head durable;

  /**
   * @param found what the disk has
   */
  ChangeSaver(Host host, SavedChanges found) {
    this.host = host;
    headSaver = new StateSaver<>(host, SavedChanges.FILE, written -> durable = written);
    for (List<Proposal> part : found.parts()) {
      new StateSaver<>(host, SavedChanges.part(parts++)).guard(part);
      changesInParts += part.size();
    }
    namedParts = parts;
    changesInNamedParts = changesInParts;
    isBeingRebuilt = found.isBeingRebuilt();
    latest = headOf(found.layout(), found.knownBeforeMicros(), found.keyUses());
    durable = latest;
  }

  /** That of the layout on the disk. */
  int savedVersion() {
    return durable.version();
  }

  /** The disk has every accepted change that is earlier than this. */
  long savedBeforeMicros() {
    return durable.knownBeforeMicros();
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
    ChangeHistory history = layout.history();
    long bytes = 0;
    for (int next = changesInParts; next < history.size(); next++) {
      bytes += history.get(next).writeTo(new WireWriter()).size();
      if (bytes >= host.tuning().get(SizeLimit.CHANGES_PART_BYTES)) {
        savePart(history.subList(changesInParts, next + 1));
        bytes = 0;
      }
    }
    latest = headOf(layout, knownBeforeMicros, keyUses);
    saveHeadIfDue();
  }

  private void savePart(List<Proposal> changes) {
    namedParts = parts;
    changesInNamedParts = changesInParts;
    unsavedParts++;
    new StateSaver<>(
            host,
            SavedChanges.part(parts++),
            written -> {
              unsavedParts--;
              saveHeadIfDue();
            })
        .save(List.copyOf(changes));
    changesInParts += changes.size();
  }

  /** A head that is on the disk names only parts that are. */
  private void saveHeadIfDue() {
    if (unsavedParts == 0) {
      headSaver.save(latest);
    }
  }

  private Head headOf(Layout layout, long knownBeforeMicros, List<Proposal> keyUses) {
    ChangeHistory history = layout.history();
    return new Head(
        layout.founding(),
        history.subList(changesInNamedParts, history.size()),
        knownBeforeMicros,
        keyUses,
        namedParts,
        history.prefix(changesInNamedParts),
        isBeingRebuilt);
  }
}
