package io.tidemark.cli.recover;

import io.tidemark.diagnosis.Commands;
import io.tidemark.server.runtime.SetupException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds the plans that fit. It never chooses among them, and changes nothing.
 *
 * @param cold the store that the operator has named
 */
public record Plans(Situation situation, Optional<String> cold) {
  /**
   * What a listing has found.
   *
   * @param unfit why plans that the symptoms suggest do not fit, each after its name
   */
  public record Listing(List<Plan> plans, List<String> unfit) {
    private void consider(PlanKind kind, Supplier<Plan> plan) {
      try {
        plans.add(plan.get());
      } catch (SetupException why) {
        unfit.add(kind.word() + ": " + why.getMessage());
      }
    }
  }

  /** Fails by {@link SetupException} if it does not fit. Without nodes, it takes all that fit. */
  public Plan named(PlanKind kind, List<String> nodes) {
    List<String> names = nodes.stream().distinct().sorted().toList();
    return switch (kind) {
      case MOVED -> MovedFolders.plan(situation, names);
      case BACKUP -> BackupRestore.plan(situation);
      case REVERTED -> RevertedDisks.plan(situation, names);
      case LOST -> LostDisks.plan(situation, PlanKind.LOST, names);
      case COLD_STORE -> ColdRestore.plan(situation, cold);
    };
  }

  public Listing all() {
    var found = new Listing(new ArrayList<>(), new ArrayList<>());
    for (PlanKind kind : PlanKind.values()) {
      suggested(kind).ifPresent(nodes -> found.consider(kind, () -> named(kind, nodes)));
    }
    return found;
  }

  /** The nodes for which the symptoms suggest that plan, if they do. */
  private Optional<List<String>> suggested(PlanKind kind) {
    if (situation.isNewFolder() && cold.isPresent()) {
      return onlyIf(kind == PlanKind.COLD_STORE);
    }
    return switch (kind) {
      case MOVED -> onlyIf(!MovedFolders.candidates(situation).isEmpty());
      case BACKUP -> onlyIf(BackupRestore.areSuggested(situation));
      case REVERTED -> Optional.of(RevertedDisks.candidates(situation)).filter(n -> !n.isEmpty());
      case LOST -> lostNodes();
      case COLD_STORE -> onlyIf(cold.isPresent() || ColdRestore.isSuggested(situation));
    };
  }

  /** The diagnosis blames no node that shows a sign of life, and none if it may be cut off. */
  private Optional<List<String>> lostNodes() {
    List<String> nodes =
        Stream.of("no-answer", "lost-disks")
            .flatMap(code -> situation.incident(code).stream().flatMap(List::stream))
            .toList();
    return Optional.of(nodes).filter(any -> !any.isEmpty() && any.size() <= Commands.MAX_GONE);
  }

  private static Optional<List<String>> onlyIf(boolean fits) {
    return fits ? Optional.of(List.of()) : Optional.empty();
  }
}
