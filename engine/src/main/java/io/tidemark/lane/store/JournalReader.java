package io.tidemark.lane.store;

import io.tidemark.cluster.Cluster;
import io.tidemark.host.Disk;
import io.tidemark.lane.Entry;
import io.tidemark.lane.Lane;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads a data folder's lanes as they were when it was opened, in bounded memory. It changes
 * nothing, so the node may be running. Its calls block.
 */
public final class JournalReader {
  private static final int READ_BYTES = 1 << 20;
  private static final int MAX_DAMAGE_LISTED = 100;

  private final Disk disk;
  private final SavedCluster saved;
  private final long firstSegment;
  private final Map<Integer, LaneIndex> lanes;
  private final ColdReader cold;
  private final List<String> damage = new ArrayList<>();
  private final List<Long> missing;
  private final boolean current;

  /**
   * @throws UnusableFolderException if the folder does not say whose it is
   */
  public static JournalReader open(Disk disk) throws IOException {
    SavedCluster saved =
        SavedCluster.read(disk)
            .orElseThrow(
                () ->
                    new UnusableFolderException(
                        "The file lanes/cluster is missing or damaged. Is this a node's data folder?"));
    JournalReader reader;
    do {
      reader = new JournalReader(disk, saved);
    } while (reader.isRemoved(reader.firstSegment) || !reader.current);
    return reader;
  }

  private JournalReader(Disk disk, SavedCluster saved) throws IOException {
    this.disk = disk;
    this.saved = saved;
    SyncedMark synced = SyncedMark.read(disk);
    Replay replay = new Replay(disk);
    lanes = replay.lanes();
    firstSegment = replay.first();
    for (LaneIndex lane : lanes.values()) {
      if (lane.last() - lane.unbrokenAfter() > replay.tail() * Summary.MOST_HEADERS) {
        throw new UnusableFolderException(
            "A lane claims entries up to %d, more than its %d segments can hold. Leave this folder out."
                .formatted(lane.last(), replay.tail()));
      }
    }
    cold = new ColdReader(disk);
    missing = replay.missing();
    missing.forEach(number -> note(Folder.segment(number) + " is missing"));
    Set<Long> summaries = Folder.numbers(disk.list(Folder.NAME), Folder.SUMMARY);
    for (long number = replay.first(); number < replay.tail(); number++) {
      if (summaries.contains(number)
          && (Summary.outline(disk, number) == null || Summary.index(disk, number) == null)) {
        note(Folder.path(number, Folder.SUMMARY) + " is damaged");
      }
    }
    if (replay.tailScan().damaged() || synced.isBeyond(replay.tail(), replay.tailScan().end())) {
      note(
          Folder.segment(replay.tail())
              + " is damaged or missing from byte "
              + replay.tailScan().end());
    }
    replay.halfDamaged().forEach(number -> note(IdleSegment.path(number) + " is damaged"));
    current = replay.isCurrent();
  }

  public Cluster cluster() {
    return saved.cluster();
  }

  /** The number of the node that wrote the folder. */
  public int node() {
    return saved.node();
  }

  public int[] lanes() {
    return lanes.keySet().stream().mapToInt(lane -> lane).toArray();
  }

  /** As {@link LaneLog#removed}; those below are likewise. */
  public long removed(int lane) {
    return index(lane).removed();
  }

  public long last(int lane) {
    return index(lane).last();
  }

  public long committed(int lane) {
    return index(lane).committed();
  }

  public int votedFor(int lane) {
    return index(lane).votedFor();
  }

  public byte[] state(int lane) {
    return index(lane).state();
  }

  public long termAt(int lane, long number) {
    return index(lane).floor(number).term();
  }

  public long frontierAt(int lane, long number) {
    return index(lane).floor(number).frontier();
  }

  public long reachAt(int lane, long number) {
    return index(lane).floor(number).reach();
  }

  /** As {@link Lane#seek}. */
  public Lane.Start seek(int lane, long time) {
    return index(lane).seek(time);
  }

  /** The lane's entries after that number, or after those removed, up to its last. */
  public Cursor entries(int lane, long after) {
    return new Cursor(lane, Math.max(after, removed(lane)));
  }

  /** What was found wrong so far, in words. Entries are checked as cursors pass them. */
  public List<String> damage() {
    return List.copyOf(damage);
  }

  /** Whether {@code keep} has removed a segment by now. A node says so before it deletes one. */
  private boolean isRemoved(long segment) throws IOException {
    return segment < Folder.first(disk.list(Folder.NAME));
  }

  private LaneIndex index(int lane) {
    return lanes.containsKey(lane) ? lanes.get(lane) : new LaneIndex();
  }

  private void note(String what) {
    if (damage.size() < MAX_DAMAGE_LISTED && !damage.contains(what)) {
      damage.add(what);
    }
  }

  /** Steps through one lane. */
  public final class Cursor {
    private final int lane;
    private final Deque<Entry> ahead = new ArrayDeque<>();
    private long number;
    private Entry entry;
    private boolean removed;

    private Cursor(int lane, long after) {
      this.lane = lane;
      this.number = after;
    }

    public boolean next() throws IOException {
      if (number >= last(lane)) {
        return false;
      }
      Header run = index(lane).floor(number + 1);
      if (ahead.isEmpty() && run.type() == Header.Type.ENTRY && !missing.contains(run.segment())) {
        ahead.addAll(
            cold.plan(index(lane), number, last(lane), READ_BYTES, header -> true).run().entries());
      }
      number++;
      entry = ahead.poll();
      removed = entry == null && isRemoved(run.segment());
      if (entry == null && !removed) {
        note(
            "entry %d of lane %s is damaged in %s"
                .formatted(number, cluster().name(lane), Folder.segment(run.segment())));
      }
      return true;
    }

    public long number() {
      return number;
    }

    public long term() {
      return termAt(lane, number);
    }

    /** Whether {@code keep} has removed the entry since the reader was opened. */
    public boolean wasRemoved() {
      return removed;
    }

    /** Null if it is damaged, or was removed. */
    public Entry entry() {
      return entry;
    }
  }
}
