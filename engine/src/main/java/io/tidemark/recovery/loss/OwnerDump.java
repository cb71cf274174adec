package io.tidemark.recovery.loss;

import io.tidemark.batch.EventColumns;
import io.tidemark.batch.SavedBatch;
import io.tidemark.host.Host;
import io.tidemark.host.StateFile;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.owner.state.SnapshotCursor;
import io.tidemark.time.Micros;
import io.tidemark.wire.Format;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files with the events that a node's owners had only in memory when it froze.
 *
 * <p>Every record restarts the engine, and its salvage is then on one disk, and only of the lanes
 * that it has ended. If more disks are lost before those events are stored, the next record takes
 * them from here. It puts them only into incomplete windows, so no final rests on these files.
 */
final class OwnerDump {
  private static final Logger LOG = LoggerFactory.getLogger(OwnerDump.class);
  static final String FOLDER = LossState.FOLDER + "/owned";

  /** The latest {@code earliest} in the file, and a random number. */
  private static final Pattern NAME = Pattern.compile("(-?[0-9]{1,18})_[0-9a-f]{16}");

  /** The files leave this many times their size free, since the salvage needs room too. */
  private static final int FREE_FACTOR = 4;

  private final NodeParts node;
  private final Host host;
  private final LossStore store;
  private final Worker worker;

  /** The files of earlier engines. It does not change while the node is frozen. */
  private final List<String> earlier = new ArrayList<>();

  /** The partitions that are still to be written, each with its first time that is not stored. */
  private final NavigableMap<Integer, Long> left = new TreeMap<>();

  private boolean hasBegun;
  private boolean isReading;
  private long writtenBytes;

  OwnerDump(NodeParts node, LossStore store) {
    this.node = node;
    this.store = store;
    host = node.host();
    worker = store.staging();
    earlier.addAll(store.dumped());
    if (!earlier.isEmpty()) {
      host.loop().every(Timing.REFRESH_MICROS, this::deleteWhatIsStored);
    }
  }

  /** Goes on writing, and says whether that is over. The frozen owners must have been surveyed. */
  boolean write() {
    if (!hasBegun) {
      hasBegun = true;
      left.putAll(node.owner().unstoredFromMicros());
      beginPartition();
    } else if (isReading && !node.owner().unstoredFromMicros().containsKey(left.firstKey())) {
      // Damage has closed the shard, which will never answer.
      endPartition();
    }
    return left.isEmpty();
  }

  private void beginPartition() {
    if (!left.isEmpty()) {
      readShard(left.firstKey(), SnapshotCursor.at(left.firstEntry().getValue()));
    }
  }

  private void endPartition() {
    isReading = false;
    left.pollFirstEntry();
    beginPartition();
  }

  private void readShard(int partition, SnapshotCursor cursor) {
    isReading = true;
    node.owner()
        .salvage(
            partition,
            cursor,
            Micros.NEVER,
            chunk -> {
              if (left.containsKey(partition)) {
                isReading = false;
                chunk.ifPresentOrElse(found -> save(partition, found), this::endPartition);
              }
            });
  }

  private void save(int partition, SnapshotChunk chunk) {
    Runnable next = chunk.isLast() ? this::endPartition : () -> readShard(partition, chunk.next());
    var owned = new OwnedEvents(partition, chunk.events());
    EventColumns events = chunk.events().toColumns();
    if (events.count() == 0) {
      next.run();
      return;
    }
    long reachMicros = Arrays.stream(events.earliest(), 0, events.count()).max().orElseThrow();
    StateFile<OwnedEvents> file = file(reachMicros + "_%016x".formatted(host.random().nextLong()));
    writtenBytes += chunk.events().sizeBytes();
    long neededBytes = FREE_FACTOR * writtenBytes;
    worker.attempt(
        () -> {
          if (host.disk().freeBytes() < neededBytes) {
            return (Runnable) this::giveUp;
          }
          file.write(host.disk(), owned);
          return next;
        },
        Runnable::run,
        refused -> giveUp());
  }

  private void giveUp() {
    LOG.warn(
        "The disk does not take the events that this node has only in memory. The record salvages them all the same, unless this node restarts or a further disk is lost meanwhile.");
    left.clear();
  }

  /** Gives the events of one earlier file, or nothing beyond the last. A damaged file has none. */
  void read(int index, Consumer<Optional<OwnedEvents>> done) {
    if (index >= earlier.size()) {
      done.accept(Optional.empty());
      return;
    }
    StateFile<OwnedEvents> file = file(earlier.get(index));
    worker.submit(
        () -> file.read(host.disk()).or(() -> Optional.of(new OwnedEvents(0, SavedBatch.EMPTY))),
        done);
  }

  private void deleteWhatIsStored() {
    for (String name : store.isFrozen() ? List.<String>of() : List.copyOf(earlier)) {
      Matcher parts = NAME.matcher(name);
      if (!parts.matches()
          || Long.parseLong(parts.group(1)) < node.progress().storedBeforeMicros()) {
        earlier.remove(name);
        Worker.Job<Void> delete =
            () -> {
              host.disk().delete(FOLDER + "/" + name);
              return null;
            };
        worker.attempt(delete, deleted -> {}, leftForTheNextStart -> {});
      }
    }
  }

  private static StateFile<OwnedEvents> file(String name) {
    return new StateFile<>(
        FOLDER + "/" + name, Format.LOSSES_FILE, OwnedEvents::read, OwnedEvents::writeTo);
  }
}
