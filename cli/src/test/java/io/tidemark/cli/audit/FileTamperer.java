package io.tidemark.cli.audit;

import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.history.History;
import io.tidemark.host.Disk;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.PartitionSections;
import io.tidemark.lane.store.Journal;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.SavedCluster;
import io.tidemark.lane.store.SavedLane;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Changes a node's journal or its finals, such that all their checksums are right. */
final class FileTamperer {
  interface Change {
    /** May put other entries in this one's place, or none. */
    void copy(long term, LaneEntry entry, LaneLog to);
  }

  private static final int SEAL_BYTES = 84;
  private static final int FINALS_EXTENT = 48;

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
              Journal journal = Journal.open(host, History.open(host), Journal.SEGMENT_BYTES);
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
   * Changes the digest at the end of each stored block that ends with one, and makes the checksums
   * in its seal right again. Returns how many it changed.
   */
  static int alterDigests(Path folder) throws IOException {
    int altered = 0;
    try (Stream<Path> files = Files.walk(folder.resolve("finals"))) {
      for (Path index : files.filter(file -> file.toString().endsWith(".index")).toList()) {
        Path dataFile = Path.of(index.toString().replace(".index", ".data"));
        byte[] seals = Files.readAllBytes(index);
        byte[] data = Files.readAllBytes(dataFile);
        for (int at = 0; at < seals.length; at += SEAL_BYTES) {
          altered += alterDigest(seals, at, data) ? 1 : 0;
        }
        Files.write(index, seals);
        Files.write(dataFile, data);
      }
    }
    return altered;
  }

  private static boolean alterDigest(byte[] seals, int at, byte[] data) {
    WireReader extent = new WireReader(seals, at + FINALS_EXTENT, 12);
    int from = (int) extent.int64();
    int to = from + extent.int32();
    List<Result> results =
        new ResultBlock(0, 0, Stage.FINAL, true, Arrays.copyOfRange(data, from, to)).toList();
    if (results.isEmpty() || results.get(results.size() - 1).pairs().possible() == 0) {
      return false;
    }
    data[to - 1] ^= 1;
    putChecksum(data, from, to, seals, at + FINALS_EXTENT + 12);
    putChecksum(seals, at, at + SEAL_BYTES - 4, seals, at + SEAL_BYTES - 4);
    return true;
  }

  private static void putChecksum(byte[] of, int from, int to, byte[] into, int at) {
    CRC32C crc = new CRC32C();
    crc.update(of, from, to - from);
    System.arraycopy(new WireWriter(4).int32((int) crc.getValue()).toBytes(), 0, into, at, 4);
  }

  static void export(SimulatedDisk disk, Path folder) throws IOException {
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
      WireWriter out = LaneEntry.header(entry.frontier(), entry.reachMicros(), 0);
      for (PartitionSections sections = entry.sections(); sections.next(); ) {
        EventCursor events = sections.events();
        EventWriter run = new EventWriter(0);
        boolean changed = false;
        while (events.next()) {
          Event event = events.toEvent();
          changed |= event.id().equals(id);
          (event.id().equals(id) ? replacement.apply(event) : List.of(event)).forEach(run::add);
        }
        if (changed) {
          PartitionSections.write(out, sections.partition(), run.array(), 0, run.size());
        } else {
          sections.copyTo(out);
        }
      }
      to.append(term, new LaneEntry(out.toBytes()));
    };
  }
}
