package io.tidemark.recovery;

import static io.tidemark.host.Permits.Action.ACT_AS_MEMBER;
import static io.tidemark.host.Permits.Action.ANSWER_READS;
import static io.tidemark.host.Permits.Action.DECIDE_CHANGES;
import static io.tidemark.host.Permits.Action.INFER_REMOVALS;
import static io.tidemark.host.Permits.Action.LEARN_CHANGES;
import static io.tidemark.host.Permits.Action.READ_COLD_STORE;
import static io.tidemark.host.Permits.Action.SERVE_HISTORY;
import static io.tidemark.host.Permits.Action.TAKE_EVENTS;
import static io.tidemark.host.Permits.Action.WRITE_COLD_STORE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.Permits;
import io.tidemark.host.Permits.Action;
import io.tidemark.recovery.RecoveryFacts.Folder;
import io.tidemark.recovery.RecoveryFacts.Identity;
import io.tidemark.recovery.RecoveryFacts.Loss;
import io.tidemark.recovery.folder.CopiedFolder;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds every combination of facts to the laws. A fact that is added is combined by itself. */
class RecoveryTableTest {
  private static final List<RecoveryFacts> ALL = valuesOf(RecoveryFacts.class, "facts");

  private static final RecoveryFacts NORMAL =
      new RecoveryFacts(
          new Identity(Optional.empty(), Optional.empty(), true, Optional.empty()),
          new Folder(CopiedFolder.State.CURRENT, "", Optional.empty(), true, true),
          new Loss(Optional.empty(), Optional.empty()));

  @Test
  void aNodeWithoutAClusterDoesNothingForClientsOrInTheStore() {
    requireRefused(
        facts -> facts.identity().whyWaiting().isPresent(),
        ACT_AS_MEMBER,
        TAKE_EVENTS,
        ANSWER_READS,
        SERVE_HISTORY,
        READ_COLD_STORE);
  }

  @Test
  void aFolderThatMayBeAnotherClustersShowsNothing() {
    requireRefused(
        facts -> !facts.identity().isConfirmed(), ANSWER_READS, SERVE_HISTORY, READ_COLD_STORE);
    requireRefused(
        facts -> facts.identity().conflict().isPresent() && !facts.folder().isOwnLaneCaughtUp(),
        ANSWER_READS,
        SERVE_HISTORY);
  }

  @Test
  void aNodeThatWasGivenUpConfirmsAndAnswersNothing() {
    requireRefused(
        facts -> facts.loss().givenUp().isPresent(),
        TAKE_EVENTS,
        ANSWER_READS,
        DECIDE_CHANGES,
        SERVE_HISTORY,
        WRITE_COLD_STORE);
  }

  @Test
  void nothingChangesOnANodeWhileALossIsRecorded() {
    requireRefused(
        facts -> facts.loss().unfinished().isPresent(), TAKE_EVENTS, DECIDE_CHANGES, LEARN_CHANGES);
  }

  @Test
  void aPossibleRehearsalWritesNothingToTheStore() {
    requireRefused(facts -> !facts.folder().hasCurrentLane(), WRITE_COLD_STORE);
  }

  @Test
  void aNodeThatMayLackARecordInfersNoRemoval() {
    requireRefused(
        facts ->
            !facts.identity().isConfirmed()
                || !facts.folder().hasCurrentLane()
                || !facts.folder().isOwnLaneCaughtUp()
                || !facts.loss().equals(NORMAL.loss()),
        INFER_REMOVALS);
  }

  @Test
  void somePermitsPresupposeOthers() {
    requireRefused(facts -> !permits(facts).allows(READ_COLD_STORE), WRITE_COLD_STORE);
    requireRefused(facts -> !permits(facts).allows(SERVE_HISTORY), ANSWER_READS);
    requireRefused(facts -> !permits(facts).allows(DECIDE_CHANGES), TAKE_EVENTS);
    requireRefused(facts -> !permits(facts).allows(ACT_AS_MEMBER), TAKE_EVENTS, ANSWER_READS);
  }

  @Test
  void aStrayFolderElsewhereOrACopyHereStopsNoNodeThatHasCaughtUp() {
    assertThat(ALL)
        .filteredOn(facts -> facts.identity().isConfirmed() && facts.loss().equals(NORMAL.loss()))
        .filteredOn(facts -> facts.folder().hasCurrentLane() && facts.folder().isOwnLaneCaughtUp())
        .isNotEmpty()
        .allMatch(facts -> Stream.of(Action.values()).allMatch(permits(facts)::allows));
  }

