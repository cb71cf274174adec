package io.tidemark.lane.store;

import io.tidemark.history.History;
import io.tidemark.history.NodeConditions;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.recovery.folder.FolderGuard;
import io.tidemark.recovery.folder.OpenFolder;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/** A journal and the history beneath it, put together as a node does. */
public record JournalFixture(Journal journal, History history, FolderGuard guard) {
  public static JournalFixture open(Host host, long segmentBytes) throws IOException {
    return open(host, segmentBytes, node -> false);
  }

  public static JournalFixture open(Host host, long segmentBytes, IntPredicate isAway)
      throws IOException {
    return open(host, segmentBytes, isAway, List.of());
  }

  public static JournalFixture open(
      Host host, long segmentBytes, IntPredicate isAway, List<LogCut> cuts) throws IOException {
    History history = History.open(host);
    OpenFolder folder = OpenFolder.open(host, history, segmentBytes, cuts);
    Journal journal = folder.journal();
    var conditions = new NodeConditions(isAway, node -> false, journal::diskFull);
    journal.takeHints(() -> Micros.BEGINNING, conditions);
    history.restoreRemoved(Micros.NEVER);
    history.start(conditions);
    return new JournalFixture(journal, history, folder.guard());
  }

  /** What an audit of the synced files finds wrong with the journal and the chunks. */
  public static List<String> damage(SimulatedDisk disk) throws IOException {
    JournalReader reader = JournalReader.open(disk.snapshot());
    List<String> damage = new ArrayList<>(reader.damage().stream().toList());
    for (int lane : reader.lanes()) {
      SavedLane saved = reader.lane(lane);
      for (long number = 1; number <= saved.last(); number++) {
        saved.entry(number);
      }
      damage.addAll(saved.damage());
    }
    return damage;
  }

  /** The paths of the closed chunks, by their first entries. */
  public static List<String> chunks(SimulatedDisk disk) {
    return disk.paths().stream()
        .filter(path -> path.endsWith(".history"))
        .sorted(Comparator.comparingLong(path -> Long.parseLong(path.replaceAll(".*/|_.*", ""))))
        .toList();
  }

  /** For a node with no replication above its journal. */
  public void receive(int from, byte[] message) {
    WireReader in = new WireReader(message);
    if (in.int8() == MessageTopic.HISTORY.code()) {
      history.receive(from, in);
    } else {
      journal.receive(from, in);
    }
  }

  public void receive(FencedLanes lanes, MessageTopic topic, int from, WireReader in) {
    if (topic == MessageTopic.HISTORY) {
      history.receive(from, in);
    } else {
      lanes.receive(topic, from, in);
    }
  }
}
