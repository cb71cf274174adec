package io.tidemark.lane;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * This node's copy of one replicated log: the seam between replication and all that uses it.
 * Entries are numbered from 1, and committed ones are the same on every holder for ever.
 *
 * <p>The home node leads whenever it is well. Otherwise another holder does, only to keep the
 * frontier moving. A leader appends at least every {@link
 * io.tidemark.host.Timing#HEARTBEAT_MICROS}, so silence means trouble.
 */
public interface Lane {

  /** What {@link #termAt} gives for an entry whose term this copy does not know. */
  long NO_TERM = -1;

  /** The home node's number. */
  int id();

  /** The nodes that hold the lane and vote in it, as far as is known here. Empty until it is. */
  int[] holders();

  /** Those, and the nodes that may get a seat and the lead before this one hears of it. */
  int[] likelyHolders();

  /**
   * The other holders that are silent, or have not caught up since they started. A stand-in whose
   * disk was emptied does not know that it is missed, so the others must say so.
   */
  int[] laggingHolders();

  /** Whether {@link #append} may be called now. False while handing the lane over. */
  boolean leads();

  /** Calls the listener when {@link #leads} turns true, so that it need not wait to look. */
  void onLead(Runnable listener);

  /**
   * While the test holds, this node does not give up the lead just because another stand-in is
   * better placed. It still does for the home, and when it must.
   */
  void keepLeadWhile(BooleanSupplier test);

  /** Calls the listener soon after {@link #holders} has changed. */
  void onHoldersChange(Runnable listener);

  /** Whether this copy has caught up since the node started, and votes. */
  boolean caughtUp();

  /**
   * Whether this copy can never catch up by itself, because most of the lane's disks are lost or
   * have gone back.
   */
  boolean stranded();

  /**
   * Present while the lane is stopped because it lacks entries that it had committed. No lost event
   * has an {@code earliest} before this time.
   */
  OptionalLong rolledBackToMicros();

  /**
   * While the lane may have gone back, the last frontier that is known to be sound, and else {@code
   * NEVER}. No new entry may move the frontier then, and no reader may rely on a later one.
   */
  long soundUntilMicros();

  /** The term of a committed entry, or {@link #NO_TERM}. */
  long termAt(long number);

  /** Whether the terms and the last frontier of its committed entries rule that entry out. */
  boolean rulesOut(CommitPoint entry);

  /** Stops the lane, on all its holders, because it no longer has that entry. */
  void stopForLackOf(CommitPoint entry);

  /** How many accepted losses have ended the lane. Each uses some entry numbers again. */
  int generation();

  /** This copy's term. While leading, no other process appends in it. */
  long term();

  /** While leading: the number of the log's last entry, committed or not. */
  long last();

  /** While leading: the frontier of the log's last entry, committed or not. */
  long promisedMicros();

  /** The reach of the log's last entry, committed or not. */
  long reachMicros();

  /**
   * Calls back once: with true when the entry is synced on a majority, or with false if it was
   * dropped, or this node can no longer find out.
   */
  void append(LaneEntry entry, Consumer<Boolean> committed);

  /** The highest number known to be committed that {@link #read} can serve. */
  long committed();

  /** Whether this copy has that entry. A new holder lacks old ones until it has copied them. */
  boolean has(long number);

  /** The entries that no disk has, and whose loss an operator has accepted. */
  List<MissingEntries> lost();

  /**
   * Notes that a reader was turned away, because it needs entries after that one which this copy
   * lacks. The note lapses unless it is repeated.
   *
   * @param fromMicros the time that the reader will {@link #seek} again, or {@code BEGINNING} if it
   *     must go on from that very entry
   */
  void noteAwaited(long after, long fromMicros);

  /** Whether this copy learns of commits much later than it should, if at all. */
  boolean lags();

  /** Whether the term is another holder's, which is in touch, and this copy keeps up with it. */
  boolean follows();

  /** Whether this node leads, but the reports of a quorum of holders are overdue. */
  boolean isCutOff();

  /**
   * A quorum has synced an entry of this process after this time, or it is {@code BEGINNING}.
   * Unlike the frontier, no hold keeps it back.
   */
  long quorumAtMicros();

  /** Says whether relays read from this copy. The other holders then help it to commit sooner. */
  void setFeeding(boolean feeds);

  /** Calls the listener whenever {@link #committed} has grown. */
  void onCommit(Runnable listener);

  /**
   * Reads committed entries from {@code after + 1} on, until they pass {@code maxBytes}. Recent
   * ones are handed over before this returns. The list is empty if the first is damaged, removed,
   * or not in this copy, or if the disk can't be read just now.
   */
  void read(long after, int maxBytes, Consumer<List<LaneEntry>> done);

  /** The last entry that {@code keep} has removed. */
  Start oldest();

  /** The last committed entry. */
  Start newest();

  /**
   * Finds where to start reading so as to miss no event with {@code earliest >= timeMicros}. A
   * recent start is handed over before this returns. If the disk can't be read just now, the start
   * is not {@code unbroken}.
   */
  void seek(long timeMicros, Consumer<Start> done);

  /**
   * Where reading can start.
   *
   * @param after a committed number, perhaps a little earlier than need be; 0 for the beginning
   * @param frontier the frontier of that entry
   * @param reachMicros the reach of that entry. It is {@code time} or more only if {@code keep} has
   *     removed entries that were asked for
   * @param unbroken whether this copy has all later entries that are not lost. If not, the time may
   *     lie in a gap, and another copy may know a much later start
   */
  record Start(long after, long frontier, long reachMicros, boolean unbroken) {}
}
