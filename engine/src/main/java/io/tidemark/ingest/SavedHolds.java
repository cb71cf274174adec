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
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's holds on its disk, written just after they change. Nothing waits for that: a hold only
 * says when windows close, so an old or a missing file makes no answer wrong.
 */
final class SavedHolds {
  private static final Logger LOG = LoggerFactory.getLogger(SavedHolds.class);
  private static final long PERIOD_MICROS = 2 * Timing.HEARTBEAT_MICROS;
  private static final StateFile<List<Entry>> FILE =
      new StateFile<>(
          "holds/placed",
          Format.HOLDS_FILE,
          in -> in.list(Entry::read),
          (all, out) -> out.list(all, Entry::write));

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

  private final Host host;
  private final Supplier<List<Entry>> holds;
  private final Alarm alarm;
  private long savedAtMicros = Micros.BEGINNING;

  /** Null until a hold changes. On most nodes none ever does. */
  private @Nullable StateSaver<List<Entry>> saver;

  SavedHolds(Host host, Supplier<List<Entry>> holds) {
    this.host = host;
    this.holds = holds;
    alarm = new Alarm(host.loop(), this::save);
  }

  /** Blocks. */
  static List<Entry> read(Disk disk) {
    try {
      return FILE.read(disk).orElse(List.of());
    } catch (IOException | DiskUnavailableException e) {
      LOG.warn("Can't read {}, so this node has no holds: {}", FILE.path(), e.toString());
      return List.of();
    }
  }

  void changed() {
    alarm.ringBy(savedAtMicros + PERIOD_MICROS);
  }

  private void save() {
    savedAtMicros = host.loop().nowMicros();
    if (saver == null) {
      saver = new StateSaver<>(host, FILE);
    }
    saver.save(holds.get());
  }
}
