package io.tidemark.recovery.loss;

import io.tidemark.host.SavedIdentity;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What it would cost to take an operator's word that some nodes' disks are lost, as one node sees
 * it after a survey. Only the disks of the nodes that answered count as surviving.
 *
 * @param intact the named nodes that answered and still have their data, unless the word is
 *     repeated
 * @param isRecorded whether the last record came of a word with these names, and all that took part
 *     in it answer and lack nothing. It only explains a refusal, and allows no word
 * @param unheard the members that were not named and did not answer
 * @param tails the lanes that have lost a majority, and so perhaps their newest entries
 * @param history older entries that no node which answered has, unless their loss was accepted
 * @param unfinished whether some node waits for the record of a loss
 * @param keepsIdentity as {@link Remains#keepsIdentity}
 * @param blocker what keeps this word from making a record, in words for an operator
 * @param refusal why this run of the command will never make the one that is needed, likewise
 * @param accepted the losses that have been accepted so far
 */
public record DiskLoss(
    List<Integer> intact,
    boolean isRecorded,
    List<Integer> unheard,
    List<Tail> tails,
    List<LostEntries> history,
    boolean unfinished,
    boolean keepsIdentity,
    Optional<String> blocker,
    Optional<String> refusal,
    LossRecords accepted) {
  /** Events with an {@code earliest} from that time on may have been on the lost disks alone. */
  public record Tail(int lane, long fromMicros) {}

  /** How far an operator's word goes. */
  public enum Declaration {
    /** It only asks what would happen. */
    DRY_RUN,
    /** The disks are gone, provided that no saved event goes with them. */
    GONE,
    /** The disks are gone, whatever goes with them. */
    ACCEPT_LOSS
  }

  /**
   * One of the times that an operator's word is told to a node.
   *
   * @param repeated whether the word was accepted before. A named node may have been filled again
   *     since, and is then not refused
   * @param run tells this word from an earlier one with the same names, or is 0. One run makes at
   *     most one record
   * @param back the named nodes that have answered since the word was first given
   * @param identity as {@link Word#identity}
   */
  public record Telling(boolean repeated, long run, Set<Integer> back, int identity) {
    public Telling(boolean repeated, long run, Set<Integer> back) {
      this(repeated, run, back, SavedIdentity.NONE);
    }
  }

  /** Whether only the record of a loss lets the cluster go on without those disks. */
  public boolean needsRecord() {
    return unfinished || !tails.isEmpty() || !history.isEmpty();
  }

  /** Whether a node acts on that word. */
  public boolean allows(Declaration word) {
    return intact.isEmpty()
        && (word == Declaration.ACCEPT_LOSS || (word == Declaration.GONE && !needsRecord()));
  }
}
