package io.tidemark.recovery.folder;

import io.tidemark.host.Host;
import io.tidemark.host.OneTimeCode;
import io.tidemark.lane.Lane;
import io.tidemark.lane.fenced.FencedLanes;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * How a node's lanes are doing, if its data folder is a copy or counts as lost for another reason.
 * Each lane catches up by itself where most of its holders are current, and waits otherwise.
 */
public final class CopiedFolder {
  /** A node says this only while one of its lanes has too few current holders to go on. */
  public static final String TOO_MANY_COPIES =
      "have copies or have lost their disks, so finals wait";

  public enum State {
    /** The node last wrote this folder, or has caught up since. */
    CURRENT,
    /** Some lane waits. The folder may only have been moved, and can be adopted. */
    COPY,
    /** Some lane waits, and the folder is known to lack something. */
    OLD_COPY,
    /** No lane waits, so the node needs no operator. */
    CATCHING_UP
  }

  private final Host host;
  private final FolderGuard guard;
  private final FencedLanes lanes;
  private final OneTimeCode code;

  public CopiedFolder(Host host, FolderGuard guard, FencedLanes lanes) {
    this.host = host;
    code = new OneTimeCode(host);
    this.guard = guard;
    this.lanes = lanes;
  }

  /** Whether the node counts as one whose disk was emptied. */
  public boolean countsAsLost() {
    return guard.finding().countsAsLost();
  }

  public State state() {
    if (!countsAsLost()) {
      return State.CURRENT;
    }
    if (lanes.waitingOnFolder().isEmpty()) {
      return State.CATCHING_UP;
    }
    return guard.finding().isAdoptable() ? State.COPY : State.OLD_COPY;
  }

  /** What {@link #adopt} must be given. Empty unless the folder can be adopted. */
  public Optional<String> code() {
    return state() == State.COPY ? Optional.of(code.text()) : Optional.empty();
  }

  /** In words for an operator. Empty if it is current. */
  public Optional<String> describe() {
    if (state() == State.CURRENT) {
      return Optional.empty();
    }
    String found = guard.finding().words() + ". ";
    if (state() == State.CATCHING_UP) {
      return Optional.of(found + "It is catching up by itself.");
    }
    return Optional.of(
        found
            + lanes.waitingOnFolder().stream()
                .filter(Lane::stranded)
                .findFirst()
                .map(lane -> host.layout().cluster().name(lane.id()))
                .map(name -> "Most holders of %s's lane %s.".formatted(name, TOO_MANY_COPIES))
                .orElse("It catches up once it has heard the other holders of its lanes."));
  }

  /**
   * Takes an operator's word that the folder was only moved.
   *
   * @param done is given the reason if that is refused, and else nothing once it is durable
   */
  public void adopt(String givenCode, Consumer<Optional<String>> done) {
    Optional<String> refusal =
        state() == State.CATCHING_UP
            ? Optional.of("It has begun to catch up by itself, and needs no operator.")
            : FolderCheck.refusalToAdopt(guard.finding());
    if (refusal.isPresent()) {
      done.accept(refusal);
      return;
    }
    if (!code.matches(givenCode)) {
      done.accept(Optional.of("That is not the code that its status shows now."));
      return;
    }
    code.spend();
    lanes.trustUnprovenLogs();
    guard.adopt(() -> done.accept(Optional.empty()));
  }
}
