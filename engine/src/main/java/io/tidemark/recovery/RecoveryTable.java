package io.tidemark.recovery;

import io.tidemark.host.Permits;
import io.tidemark.recovery.RecoveryState.AwaitsOperator;
import io.tidemark.recovery.RecoveryState.Blank;
import io.tidemark.recovery.RecoveryState.CatchingUp;
import io.tidemark.recovery.RecoveryState.Disputed;
import io.tidemark.recovery.RecoveryState.Frozen;
import io.tidemark.recovery.RecoveryState.GivenUp;
import io.tidemark.recovery.RecoveryState.Joining;
import io.tidemark.recovery.RecoveryState.Starting;
import io.tidemark.recovery.RecoveryState.Unconfirmed;
import io.tidemark.recovery.RecoveryState.Unfounded;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The one place that turns facts into what a node may do. It is a pure function. */
public final class RecoveryTable {
  /**
   * What follows from some facts.
   *
   * @param states all that hold, the gravest first. A node in normal work has none
   * @param permits what all of them allow. A refusal has the reason of the first that refuses
   */
  public record Verdict(List<RecoveryState> states, Permits permits) {
    public <T extends RecoveryState> Optional<T> find(Class<T> type) {
      return states.stream().filter(type::isInstance).map(type::cast).findFirst();
    }
  }

  private RecoveryTable() {}

  public static Verdict judge(RecoveryFacts facts) {
    RecoveryFacts.Loss loss = facts.loss();
    List<RecoveryState> states =
        Stream.<Optional<? extends RecoveryState>>of(
                ofIdentity(facts.identity(), facts.folder().isOwnLaneCaughtUp()),
                loss.givenUp().map(GivenUp::new),
                loss.unfinished().map(Frozen::new),
                ofFolder(facts.folder()),
                Optional.of(new Blank()).filter(blank -> !facts.folder().hasCurrentLane()),
                Optional.of(new Starting()).filter(starting -> !facts.folder().isOwnLaneCaughtUp()))
            .<RecoveryState>flatMap(Optional::stream)
            .toList();
    return new Verdict(
        states, states.stream().map(RecoveryState::permits).reduce(Permits.ALL, Permits::and));
  }

  private static Optional<RecoveryState> ofIdentity(
      RecoveryFacts.Identity identity, boolean isOwnLaneCaughtUp) {
    if (identity.whyWaiting().isPresent()) {
      String why = identity.whyWaiting().get();
      return Optional.of(
          identity.foundCode().isPresent()
              ? new Unfounded(why, identity.foundCode().get())
              : new Joining(why));
    } else if (!identity.isConfirmed()) {
      return Optional.of(new Unconfirmed(identity.conflict()));
    }
    // One stray folder must not stop a node that has heard from the other holders of its lane.
    return isOwnLaneCaughtUp ? Optional.empty() : identity.conflict().map(Disputed::new);
  }

  private static Optional<RecoveryState> ofFolder(RecoveryFacts.Folder folder) {
    return switch (folder.state()) {
      case CURRENT -> Optional.empty();
      case COPY, OLD_COPY -> Optional.of(new AwaitsOperator(folder.finding(), folder.adoptCode()));
      case CATCHING_UP -> Optional.of(new CatchingUp(folder.finding()));
    };
  }
}
