package io.tidemark.simulator.check;

import org.jspecify.annotations.Nullable;

/** What the simulation holds the cluster to. */
public enum Promise {
  /** When a receipt says saved, or an entry is called committed, a majority has synced it. */
  SAVED_IS_SYNCED,
  /** A committed entry is the same on every holder, for ever. */
  LOGS_AGREE,
  /** No lane is forced to go on without its quorum unless an operator has accepted a loss. */
  FORCED_ONLY_ON_REQUEST,
  /** Empty nodes make a cluster only at an operator's word, and only one. */
  FOUNDED_ONLY_ON_REQUEST,
  /** All nodes accept the same changes to the members, in the same order. */
  MEMBERS_AGREE,
  /** The logs hold every saved copy, no refused copy, and nothing that was never sent. */
  RECEIPTS_MATCH_LOGS,
  /** Each copy is saved or refused by the contract's rules. */
  FAIR_JUDGEMENT,
  /**
   * A stamp lies in its node's own interval. It holds the true time of arrival if that clock is
   * honest and at most {@code clock_faults} of its witnesses are not.
   */
  TRUE_STAMPS,
  /** A frontier never falls, and no event is saved behind it. */
  FRONTIER_KEPT,
  /** An event counts at most once, however often it is sent with the same {@code sent}. */
  COUNTED_ONCE,
  /** Nothing is final until every lane's frontier has passed it, nor before its time. */
  NOT_EARLY,
  /** Two answers that are called final never differ, whatever is lost between them. */
  FINALS_NEVER_DIFFER,
  /** Every answer is the one that the logs give. A final is what it would be had none been lost. */
  RIGHT_ANSWERS,
  /** A provisional answer has every event that is stamped before the frontier that it names. */
  COMPLETE_BEFORE,
  /** A window is incomplete only after an accepted loss, and only if it may lack events. */
  INCOMPLETE_ONLY_WHERE_LOST,
  /** An incomplete window has every event that a survivor had, or that was saved afterwards. */
  SURVIVING_EVENTS_KEPT,
  /** No loss is recorded while the members see different cold stores. */
  STORE_AGREED,
  /** A look-up never denies an event that was saved before it was made, even a removed one. */
  NO_FALSE_DENIALS,
  /** A subscriber misses no final and gets none twice. */
  GAPLESS_SUBSCRIPTIONS,
  /** No window is removed until its finals have existed for {@code keep} of true time. */
  KEPT_LONG_ENOUGH,
  /** No node counts on the cold store for what that has lost. */
  LEFT_ONLY_IF_STORED,
  /** A rehearsal changes no object of its parent, and keeps the finals that the parent had then. */
  REHEARSAL_APART,
  /** A fault that the cluster can tolerate holds finals for 2 s at most. */
  FINALS_GO_ON,
  /** A node whose disk hangs stops being ready, and gives up the lanes that it leads. */
  HUNG_DISK_STEPS_ASIDE,
  /** A node does not go on saying that it is whole while its journal is damaged or missing. */
  WHOLE_HAS_A_JOURNAL,
  /** Stored finals are thrown away and computed again only if their bytes were harmed. */
  DAMAGE_IS_REAL,
  /**
   * A running node halts only when a sync fails, its folder is emptied, or its log is corrupt
   * beyond repair.
   */
  NO_HALTS,
  /** A node is not whole while a history file is missing, or is harmed and has been scrubbed. */
  WHOLE_HAS_ITS_HISTORY,
  /** Queues and caches stay within the node's budget for memory. */
  MEMORY_BOUNDED,
  /** No owner reports that its finals differ, and no message is unreadable. */
  NO_ALARMS,
  /** Once all is healed, every node serves again and finals catch up. */
  RECOVERY;

  /** The arguments are formatted only if the promise is broken. */
  @SuppressWarnings("AnnotateFormatMethod") // Its annotation would be one more dependency.
  public void require(boolean kept, String format, @Nullable Object... arguments) {
    if (!kept) {
      throw new Violation(this, format.formatted(arguments), null);
    }
  }
}
