package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.owner.state.PartitionState;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Pair;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What an owner has called final stays final, and right, when its windows lose their totals and
 * pages to the disk.
 */
@Tag("slow")
class SlowPathAnswersTest {
  private static final Settings SETTINGS =
      Settings.of(
          Map.of(
              "window", "10ms",
              "within", "600ms",
              "max_uncertainty", "100ms",
              "horizon", "1h",
              "partitions", "1"));

  private final Map<Query, Stage> reached = new HashMap<>();
  private Oracle oracle;
  private OwnerFixture fixture;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void noAnswerIsLessFinalThanAnEarlierOne(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      long from = random.nextInt(1_200);
      long to = from + random.nextInt(seed % 2 == 0 && random.nextInt(10) == 0 ? 100 : 5);
      events.add(
          random.nextBoolean()
              ? EventFixtures.signal("s" + i % 100, from, to)
              : EventFixtures.authorization("a" + i % 100, random.nextInt(-50, 100), from, to));
    }
    oracle = new Oracle(SETTINGS, events);
    fixture = new OwnerFixture(seed, SETTINGS, 64 << 20, events);
    fixture.machine.setMemoryBudget((8 + 8 * seed) << 11);

    long withoutTotals = 0;
    for (long time = 0; time < 2_200; time += random.nextInt(100)) {
      fixture.settle(ms(time));
      for (long window = 0; window < Math.min(time, 1_300); window += 10) {
        askAbout(ms(window));
      }
      oracle.counted(KEY).forEach(this::askAbout);
      askForChanges();
      withoutTotals += reachedWithoutTotals();
    }

