package io.tidemark.cli.audit;

import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Block;
import io.tidemark.history.Boundary;
import io.tidemark.history.Catalog;
import io.tidemark.history.History;
import io.tidemark.history.HistoryReader;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.Range;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Disk;
import io.tidemark.host.TableHash;
import io.tidemark.lane.EntryContent;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.Journal;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.SavedCluster;
import io.tidemark.lane.store.SavedLane;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.owner.archive.Archive;
import io.tidemark.recovery.folder.OpenFolder;
import io.tidemark.result.Result;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Changes a node's journal or its finals, such that all their checksums are right. */
public final class FileTamperer {
  interface Change {
    /** May put other entries in this one's place, or none. */
    void copy(long term, LaneEntry entry, LaneLog to);
  }

  private FileTamperer() {}

  static void rewrite(Path folder, Change change) throws IOException {
    Disk real = new FolderDisk(folder);
    JournalReader original = JournalReader.open(real);
    SavedCluster saved = SavedCluster.read(real).orElseThrow();
    World world = new World(0, saved.cluster());
    world.setClusterId(saved.clusterId());
    boolean[] synced = {false};
    world
        .machine(saved.node())
        .install(
            host -> {
              Journal journal =
                  OpenFolder.open(host, History.open(host), Journal.SEGMENT_BYTES, List.of())
                      .journal();
              for (int lane : original.lanes()) {
                SavedLane entries = original.lane(lane);
                for (long number = 1; number <= entries.last(); number++) {
                  StoredEntry entry = entries.entry(number).orElseThrow();
                  change.copy(entry.term(), entry.entry(), journal.log(lane));
                }
              }
              journal.sync(() -> synced[0] = true);
              return (from, message) -> {};
            });
    world.machine(saved.node()).start();
    world.runUntil(() -> synced[0], Micros.SECOND);

    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (folder.relativize(file).toString().matches("(lanes|history/lane-\\d+)/.*")) {
          Files.delete(file);
        }
      }
    }
    export(world.machine(saved.node()).disk(), folder);
  }

  /**
   * Writes every archive anew, with another digest at the end of each window's finals that end with
   * one. Returns how many it changed.
   */
  static int alterDigests(Path folder) throws IOException {
    Disk real = new FolderDisk(folder);
    SimulatedDisk forged = new SimulatedDisk(0);
    int altered = 0;
    for (SeriesId id : Catalog.list(real)) {
      if (id.kind() == SeriesKind.ARCHIVE) {
        altered += alterDigests(Catalog.open(real, id), Catalog.open(forged, id), real);
        deleteFiles(folder.resolve(id.folder()));
      }
    }
    export(forged, folder);
    return altered;
  }

  private static int alterDigests(Catalog from, Catalog to, Disk disk) throws IOException {
    int altered = 0;
    try (HistoryReader reader = from.reader();
        Archive archive = new Archive(from, Settings.DEFAULTS, TableHash.UNSEEDED)) {
      for (Range range : from.coverage().present().list()) {
        to.skipTo(Boundary.ofTime(range.from()));
        for (long next = range.from(); next < range.until(); ) {
          Block block = reader.block(next);
          next = block.span().range().until();
          for (HistoryRecord record : block.records()) {
            List<ByteBuffer> pages = new ArrayList<>();
            for (int left = archive.firstFrom(record.position()).pages().size(); left > 0; left--) {
              pages.add(ByteBuffer.wrap(reader.attachment(record.position(), pages.size())));
            }
            altered += alterDigest(archive, record) ? 1 : 0;
            to.attach(record.position(), 0, pages);
            to.append(record, pages.size(), next);
          }
          to.append(List.of(), next);
        }
      }
    }
    to.sync();
    return altered;
  }

  /** A stored window's packed finals end with its last result's digest, if that has pairs. */
  private static boolean alterDigest(Archive archive, HistoryRecord record) throws IOException {
    List<Result> results = archive.finals(record.position()).oneBlock().orElseThrow().toList();
    if (results.isEmpty() || results.get(results.size() - 1).pairs().possible() == 0) {
      return false;
    }
    WireReader in = atFinals(record);
    in.bytes();
    record.body()[in.position() - 1] ^= 1;
    return true;
  }

  /** The packed finals of the partition's last window that has any. */
  static byte[] newestFinals(Path folder, int partition) throws IOException {
    Catalog catalog = Catalog.open(new FolderDisk(folder), SeriesId.archive(partition));
    List<HistoryRecord> records = new ArrayList<>();
    try (HistoryReader reader = catalog.reader()) {
      for (Range range : catalog.coverage().present().list()) {
        for (long next = range.from(); next < range.until(); ) {
          Block block = reader.block(next);
          next = block.span().range().until();
          records.addAll(block.records());
        }
      }
    }
    return atFinals(records.get(records.size() - 1)).bytes();
  }

  private static WireReader atFinals(HistoryRecord record) {
    WireReader in = new WireReader(record.body());
    in.skip(2);
    in.varint();
    in.int64();
    return in;
  }

  public static void deleteFiles(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Files.delete(file);
      }
    }
  }

  public static void export(SimulatedDisk disk, Path folder) throws IOException {
    for (String path : disk.paths()) {
      Files.createDirectories(folder.resolve(path).getParent());
      try (Disk.File file = disk.open(path)) {
        byte[] bytes = new byte[(int) file.sizeBytes()];
        file.read(0, bytes, 0, bytes.length);
        Files.write(folder.resolve(path), bytes);
      }
    }
  }

  /** Puts other events in the place of each copy of the one with that id. */
  static Change replacing(String id, Function<Event, List<Event>> replacement) {
    return (term, entry, to) -> {
      EventColumns events = entry.events();
      if (events.toEvents().stream().noneMatch(event -> event.id().equals(id))) {
        to.append(term, entry);
        return;
      }
      EntryContent content = new EntryContent(events.partition(events.count() - 1) + 1);
      for (int row = 0; row < events.count(); row++) {
        Event event = events.event(row);
        for (Event put : event.id().equals(id) ? replacement.apply(event) : List.of(event)) {
          content.events().add(events.partition(row), put);
        }
      }
      WireWriter out =
          LaneEntry.header(entry.frontier(), entry.reachMicros(), entry.writtenAfterMicros(), 0);
      to.append(term, new LaneEntry(content.writeTo(out).toBytes()));
    };
  }
}
