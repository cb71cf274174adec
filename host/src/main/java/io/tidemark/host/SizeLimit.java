package io.tidemark.host;

/**
 * The sizes of buffers, caches, batches and credits. They decide how fast a node is, and never what
 * it answers. A real node uses the usual value of each, unless {@linkplain Tuning#forHeap its heap
 * is very small}. The simulator draws values down to the least, so that a light load reaches the
 * code that handles a full buffer.
 */
public enum SizeLimit {
  /** An entry is appended at once when its events have this many bytes. */
  ENTRY_BYTES(1 << 20, 1),
  /** Events are refused while this much of a lane waits to be committed. */
  UNCONFIRMED_BYTES(32 << 20, 16 << 10),
  /** What a lane's leader may send a follower before the follower has synced it. */
  REPLICATION_WINDOW_BYTES(16 << 20, 256 << 10),
  REPLICATION_BATCH_BYTES(1 << 20, 256),

  /** The highest ceiling of {@link MemoryBudget.Use#LANES}. */
  LANE_MEMORY_BYTES(512 << 20, 64 << 10),
  /** The highest ceiling of {@link MemoryBudget.Use#FEEDS}. */
  FEED_MEMORY_BYTES(128 << 20, 32 << 10),
  /** The highest ceiling of {@link MemoryBudget.Use#CACHES}. */
  CACHE_MEMORY_BYTES(1 << 30, 1),
  /** A node's relays keep so much that no owner still needs. More would burden the collector. */
  SPARE_BACKLOG_BYTES(32 << 20, 1),

  /** More of the lanes' recent entries would only make work for the collector. */
  JOURNAL_CACHE_BYTES(32 << 20, 1),
  JOURNAL_WRITE_BYTES(1 << 20, 1),
  JOURNAL_SEGMENT_RECORDS(1 << 14, 16),
  /** How much of a lane's history is sent at a time to a node that lacks it. */
  HISTORY_REPLY_BYTES(1 << 20, 4 << 10),
  /**
   * Entries count as recent, and are copied at once, for this long after owners could need them.
   */
  RECENT_HISTORY_MARGIN_SECONDS(30, 1),
  /**
   * A follower that lacks more entries than this goes on from the present, and copies them later.
   */
  CATCH_UP_ENTRIES(1 << 10, 4),
  /** How much of a lane is read at a time for a relay. */
  LANE_READ_BYTES(1 << 20, 1),
  /** The most credit that the reader of a stream gives its sender. */
  STREAM_CREDIT_BYTES(8 << 20, 4 << 10),
  /** A relay sends a batch at once when it has gathered this much. */
  RELAY_BATCH_BYTES(1 << 20, 1),
  /** How far a shared feed may overrun an owner's limit before it waits. */
  RELAY_OVERSHOOT_BYTES(256 << 10, 1),
  /** A window's events go to the archive in slices of at least this size. */
  ARCHIVE_WRITE_BYTES(200 << 10, 1),
  /** A segment of an archive is closed at this size, if not earlier. */
  ARCHIVE_SEGMENT_BYTES(64 << 20, 4 << 10),
  /** How much of a snapshot is copied in one message. A stream has chunks of a quarter of this. */
  SNAPSHOT_CHUNK_BYTES(1 << 20, 4 << 10),
  /** An owner that is catching up lets others on its thread have a turn after this much. */
  CATCH_UP_SLICE_BYTES(256 << 10, 1),
  /** A partition takes its events on several threads while this much waits for it. */
  FORK_BACKLOG_BYTES(512 << 10, 1),
  /** A window's pairs are counted on one thread for each so many of its events. */
  FORK_JOIN_EVENTS(300_000, 1),
  /** How many of one token's queries a partition computes at a time. The rest wait their turn. */
  QUERY_JOBS_BY_TOKEN(8, 2),
  /** An answer with finals ends once it has this many bytes, or this many windows. */
  ANSWER_BYTES(2 << 20, 1),
  ANSWER_WINDOWS(256, 2),
  /** A window with more finals than this, in one partition, keeps them in parts of this size. */
  FINALS_PART_BYTES(8 << 20, 1),
  /** An open window with so many events in one partition has its pairs counted as it goes. */
  RUNNING_JOIN_EVENTS(4096, 1),

  /** The highest ceiling of {@link MemoryBudget.Use#LINKS}. */
  LINK_MEMORY_BYTES(128 << 20),
  /**
   * While the journal's next segment can't be created, the present one grows no further than this.
   */
  JOURNAL_OVERRUN_BYTES(128 << 20),

  /** While two owners give finals, a stand-in listens rather than copy more than this. */
  STAND_IN_COPY_BYTES(32 << 20),
  /** A lane's copy remembers where this many terms end, and more while a holder lacks entries. */
  REMEMBERED_TERMS(256),
  /** A page of pairs ends early once so many events may have been looked at for it. */
  PAIR_PAGE_EVENTS(100_000_000),
  /** A window with more results than this, in one partition, is read in pages of this size. */
  RESULT_PAGE_BYTES(16 << 20),
  /** Recent entries do not wait for the node's throttle, but no lane's come faster than this. */
  LANE_COPY_BYTES_PER_SECOND(4 << 20),
  /** A block of history that is larger than this is copied in parts of this size. */
  HISTORY_PART_BYTES(4 << 20),
  /** One upload to the cold store ends once it has this much. */
  COLD_PIECE_BYTES(128 << 20),
  /** An upload is cut into objects of this size. A node has one in memory, and its copy. */
  COLD_OBJECT_BYTES(16 << 20),
  /** How many references a page of the cold store's index has. */
  COLD_PAGE_REFS(32),
  /** What a node remembers of its last reads from the cold store. */
  COLD_CACHE_BYTES(16 << 20),
  /** How much history the scrubber reads between two pauses. */
  SCRUB_STEP_BYTES(1 << 20),
  /** What the setting {@code copy_mb_per_s} counts as a megabyte. */
  COPY_MEGABYTE_BYTES(1 << 20),
  /** For so long, owners keep a view's windows ready to be read. Older ones are computed again. */
  RECENT_VIEW_SECONDS(900),
  /** An answer ends once its alerts take this much of the heap. */
  ALERT_PAGE_BYTES(2 << 20),
  /** So little intake, in the whole cluster, is never the cause of congestion. */
  MIN_INTAKE_BYTES_PER_SECOND(1 << 20),
  /** A node's record of the accepted changes is cut into files of this size. */
  CHANGES_PART_BYTES(512 << 10);

  private final int usual;
  private final int least;

  /** A size that the simulator does not draw. It scales it when one event stands for many. */
  SizeLimit(int usual) {
    this(usual, usual);
  }

  SizeLimit(int usual, int least) {
    this.usual = usual;
    this.least = least;
  }

  public int usual() {
    return usual;
  }

  /** The smallest value with which a cluster still keeps up with the simulator's load. */
  public int least() {
    return least;
  }
}
