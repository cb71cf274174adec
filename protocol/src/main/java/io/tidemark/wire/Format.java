package io.tidemark.wire;

/**
 * Every format that outlives a process, with the oldest version that this build reads and the one
 * that it writes. {@code docs/internals/formats.md} says how to add or change one.
 */
public enum Format {
  /** The data folder as a whole. It rises in each release that adds or changes a stored format. */
  FOLDER(Scope.STORED, 8, 11),
  JOURNAL(Scope.STORED, 2, 2),
  /** The body of the journal's record of a lane's membership. Version 3 adds a kind of rollback. */
  MEMBERSHIP_RECORD(Scope.STORED, 1, 3),

  // State files. Those that format 8 had began with its number.
  LAYOUT_FILE(Scope.STORED, 8, 11),
  LANES_FILE(Scope.STORED, 8, 10),
  GONE_FILE(Scope.STORED, 8, 8),
  LOST_HISTORY_FILE(Scope.RETIRED, 8, 8),
  PROGRESS_FILE(Scope.STORED, 8, 10),
  AGES_FILE(Scope.STORED, 8, 8),
  REMOVAL_FILE(Scope.STORED, 1, 1),
  SHARED_KEEP_FILE(Scope.STORED, 1, 1),
  HOLDS_FILE(Scope.STORED, 8, 8),
  COVERAGE_FILE(Scope.STORED, 8, 9),
  SUSPECT_FILE(Scope.STORED, 8, 8),
  SKIP_FILE(Scope.STORED, 8, 8),
  UNCONFIRMED_FILE(Scope.STORED, 8, 8),
  /** It has no version in its bytes. Version 2 only adds to the end. */
  MARK_FILE(Scope.STORED, 1, 2),
  SEAL_FILE(Scope.STORED, 1, 1),
  /**
   * With the entries that are staged beside it. Version 2 adds changes of identity. Since version
   * 3, here and in descriptions, a list of changes may refer to an earlier one.
   */
  LOSSES_FILE(Scope.STORED, 1, 3),
  /** The cold store's manifests, indexes and descriptions of its cluster. */
  COLD_STORE(Scope.STORED, 1, 3),
  /**
   * A manifest has this version in place of {@link #COLD_STORE}'s while it has superseded pieces.
   * Since version 2, several references may lead to one of those.
   */
  SUPERSEDING_MANIFEST(Scope.COLD, 1, 4),
  /** What follows a manifest in its object: the description that it was written under. */
  DESCRIPTION_COPY(Scope.COLD, 1, 3),

  /** A copy of the table of operations' keys, for a restore. */
  KEY_TABLE(Scope.COLD, 1, 1),

  /**
   * The hash chain covers an entry's bytes, so a saved entry is never encoded again. Version 3 only
   * adds a kind of proposal: the use of an operation's key. So does 4: an activation that names
   * holders.
   */
  LANE_ENTRY(Scope.REPLICATED, 1, 4),
  /** Saved events in columns, within entries and feeds. */
  BATCH(Scope.REPLICATED, 1, 1),
  /** What a view is compiled to. Version 3 only adds a mark for how its statement ends a view. */
  VIEW_PLAN(Scope.REPLICATED, 1, 3),
  HISTORY_FILE(Scope.REPLICATED, 1, 1),
  ARCHIVE_RECORD(Scope.REPLICATED, 1, 2),

  EVENTS(Scope.EVERYWHERE, 1, 2),
  RESULTS(Scope.EVERYWHERE, 1, 1),
  /** The names of the settings. A build refuses a name that it does not know. */
  SETTINGS(Scope.EVERYWHERE, 1, 2),
  PLACEMENT(Scope.EVERYWHERE, 1, 2),
  KEY_HASH(Scope.EVERYWHERE, 1, 1),
  DIGEST(Scope.EVERYWHERE, 1, 1),

  /** Nodes talk only if they share it. Builds that do can replace each other node by node. */
  PEER_MESSAGES(Scope.PEERS, 12, 12),
  /**
   * Views, gateways, booleans and receipts' identities need version 4. With version 5, a client or
   * gateway is not sent the changes that it has, and can follow a view that has changed its step.
   */
  CLIENT_PROTOCOL(Scope.CLIENTS, 3, 5),

  /** The answers under {@code /v1/history}. It rises with each stored format that they contain. */
  SERVED_HISTORY(Scope.CLIENTS, 1, 3),

  CHECKPOINT(Scope.USERS, 1, 1),
  PAIR_CURSOR(Scope.USERS, 1, 1),
  EVENT_CURSOR(Scope.USERS, 1, 1),
  STREAM_ID(Scope.USERS, 1, 1);

  /** Who meets a format's bytes, and so which other versions must rise with it. */
  public enum Scope {
    /** One node's disk: {@link #FOLDER} rises. */
    STORED,
    /** Disks and other nodes: {@link #FOLDER} and {@link #PEER_MESSAGES} rise. */
    REPLICATED,
    /** Disks, other nodes and clients: {@link #CLIENT_PROTOCOL} rises too. */
    EVERYWHERE,
    /** Folders of earlier releases. It is read, and no longer written. */
    RETIRED,
    /** Objects in the cold store alone, each of which has its version. No other rises. */
    COLD,
    PEERS,
    CLIENTS,
    /** Text that users keep and hand back. */
    USERS
  }

  private final Scope scope;
  private final int oldestVersion;
  private final int version;

  Format(Scope scope, int oldestVersion, int version) {
    if (oldestVersion < 1 || oldestVersion > version || version > 255) {
      throw new IllegalArgumentException(
          "%d to %d is no range of one-byte versions.".formatted(oldestVersion, version));
    }
    this.scope = scope;
    this.oldestVersion = oldestVersion;
    this.version = version;
  }

  public Scope scope() {
    return scope;
  }

  /** The version that this build writes. */
  public int version() {
    return version;
  }

  public boolean reads(long found) {
    return oldestVersion <= found && found <= version;
  }

  /** For messages: "8", or "8 to 9". */
  public String readableVersions() {
    return oldestVersion == version ? String.valueOf(version) : oldestVersion + " to " + version;
  }
}
