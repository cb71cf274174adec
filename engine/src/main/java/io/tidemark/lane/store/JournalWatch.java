package io.tidemark.lane.store;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/**
 * How a {@link Journal} is tied to its folder. The journal takes the verdict on that folder while
 * it opens, and reports its syncs from then on. It does not know how a copy is told from the
 * original.
 */
public interface JournalWatch {
  /** A record of each sync outside the folder. Its calls block, and the batch waits for them. */
  interface Witness {
    /** Comes before the first write that makes any other folder of this node out of date. */
    void outdateOtherFolders() throws IOException;

    /** It may be repeated after a failure. It must last if a receipt may follow. */
    void write(SyncedMark mark, boolean mustLast) throws IOException;
  }

  /** Its calls come on the node's loop. */
  interface Listener {
    void onBatchSynced();

    /** Comes with each round of maintenance. */
    void review();

    /** Takes another holder's word that an earlier process of this node had synced that entry. */
    void noteOnceSynced(int lane, long number);
  }

  /** Blocks. It comes before the journal's first write. */
  Optional<Witness> beginWitness() throws IOException;

  /**
   * Blocks. It comes once the logs have been recovered, and before anything uses them.
   *
   * @param logs the journal's own map, which gains lanes as they come
   */
  Listener applyTo(Map<Integer, LaneLog> logs, JournalAppender appender, HeldFile clusterFile)
      throws IOException;
}
