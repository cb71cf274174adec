package io.tidemark.lane.fenced;

import io.tidemark.host.Host;
import io.tidemark.host.OneTimeCode;
import io.tidemark.lane.store.FolderCheck;
import io.tidemark.lane.store.FolderGuard;
import io.tidemark.lane.store.Standing;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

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

  private final FolderGuard guard;
  private final Collection<FencedLane> lanes;
  private final OneTimeCode code;

  /** {@code lanes} is a view, which gains lanes as they are opened. */
  CopiedFolder(Host host, FolderGuard guard, Collection<FencedLane> lanes) {
    code = new OneTimeCode(host);
    this.guard = guard;
    this.lanes = lanes;
  }

  public State state() {
    if (!guard.finding().countsAsLost()) {
      return State.CURRENT;
    }
    if (waiting().findAny().isEmpty()) {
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
            + waiting()
                .filter(FencedLane::stranded)
                .findFirst()
                .map(
                    lane -> "Most holders of %s's lane %s.".formatted(lane.name(), TOO_MANY_COPIES))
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
    for (FencedLane lane : lanes) {
      if (lane.replica.log.standing() == Standing.UNPROVEN) {
        lane.replica.markWhole();
      }
    }
    guard.adopt(() -> done.accept(Optional.empty()));
  }

  private Stream<FencedLane> waiting() {
    return lanes.stream()
        .filter(lane -> lane.replica.log.standing().isDistrusted())
        .filter(lane -> lane.holders.isVoter() && !lane.recovery.admitted());
  }
}
