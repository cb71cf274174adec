package io.tidemark.lane.store;

import io.tidemark.cluster.Cluster;
import io.tidemark.host.Disk;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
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
  private final long lastSegment;
  private final Map<Integer, LaneCopy> lanes;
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
    JournalReplay replay = new JournalReplay(disk);
    lanes = LaneCopy.load(disk, replay.lanes(), redundant -> {});
    firstSegment = replay.first();
    lastSegment = replay.tail();
    for (LaneIndex lane : replay.lanes().values()) {
      if (lane.last() - lane.unbrokenAfter() > replay.tail() * SegmentSummary.MAX_HEADERS) {
        throw new UnusableFolderException(
            "A lane claims entries up to %d, more than its %d segments can hold. Leave this folder out."
                .formatted(lane.last(), replay.tail()));
      }
    }
    cold = new ColdReader(disk);
    missing = replay.missing();
    missing.forEach(number -> note(JournalFolder.segment(number) + " is missing"));
    Set<Long> summaries =
        JournalFolder.numbers(disk.list(JournalFolder.NAME), JournalFolder.SUMMARY);
    for (long number = replay.first(); number < replay.tail(); number++) {
      if (summaries.contains(number)
          && (SegmentSummary.outline(disk, number) == null
              || SegmentSummary.index(disk, number) == null)) {
        note(JournalFolder.path(number, JournalFolder.SUMMARY) + " is damaged");
      }
    }
    if (replay.tailScan().damaged() || synced.isBeyond(replay.tail(), replay.tailScan().end())) {
      note(
          JournalFolder.segment(replay.tail())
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

  /** The segment in which the journal ends. Every segment before it was closed and readable. */
  public long lastSegment() {
    return lastSegment;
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

  /** Whether the folder has that term at that number, in an entry or in its record of a gap. */
  public boolean hasTerm(int lane, long number, long term) {
    return index(lane).hasTerm(number, term);
  }

  /** Whether replication gave the folder that entry, so that {@link #termAt} is exact. */
  public boolean hasInJournal(int lane, long number) {
    return index(lane).has(number);
  }

  public long frontierAt(int lane, long number) {
    return index(lane).floor(number).frontier();
  }

  public long reachAt(int lane, long number) {
    return index(lane).floor(number).reachMicros();
  }

  /** As {@link Lane#seek}. */
  public Lane.Start seek(int lane, long timeMicros) {
    return copy(lane).seek(timeMicros, new EntryRanges());
  }

  /** Which of the lane's entries the folder has, committed or not, though perhaps damaged. */
  public EntryRanges ranges(int lane) {
    return copy(lane).entries().addAll(copy(lane).inFiles()).remove(0, removed(lane));
  }

  /** Those of the folder's entries of the lane that come after that number. */
  public Cursor entries(int lane, long after) {
    return new Cursor(lane, after);
  }

  /** What was found wrong so far, in words. Entries are checked as cursors pass them. */
  public List<String> damage() {
    return List.copyOf(damage);
  }

  /**
   * Whether {@code keep} has removed a segment since this reader listed it. A node says so before
   * it deletes one.
   */
  private boolean isRemoved(long segment) throws IOException {
    return segment >= firstSegment && segment < JournalFolder.first(disk.list(JournalFolder.NAME));
  }

  private LaneIndex index(int lane) {
    return copy(lane).index;
  }

  private LaneCopy copy(int lane) {
    return lanes.containsKey(lane) ? lanes.get(lane) : new LaneCopy(new LaneIndex());
  }

  private void note(String what) {
    if (damage.size() < MAX_DAMAGE_LISTED && !damage.contains(what)) {
      damage.add(what);
    }
  }

  /** Steps through one lane, and over its gaps. */
  public final class Cursor {
    private final int lane;
    private final LaneIndex index;
    private final EntryRanges ranges;
    private final Deque<StoredEntry> ahead = new ArrayDeque<>();
    private long number;
    private StoredEntry current;
    private boolean removed;

    private Cursor(int lane, long after) {
      this.lane = lane;
      this.number = after;
      index = index(lane);
      ranges = ranges(lane);
    }

    public boolean next() throws IOException {
      long after = ranges.absentUpTo(number);
      if (after == Long.MAX_VALUE) {
        return false;
      }
      number = after + 1;
      HistoryFile file = isInJournal() ? null : copy(lane).fileWith(number);
      long segment = index.floor(number).segment();
      if (ahead.isEmpty()) {
        ahead.addAll(file == null ? readJournal() : readFile(file));
      }
      current = ahead.poll();
      removed = current == null && (file == null ? isRemoved(segment) : !file.exists(disk));
      if (current == null && !removed) {
        String path = file == null ? JournalFolder.segment(segment) : file.path();
        note("entry %d of lane %s is damaged in %s".formatted(number, laneName(), path));
      }
      return true;
    }

    public long number() {
      return number;
    }

    /** Of a damaged entry that was copied from another node, only a lower bound. */
    public long term() {
      return current == null ? termAt(lane, number) : current.term();
    }

    /** Whether the folder says that the entry is committed. Only such entries are ever copied. */
    public boolean isCommitted() {
      return number <= index.committed() || !isInJournal();
    }

    /** Whether the node has deleted the entry's file since the reader was opened. */
    public boolean wasRemoved() {
      return removed;
    }

    /** Null if it is damaged, or was removed. */
    public LaneEntry entry() {
      return current == null ? null : current.entry();
    }

    private boolean isInJournal() {
      return index.has(number);
    }

    private List<StoredEntry> readJournal() throws IOException {
      RecordHeader run = index.floor(number);
      List<StoredEntry> entries = new ArrayList<>();
      if (run.type() == RecordHeader.Type.ENTRY && !missing.contains(run.segment())) {
        long upTo = index.unbrokenUpTo(number - 1);
        for (LaneEntry entry :
            cold.plan(index, number - 1, upTo, READ_BYTES, any -> true).job().run().entries()) {
          entries.add(new StoredEntry(termAt(lane, number + entries.size()), entry));
        }
      }
      return entries;
    }

    private List<StoredEntry> readFile(HistoryFile file) throws IOException {
      return file.read(disk, number - 1, file.range().upTo(), READ_BYTES);
    }

    private String laneName() {
      return lane < cluster().size() ? cluster().name(lane) : "number " + lane;
    }
  }
}
