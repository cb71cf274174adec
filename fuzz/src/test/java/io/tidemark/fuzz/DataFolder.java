package io.tidemark.fuzz;

import io.tidemark.cluster.Settings;
import io.tidemark.history.SeriesId;
import io.tidemark.host.Disk;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.lane.store.SavedLane;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.owner.archive.ArchiveReader;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Edits a real node's files. For three lengths of input in four, their checksums are then made
 * right again, so that what lies behind them is read.
 */
final class DataFolder implements FuzzTarget {
  private static final int NODES = 3;
  private static final int MAX_DAMAGE = 20;
  private static final long FIRST_RUN = 3_500 * Micros.MILLI;

  private interface Use {
    void of(DataFolder sound, Map<String, byte[]> edited) throws IOException;
  }

  private final List<Map<String, byte[]>> folders = new ArrayList<>();
  private final List<String> paths;
  private final int partition;
  private final Use use;

  private DataFolder(boolean journal, boolean archive, Use use) {
    World world = new LiveCluster(NODES).boot(message -> message).world();
    world.runFor(FIRST_RUN);
    world.machines().forEach(machine -> folders.add(contents(machine.disk())));
    partition = world.layout().partitionOf(SeedSamples.KEY);
    paths =
        folders.get(NODES - 1).keySet().stream()
            .filter(
                path ->
                    journal && path.matches("(lanes/|history/lane-).*")
                        || archive && path.startsWith(SeriesId.archive(partition).folder() + "/"))
            .toList();
    this.use = use;
  }

  static FuzzTarget journal() {
    return new DataFolder(true, false, DataFolder::readJournal);
  }

  static FuzzTarget archive() {
    return new DataFolder(false, true, DataFolder::readArchive);
  }

  static FuzzTarget restart() {
    return new DataFolder(true, true, DataFolder::startOn);
  }

  @Override
  public void read(byte[] input) throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    folders.get(NODES - 1).forEach((path, bytes) -> files.put(path, bytes.clone()));
    for (Edit edit : Edit.parse(input)) {
      files.compute(paths.get(edit.subject() % paths.size()), (path, bytes) -> edit.applyTo(bytes));
    }
    if (input.length % 4 != 1) {
      ChecksumForger.repair(files);
    }
    use.of(this, files);
  }

  @Override
  public List<byte[]> seeds() {
    List<byte[]> seeds = Edit.seeds(paths.size());
    return IntStream.range(0, seeds.size())
        .filter(i -> i < 4 || i >= seeds.size() - 3)
        .mapToObj(seeds::get)
        .toList();
  }

  @Override
  public long allowanceBytes() {
    return 120 << 20;
  }

  private void readJournal(Map<String, byte[]> files) throws IOException {
    try {
      JournalReader journal = JournalReader.open(fill(new SimulatedDisk(0), files));
      for (int lane : journal.lanes()) {
        SavedLane saved = journal.lane(lane);
        saved.seek(SeedSamples.WINDOW);
        for (long after = saved.ranges().firstFrom(0);
            after < saved.last() && saved.damage().size() < MAX_DAMAGE;
            after = saved.ranges().without(saved.damaged()).firstFrom(after + 1)) {
          saved.entry(after + 1).map(StoredEntry::entry).ifPresent(DataFolder::readEntry);
        }
      }
    } catch (UnusableFolderException | MalformedException declared) {
      return;
    }
  }

  private static void readEntry(LaneEntry entry) {
    entry.reachMicros();
    entry.events().toEvents();
  }

  private void readArchive(Map<String, byte[]> files) throws IOException {
    try (var archive =
        new ArchiveReader(fill(new SimulatedDisk(0), files), Settings.DEFAULTS, partition)) {
      archive.damage();
      for (long window = archive.nextWindow(Micros.BEGINNING);
          window < archive.untilMicros();
          window = archive.nextWindow(window + Settings.DEFAULTS.windowMicros())) {
        archive.finals(window, "").ifPresent(some -> some.block().toList());
      }
    } catch (DamagedException | MalformedException declared) {
      return;
    }
  }

  private void startOn(Map<String, byte[]> files) throws IOException {
    LiveCluster cluster = new LiveCluster(NODES).mayHaltByName();
    for (int node = 0; node < NODES; node++) {
      fill(cluster.world().machine(node).disk(), node == NODES - 1 ? files : folders.get(node));
    }
    cluster.world().runFor(FIRST_RUN);
    cluster.boot(message -> message).world().runFor(2 * Micros.SECOND);
  }

  static Map<String, byte[]> contents(SimulatedDisk disk) {
    Map<String, byte[]> files = new TreeMap<>();
    for (String path : disk.paths()) {
      byte[] bytes = new byte[(int) disk.size(path)];
      try {
        disk.open(path).read(0, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      files.put(path, bytes);
    }
    return files;
  }

  private static Disk fill(Disk disk, Map<String, byte[]> files) throws IOException {
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      disk.open(file.getKey()).write(0, file.getValue(), 0, file.getValue().length);
    }
    return disk;
  }
}