  @Test
  void finalsCanBeReadWhileALossIsRecorded() {
    assertThat(ALL)
        .filteredOn(facts -> facts.identity().equals(NORMAL.identity()))
        .filteredOn(facts -> facts.loss().givenUp().isEmpty())
        .isNotEmpty()
        .allMatch(facts -> permits(facts).allows(ANSWER_READS));
  }

  @Test
  void aRefusalHasTheReasonOfTheGravestStateThatRefuses() {
    for (RecoveryFacts facts : ALL) {
      RecoveryTable.Verdict verdict = RecoveryTable.judge(facts);
      for (Action action : Action.values()) {
        Optional<String> gravest =
            verdict.states().stream()
                .flatMap(state -> state.permits().refusal(action).stream())
                .findFirst();
        assertThat(verdict.permits().refusal(action)).isEqualTo(gravest);
        assertThat(gravest.filter(String::isBlank)).isEmpty();
      }
    }
  }

  @Test
  void noProducerIsToldTheCodeThatFoundsACluster() {
    assertThat(ALL)
        .filteredOn(facts -> facts.identity().foundCode().isPresent())
        .isNotEmpty()
        .allMatch(
            facts -> !permits(facts).refusal(TAKE_EVENTS).equals(facts.identity().whyWaiting()));
  }

  @Test
  void everyStateHasARow() {
    Set<Class<?>> reached =
        ALL.stream()
            .flatMap(facts -> RecoveryTable.judge(facts).states().stream())
            .map(Object::getClass)
            .collect(Collectors.toSet());

    assertThat(reached).containsExactlyInAnyOrderElementsOf(leavesOf(RecoveryState.class).toList());
  }

  @Test
  void aNodeIsRefusedEverythingUntilItHasFactsAndThenFollowsThem() {
    var recovery = new Recovery();
    assertThat(Action.values()).noneMatch(recovery.permits()::allows);

    var facts = new AtomicReference<>(NORMAL);
    recovery.start(facts::get);
    assertThat(recovery.verdict().states()).isEmpty();
    assertThat(Action.values()).allMatch(recovery.permits()::allows);

    facts.set(ALL.stream().filter(one -> one.loss().givenUp().isPresent()).findFirst().get());
    assertThat(recovery.permits().allows(TAKE_EVENTS)).isFalse();
  }

  private static void requireRefused(Predicate<RecoveryFacts> when, Action... actions) {
    assertThat(ALL)
        .filteredOn(when)
        .isNotEmpty()
        .allMatch(facts -> Stream.of(actions).noneMatch(permits(facts)::allows));
  }

  private static Permits permits(RecoveryFacts facts) {
    return RecoveryTable.judge(facts).permits();
  }

  private static Stream<Class<?>> leavesOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(RecoveryTableTest::leavesOf)
        : Stream.of(type);
  }

  /** All values of a type that its constructor takes. A text is the name of its component. */
  private static <T> List<T> valuesOf(Class<T> type, String name) {
    return anyValuesOf(type, name).stream().map(type::cast).toList();
  }

  private static List<?> anyValuesOf(Class<?> type, String name) {
    if (type == boolean.class) {
      return List.of(false, true);
    } else if (type == String.class) {
      return List.of(name);
    } else if (type == Optional.class) {
      return List.of(Optional.empty(), Optional.of(name));
    } else if (type.isEnum()) {
      return List.of(type.getEnumConstants());
    }
    List<List<Object>> rows = List.of(List.of());
    for (RecordComponent part : type.getRecordComponents()) {
      List<?> values = anyValuesOf(part.getType(), part.getName());
      rows = rows.stream().flatMap(row -> values.stream().map(one -> with(row, one))).toList();
    }
    return rows.stream().flatMap(row -> construct(type, row).stream()).toList();
  }

  private static List<Object> with(List<Object> row, Object value) {
    List<Object> longer = new ArrayList<>(row);
    longer.add(value);
    return longer;
  }

  private static Optional<Object> construct(Class<?> type, List<Object> parts) {
    try {
      return Optional.of(type.getConstructors()[0].newInstance(parts.toArray()));
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof IllegalArgumentException) {
        return Optional.empty();
      }
      throw new AssertionError(e);
    }
  }
}