    assertThat(withoutTotals).isPositive();
  }

  /**
   * The finals leave the memory before a long {@code within} has passed again. Events come ahead of
   * the frontier. A short horizon leaves old ones only in the archive.
   */
  @ParameterizedTest
  @CsvSource({
    "1, 5000,  100, 1h,    0",
    "2, 5000,  100, 1h, 9000",
    "3, 4000, 3000, 1h, 3000",
    "4,   20, 9000, 1h, 9000",
    "5,   20,  100, 1h, 9000",
    "6, 2000, 1000, 2s, 2000"
  })
  void pairsAreFinalWithTheirResultAndStaySo(
      int seed, int withinMillis, int widestMillis, String horizon, int aheadMillis) {
    Settings settings =
        Settings.of(
            Map.of(
                "window",
                "100ms",
                "within",
                withinMillis + "ms",
                "max_uncertainty",
                widestMillis + "ms",
                "horizon",
                horizon,
                "partitions",
                "1"));
    SplittableRandom random = new SplittableRandom(seed);
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      long from = random.nextInt(10_000);
      long to = from + random.nextInt(random.nextInt(8) == 0 ? widestMillis : 5);
      int id = horizon.equals("1h") ? i % 150 : i;
      events.add(
          random.nextBoolean()
              ? EventFixtures.signal("s" + id, from, to)
              : EventFixtures.authorization("a" + id, random.nextInt(-50, 100), from, to));
    }
    oracle = new Oracle(settings, events);
    fixture = new OwnerFixture(seed, settings, 64 << 20, events);
    fixture.machine.setMemoryBudget(32 << 10);

    long end = 10_000 + widestMillis + withinMillis;
    for (long time = 0; time < end + 600; time += random.nextInt(600)) {
      fixture.settle(ms(time));
      askAboutAllBefore(time + 200);
      fixture.settle(ms(time), ms(time + random.nextInt(aheadMillis + 1)));
      askAboutAllBefore(time + 200);
    }

    assertThat(oracle.counted(KEY)).allMatch(event -> reached.containsKey(lookUp(event)));
  }

  @Test
  void oneAuthorizationsPairsStayFinalWhenLaterEventsFillTheMemory() {
    Settings settings =
        Settings.of(
            Map.of(
                "window", "100ms", "within", "20ms", "max_uncertainty", "9s", "partitions", "1"));
    List<Event> events = new ArrayList<>(List.of(EventFixtures.authorization("a", 1, 0, 1)));
    for (long time = 10; time < 9_000; time += 100) {
      events.add(EventFixtures.signal("s" + time, time, time + 1));
    }
    oracle = new Oracle(settings, events);
    fixture = new OwnerFixture(1, settings, 64 << 20, events);
    fixture.machine.setMemoryBudget(32 << 10);
    Query pairs = new Query.Pairs(0, KEY, ms(0), Grade.POSSIBLE, "a", null, 1_000);

    fixture.settle(ms(50));
    ask(pairs);
    assertThat(reached).containsKey(pairs);

    fixture.settle(ms(50), ms(9_000));
    assertThat(fixture.ask(pairsOf(ms(0)), Answer.PairPage.class).pairs()).hasSize(1);
    ask(pairs);
  }

  @Test
  void readersThatWaitAreAnsweredAsSoonAsTheLastSignalHasCome() {
    Event wanted = EventFixtures.authorization("a", 1, 500, 501);
    List<Event> events = new ArrayList<>(List.of(wanted));
    for (long time = 0; time < 2_000; time += 10) {
      events.add(EventFixtures.signal("s" + time, time + 1, time + 2));
      events.add(EventFixtures.authorization("a" + time, 1, time, time + 1));
    }
    oracle = new Oracle(SETTINGS, events);
    fixture = new OwnerFixture(1, SETTINGS, 64 << 20, events);
    fixture.machine.setMemoryBudget(32 << 10);
    fixture.settle(ms(1_101));
    List<Answer> pairs = fixture.askLater(pairsOf(ms(500)), 20 * Micros.SECOND);
    List<Answer> found = fixture.askLater(lookUp(wanted), 20 * Micros.SECOND);

    fixture.settle(ms(1_101));
    assertThat(pairs).isEmpty();
    assertThat(found).isEmpty();

    fixture.settle(ms(1_102));
    assertThat(pairs).hasSize(1);
    assertThat(found).hasSize(1);
    assertThat(checkedStage(pairsOf(ms(500)), pairs.get(0))).isEqualTo(Stage.FINAL);
    assertThat(checkedStage(lookUp(wanted), found.get(0))).isEqualTo(Stage.FINAL);
  }

  private void askAboutAllBefore(long millis) {
    for (long window = ms(0); window < ms(millis); window += 100 * Micros.MILLI) {
      askAbout(window);
      if (reached.get(new Query.KeyResult(0, KEY, window)) == Stage.FINAL) {
        assertThat(reached.get(pairsOf(window))).as("list of %d", window).isEqualTo(Stage.FINAL);
      }
    }
    for (Event event : oracle.counted(KEY)) {
      ask(lookUp(event));
      if (event.kind() == Kind.AUTHORIZATION) {
        long window = oracle.filedIn(event);
        ask(new Query.Pairs(0, KEY, window, Grade.POSSIBLE, event.id(), null, 1_000));
        if (reached.containsKey(pairsOf(window))) {
          assertThat(reached.get(lookUp(event))).as("look-up of %s", event).isEqualTo(Stage.FINAL);
        }
      }
    }
  }

  private static Query lookUp(Event event) {
    return new Query.FindEvent(0, KEY, event.kind(), event.id(), event.savedStamp().earliest());
  }

  private static Query pairsOf(long window) {
    return new Query.Pairs(0, KEY, window, Grade.POSSIBLE, null, null, 1_000);
  }

  private long reachedWithoutTotals() {
    return ReachableBytes.sum(
        ((ShardGroup) fixture.feed().sink).shard(0),
        each ->
            each instanceof PartitionState state
                ? reached.keySet().stream()
                    .filter(
                        query ->
                            query instanceof Query.Window one
                                && !state.answersFromFinals(one.window())
                                && state.lacksTotals(one.window()))
                    .count()
                : 0);
  }

  private void askAbout(long window) {
    ask(new Query.KeyResult(0, KEY, window));
    ask(new Query.KeyResult(0, "absent", window));
    ask(new Query.Window(0, window));
    ask(new Query.Events(0, KEY, window, 1_000));
    ask(pairsOf(window));
  }

  private void askAbout(Event event) {
    ask(new Query.FindEvent(0, KEY, event.kind(), event.id(), null));
    if (event.kind() == Kind.AUTHORIZATION) {
      ask(new Query.Pairs(0, KEY, oracle.filedIn(event), Grade.POSSIBLE, event.id(), null, 1_000));
    }
  }

  private void askForChanges() {
    Query all = new Query.Changes(0, 0, KeyFilter.ALL, false);
    for (ResultBlock block : fixture.ask(all, Answer.Changes.class).blocks()) {
      assertThat(reached).doesNotContainKey(new Query.Window(0, block.window()));
    }
  }

  private void ask(Query query) {
    Answer answer = fixture.ask(query, 0);
    Stage stage = checkedStage(query, answer);
    assertThat(stage)
        .as("%s to %s", answer, query)
        .isGreaterThanOrEqualTo(reached.getOrDefault(query, Stage.PROVISIONAL));
    if (stage != Stage.PROVISIONAL) {
      reached.put(query, stage);
    }
  }

  /** Holds all that the answer calls final to the contract. */
  private Stage checkedStage(Query query, Answer answer) {
    if (answer instanceof Answer.OneResult one) {
      check(one.result());
      return one.result().stage();
    } else if (answer instanceof Answer.Blocks blocks) {
      ResultBlock block = blocks.blocks().get(0);
      block.toList().forEach(this::check);
      if (block.stage() != Stage.PROVISIONAL) {
        assertThat(block.toList())
            .hasSize(oracle.keysByWindow(block.window(), block.window() + 1).size());
      }
      return block.stage();
    } else if (answer instanceof Answer.Events list && list.isFinal()) {
      long window = ((Query.Events) query).window();
      assertThat(list.events().stream().map(Event::id))
          .containsExactlyInAnyOrderElementsOf(
              oracle.counted(KEY).stream()
                  .filter(event -> oracle.filedIn(event) == window)
                  .map(Event::id)
                  .toList());
    } else if (answer instanceof Answer.PairPage page && page.isFinal()) {
      Query.Pairs asked = (Query.Pairs) query;
      String only = asked.authorization();
      assertThat(page.pairs())
          .containsExactlyInAnyOrderElementsOf(
              oracle.pairs(KEY, asked.window()).stream()
                  .filter(pair -> only == null || only.equals(pair.authorization()))
                  .toList());
    } else if (answer instanceof Answer.Found found && found.isFinal()) {
      assertThat(oracle.counted(Oracle.Identity.of(found.event())).get(0).savedStamp())
          .isEqualTo(found.event().savedStamp());
      if (found.pairs() != null) {
        check(found.pairs(), oracle.pairsOf(found.event()));
      }
    } else {
      assertThat(answer instanceof Answer.NotFound absent && absent.isFinal()).isFalse();
      return Stage.PROVISIONAL;
    }
    return Stage.FINAL;
  }

  private void check(Result result) {
    if (result.stage() != Stage.PROVISIONAL) {
      assertThat(result.totals()).isEqualTo(oracle.totals(result.key(), result.window()));
    }
    if (result.stage() == Stage.FINAL) {
      check(result.pairs(), oracle.pairs(result.key(), result.window()));
    }
  }

  private static void check(PairCounts counts, List<Pair> pairs) {
    assertThat(counts).isEqualTo(Oracle.tally(pairs, counts.digest()));
  }
}
