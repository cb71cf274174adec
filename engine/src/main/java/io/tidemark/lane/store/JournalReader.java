package io.tidemark.lane.store;

import io.tidemark.history.Catalog;
import io.tidemark.history.Catalogs;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Disk;
import io.tidemark.host.UnusableFolderException;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Reads a data folder's lanes, for an audit. It changes nothing, so the node may be running. Its
 * calls block.
 */
public final class JournalReader {
  private final Disk disk;
  private final SavedCluster saved;
  private final Map<Integer, LaneState> states;
  private final Optional<String> damage;

  private JournalReader(Disk disk, SavedCluster saved, JournalReplay replay) {
    this.disk = disk;
    this.saved = saved;
    states = replay.lanes();
    damage =
        replay.damaged()
            ? Optional.of(replay.path() + " is damaged or missing from byte " + replay.scan().end())
            : Optional.empty();
  }

  /**
   * Reads the write-ahead log into memory, so keep only the lanes that are needed, and not this.
   *
   * @throws UnusableFolderException if the folder does not say whose it is
   */
  public static JournalReader open(Disk disk) throws IOException {
    SavedCluster saved =
        SavedCluster.read(disk)
            .orElseThrow(
                () ->
                    new UnusableFolderException(
                        "The file lanes/cluster is missing or damaged. Is this a node's data folder?"));
    while (true) {
      NavigableSet<Long> segments = JournalSegment.list(disk);
      JournalReplay replay = JournalReplay.read(disk, JournalSegment.SecondCopy.NONE);
      // A running node may have deleted a segment before it could be read, which is no damage.
      if (!replay.damaged() || JournalSegment.list(disk).containsAll(segments)) {
        return new JournalReader(disk, saved, replay);
      }
    }
  }

  /** The lanes of which the folder has anything, in ascending order. */
  public int[] lanes() throws IOException {
    TreeSet<Integer> lanes = new TreeSet<>(states.keySet());
    Catalog.list(disk).stream()
        .filter(id -> id.kind() == SeriesKind.LANE)
        .forEach(id -> lanes.add(id.number()));
    return lanes.stream().mapToInt(lane -> lane).toArray();
  }

  /** Call it once for each lane. The chunks are read after the log, so they lack nothing of it. */
  public SavedLane lane(int lane) throws IOException {
    return lane(lane, Catalogs.on(disk));
  }

  /** The same with this folder's history as those catalogs give it. */
  public SavedLane lane(int lane, Catalogs catalogs) throws IOException {
    LaneState state = Optional.ofNullable(states.remove(lane)).orElseGet(LaneState::new);
    String name = lane < saved.cluster().size() ? saved.cluster().name(lane) : "number " + lane;
    return new SavedLane(catalogs, SeriesId.lane(lane), name, state);
  }

  /** What is wrong with the write-ahead log, in words. */
  public Optional<String> damage() {
    return damage;
  }
}
