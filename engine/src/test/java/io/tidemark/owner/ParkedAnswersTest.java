package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.host.SizeLimit;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an owner has called final stays final, and right, when it parks windows. */
@Tag("slow")
class ParkedAnswersTest {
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
    fixture.machine.setTuning(size -> size == SizeLimit.OPEN_WINDOWS ? 8 + 8 * seed : size.usual());

    long parked = 0;
    for (long time = 0; time < 2_200; time += random.nextInt(100)) {
      fixture.settle(ms(time));
      for (long window = 0; window < Math.min(time, 1_300); window += 10) {
        askAbout(ms(window));
      }
      oracle.counted(KEY).forEach(this::askAbout);
      askForChanges();
      parked += reachedAndParked();
    }

    assertThat(parked).isPositive();
  }

  private long reachedAndParked() {
    return ReachableBytes.sum(
        ((ShardGroup) fixture.feed().sink).shard(0),
        each ->
            each instanceof PartitionState state
                ? reached.keySet().stream()
                    .filter(query -> query instanceof Query.Window one && state.skips(one.window()))
                    .count()
                : 0);
  }

  private void askAbout(long window) {
    ask(new Query.KeyResult(0, KEY, window));
    ask(new Query.KeyResult(0, "absent", window));
    ask(new Query.Window(0, window));
    ask(new Query.Events(0, KEY, window, 1_000));
    ask(new Query.Pairs(0, KEY, window, Grade.POSSIBLE, null, null, 1_000));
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
