package io.tidemark.cli.operate;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;

import io.tidemark.cli.audit.FileTamperer;
import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryForger;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.Counters;
import io.tidemark.host.Disk;
import io.tidemark.host.SavedIdentity;
import io.tidemark.lane.EntryContent;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.lane.store.SavedCluster;
import io.tidemark.lane.store.SavedLane;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.membership.SampleChanges;
import io.tidemark.node.SampleAges;
import io.tidemark.owner.archive.SampleWindows;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three real processes with a long past. The cluster is founded, and its first entries are dated
 * back. The time since is then written into its folders, and into its cold store if it has one: in
 * each period one event, one file for each series, and one upload of that.
 *
 * @param idleMicros how often each lane has an entry without events
 */
record AgedCluster(
    Path dir, boolean hasStore, long fromMicros, long periodMicros, long idleMicros) {
  static final String KEY = "shop";
  static final long DAY = 86_400 * SECOND;

  /** In each period, one of the lanes takes this. */
  Event eventOf(long period) {
    long time = fromMicros + (period + 1) * periodMicros + 500 * MILLI;
    return Event.authorization("a" + period, KEY, period + 1)
        .withStamp(new Stamp(time, time + MILLI));
  }

  Path store() {
    return dir.resolve("cold");
  }

  LocalCluster start(Map<String, String> more) {
    return LocalCluster.start(spec(more)).awaitReady();
  }

  private LocalSpec spec(Map<String, String> more) {
    Map<String, String> settings = new HashMap<>(Map.of("partitions", "1", "horizon", "2s"));
    settings.putAll(more);
    if (hasStore) {
      settings.put("cold", "file:" + store());
    }
    return new LocalSpec(dir).nodes(3).settings(settings);
  }

  /** Returns how many periods have passed. */
  long create() throws IOException {
    long behindMicros = System.currentTimeMillis() * MILLI - fromMicros;

    List<Path> folders;
    try (LocalCluster young = LocalCluster.start(spec(Map.of())).awaitReady()) {
      folders = young.nodes().stream().map(young::dataFolder).toList();
      young.nodes().forEach(young::kill);
    }

    Disk first = FolderDisk.forReading(folders.get(0));
    SavedCluster saved = SavedCluster.read(first).orElseThrow();
    var cluster =
        new ClusterDescription(saved.clusterId(), new Layout(saved.cluster()), LossRecords.NONE);
    int identity = SavedIdentity.read(first).number();
    long periods = behindMicros / periodMicros - 1;
    Stream.concat(
            IntStream.range(0, 3).mapToObj(SeriesId::lane),
            IntStream.range(0, cluster.layout().partitions()).mapToObj(SeriesId::archive))
        .toList()
        .parallelStream()
        .forEach(
            id -> {
              try {
                write(id, periods, folders, cluster, identity);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    for (Path folder : folders) {
      Files.deleteIfExists(folder.resolve("progress/stored"));
      Files.createFile(Files.createDirectories(folder.resolve("started")).resolve("" + fromMicros));
      long untilMicros = fromMicros + (periods + 1) * periodMicros;
      SampleAges.write(new FolderDisk(folder), fromMicros, untilMicros);
      SampleChanges.write(new FolderDisk(folder), cluster.layout(), untilMicros);
    }
    return periods;
  }

  private void write(
      SeriesId id, long periods, List<Path> folders, ClusterDescription cluster, int identity)
      throws IOException {
    SimulatedDisk disk = new SimulatedDisk(0);
    SimulatedStore objects = new SimulatedStore(0);
    ColdStore store = new ColdStore(objects, new Counters(), 1 << 20).enter(identity);
    Catalog catalog = Catalog.open(disk, id);
    long term = id.kind() == SeriesKind.LANE ? copyFirstEntries(folders, catalog) : 0;

    for (long period = 0; period < periods; period++) {
      long endMicros = fromMicros + (period + 2) * periodMicros;
      if (id.kind() == SeriesKind.LANE) {
        appendEntries(catalog, term, period, cluster.layout());
      } else {
        if (cluster.layout().partitionOf(KEY) == id.number()) {
          SampleWindows.append(catalog, cluster.layout().settings(), eventOf(period));
        }
        catalog.append(List.of(), endMicros - SECOND);
      }
      catalog.closeFile();
      if (hasStore) {
        HistoryForger.upload(catalog, store, cluster);
        HistoryForger.leaveToColdStore(catalog, fromMicros + periods * periodMicros - DAY);
      }
    }
    HistoryForger.leaveToColdStore(catalog, Micros.BEGINNING);
    catalog.sync();

    for (Path folder : folders) {
      deleteFiles(folder.resolve(id.folder()));
      FileTamperer.export(disk, folder);
    }
    deleteFiles(store().resolve(ColdStore.folderOf(identity) + id));
    for (var object : objects.objects().entrySet()) {
      Files.createDirectories(store().resolve(object.getKey()).getParent());
      Files.write(store().resolve(object.getKey()), object.getValue());
    }
  }

  /** Returns the term of the last. */
  private long copyFirstEntries(List<Path> folders, Catalog to) throws IOException {
    List<SavedLane> copies = new ArrayList<>();
    for (Path folder : folders) {
      copies.add(JournalReader.open(FolderDisk.forReading(folder)).lane(to.id().number()));
    }
    SavedLane longest =
        Collections.max(
            copies,
            Comparator.comparingLong(SavedLane::lastTerm).thenComparingLong(SavedLane::last));
    for (long number = 1; number <= longest.last(); number++) {
      long term = longest.entry(number).orElseThrow().term();
      LaneEntry entry =
          new LaneEntry(LaneEntry.header(fromMicros, Micros.BEGINNING, fromMicros, 0).toBytes());
      to.append(List.of(new StoredEntry(number, term, entry).toRecord()), number);
    }
    return longest.lastTerm();
  }

  private void appendEntries(Catalog lane, long term, long period, Layout layout)
      throws IOException {
    long number = lane.coverage().end().position();
    long reachMicros = lane.coverage().end().reachMicros();
    long startMicros = fromMicros + (period + 1) * periodMicros;
    List<HistoryRecord> records = new ArrayList<>();
    for (long frontier = startMicros + idleMicros;
        frontier <= startMicros + periodMicros;
        frontier += idleMicros) {
      boolean hasEvent = records.isEmpty() && period % 3 == lane.id().number();
      reachMicros = hasEvent ? eventOf(period).savedStamp().earliest() : reachMicros;
      WireWriter entry = LaneEntry.header(frontier, reachMicros, frontier, 0);
      if (hasEvent) {
        EntryContent content = new EntryContent(layout.partitions());
        content.events().add(layout.partitionOf(KEY), eventOf(period));
        content.writeTo(entry);
      }
      records.add(new StoredEntry(++number, term, new LaneEntry(entry.toBytes())).toRecord());
    }
    lane.append(records, number);
  }

  private static void deleteFiles(Path folder) throws IOException {
    FileTamperer.deleteFiles(Files.createDirectories(folder));
  }
}
