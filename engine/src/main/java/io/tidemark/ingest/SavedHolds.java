package io.tidemark.ingest;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.StateFile;
import io.tidemark.host.StateSaver;
import io.tidemark.host.Timing;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's holds on its disk, written just after they change. Changes are numbered, so that a reply
 * can wait for its own. An old or a missing file makes no answer wrong, since a hold only says when
 * windows close.
 */
final class SavedHolds {
  private static final Logger LOG = LoggerFactory.getLogger(SavedHolds.class);
  private static final long PERIOD_MICROS = 2 * Timing.HEARTBEAT_MICROS;
  private static final StateFile<Snapshot> FILE =
      new StateFile<>(
          "holds/placed",
          Format.HOLDS_FILE,
          in -> new Snapshot(0, in.list(Entry::read)),
          (all, out) -> out.list(all.entries, Entry::write));

  /** {@code setAtMicros} is a time that had passed when the hold was last set. */
  record Entry(String name, long fromMicros, String token, long setAtMicros, boolean renewed) {
    private static Entry read(WireReader in) {
      return new Entry(in.string(), in.int64(), in.string(), in.int64(), in.bool());
    }

    private static void write(WireWriter out, Entry hold) {
      out.string(hold.name).int64(hold.fromMicros).string(hold.token).int64(hold.setAtMicros);
      out.bool(hold.renewed);
    }
  }

  /** The number of the last change that it has is not stored. */
  private record Snapshot(long change, List<Entry> entries) {}

  /** A reply that waits for a change to be durable. */
  private static final class Waiter {
    final long change;
    final Consumer<Boolean> done;

    Waiter(long change, Consumer<Boolean> done) {
      this.change = change;
      this.done = done;
    }
  }

  private final Host host;
  private final Supplier<List<Entry>> holds;
  private final Alarm alarm;
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private long savedAtMicros = Micros.BEGINNING;
  private long lastChange;
  private long submittedChange;
  private long durableChange;

  /** Null until a hold changes. On most nodes none ever does. */
  private @Nullable StateSaver<Snapshot> saver;

  SavedHolds(Host host, Supplier<List<Entry>> holds) {
    this.host = host;
    this.holds = holds;
    alarm = new Alarm(host.loop(), this::save);
  }

  /** Blocks. */
  static List<Entry> read(Disk disk) {
    try {
      return FILE.read(disk).map(Snapshot::entries).orElse(List.of());
    } catch (IOException | DiskUnavailableException e) {
      LOG.warn("Can't read {}, so this node has no holds: {}", FILE.path(), e.toString());
      return List.of();
    }
  }

  /** Returns the number of that change. */
  long changed() {
    alarm.ringBy(savedAtMicros + PERIOD_MICROS);
    return ++lastChange;
  }

  /** Calls back once: with true when that change is durable, or false if the disk is too slow. */
  void await(long change, Consumer<Boolean> done) {
    if (change <= durableChange) {
      done.accept(true);
      return;
    }
    if (change > submittedChange) {
      alarm.ringBy(savedAtMicros + Timing.BATCH_MICROS);
    }
    var waiter = new Waiter(change, done);
    waiters.add(waiter);
    host.loop()
        .schedule(
            host.layout().settings().paced(Timing.EXPIRY_MICROS), () -> answer(waiter, false));
  }

  private void save() {
    savedAtMicros = host.loop().nowMicros();
    if (saver == null) {
      saver = new StateSaver<>(host, FILE, snapshot -> noteDurable(snapshot.change));
    }
    submittedChange = lastChange;
    saver.save(new Snapshot(lastChange, holds.get()));
    noteDurable(durableChange);
  }

  /** The saver does not write the same bytes again, and announces no such repeat. */
  private void noteDurable(long change) {
    boolean hasAll = saver != null && saver.isSaved();
    durableChange = Math.max(durableChange, hasAll ? submittedChange : change);
    List.copyOf(waiters).stream()
        .filter(waiter -> waiter.change <= durableChange)
        .forEach(waiter -> answer(waiter, true));
  }

  private void answer(Waiter waiter, boolean isDurable) {
    if (waiters.remove(waiter)) {
      waiter.done.accept(isDurable);
    }
  }
}
