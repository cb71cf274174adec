package io.tidemark.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.Pair;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.Provide;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.Tag;

/** However events arrive, and whenever the owner restarts, its finals are the contract's. */
@PropertyDefaults(shrinking = ShrinkingMode.OFF)
class OwnerPropertiesTest {
  /** So that a commit passes or fails for good. To search further, raise the tries. */
  private static final String SEED = "1";

  private static final long ROOMY = 64 << 20;
  private static final long CRAMPED = 1 << 10;

  @Property(tries = 24, seed = SEED)
  @Tag("slow")
  void finalsAndPairListsAreThoseOfTheReferenceScript(
      @ForAll long seed, @ForAll boolean matchDevice, @ForAll boolean cramped) throws Exception {
    Settings settings = Settings.of(Map.of("match_device", String.valueOf(matchDevice)));
    List<Event> events = EdgeCases.draw(settings, seed, 12, 60);
    OwnerFixture fixture = new OwnerFixture(seed, settings, cramped ? CRAMPED : ROOMY, events);

    List<String> lines =
        play(fixture, events, result -> {}).stream()
            .map(
                result ->
                    ReferenceResults.line(
                        result,
                        Stream.of(false, true)
                            .flatMap(
                                unpaired ->
                                    fixture
                                        .pairs(
                                            result.key(),
                                            result.window(),
                                            Grade.POSSIBLE,
                                            null,
                                            unpaired,
                                            false)
                                        .stream())
                            .toList()))
            .sorted()
            .toList();

    assertThat(lines)
        .isEqualTo(ReferenceResults.lines(events, matchDevice).stream().sorted().toList());
  }

  @Property(tries = 40, seed = SEED)
  void everyQueryAgreesWithBruteForceUnderAnySettings(
      @ForAll long seed, @ForAll("settings") Settings settings, @ForAll boolean cramped) {
    List<Event> events = EdgeCases.draw(settings, seed, 2, 80);
    Oracle oracle = new Oracle(settings, events);
    OwnerFixture fixture = new OwnerFixture(seed, settings, cramped ? CRAMPED : ROOMY, events);
    List<Result> early = new ArrayList<>();

    List<Result> finals = play(fixture, events, early::add);

    assertThat(
            finals.stream()
                .collect(
                    Collectors.groupingBy(
                        Result::window, Collectors.mapping(Result::key, Collectors.toSet()))))
        .isEqualTo(oracle.keysByWindow(Micros.BEGINNING, Micros.NEVER));
    for (Result result : finals) {
      assertThat(result.totals()).isEqualTo(oracle.totals(result.key(), result.window()));
      assertThat(result.pairs())
          .isEqualTo(
              Oracle.tally(oracle.pairs(result.key(), result.window()), result.pairs().digest()));
    }
    for (Result result : early) {
      Result last = fixture.result(result.key(), result.window());
      assertThat(result.totals()).isEqualTo(last.totals());
      assertThat(result.stage() == Stage.TOTALS_FINAL || result.equals(last))
          .as("%s, then %s", result, last)
          .isTrue();
    }
    for (int i = 0; i < 20; i++) {
      List<Event> counted = oracle.counted("m" + i % 2);
      checkEvent(fixture, oracle, counted.get(fixture.random.nextInt(counted.size())));
    }
  }

  /** The owner is told again and again that others have stored more, and skips ahead. */
  @Property(tries = 16, seed = SEED)
  @Tag("slow")
  void aGapIsNeverAnsweredFromAndIsFilledFromTheLanes(
      @ForAll long seed, @ForAll("settings") Settings settings, @ForAll boolean cramped) {
    List<Event> events = EdgeCases.draw(settings, seed, 2, 80);
    Oracle oracle = new Oracle(settings, events);
    OwnerFixture fixture = new OwnerFixture(seed, settings, cramped ? CRAMPED : ROOMY, events);
    long end = EdgeCases.end(settings, events);
    long lead =
        Math.min(settings.horizonMicros(), 5 * Micros.SECOND)
            + new InfluenceBounds(settings).marginMicros();
    for (long stop :
        fixture
            .random
            .ints(12, 0, events.size())
            .mapToLong(i -> events.get(i).stamp().latest())
            .sorted()
            .toArray()) {
      if (fixture.random.nextInt(3) == 0) {
        fixture.machine.kill();
        fixture.progress.columnStored(0, settings.windowOf(stop) + lead);
      } else if (fixture.random.nextInt(3) == 0) {
        fixture.machine.crash();
      }
      fixture.machine.start();
      long frontier = stop + fixture.random.nextLong(3 * settings.windowMicros() + lead);
      fixture.advanceTo(frontier);
      if (fixture.random.nextInt(3) == 0) {
        fixture.world.runFor(3 * Micros.SECOND);
        List.copyOf(fixture.feeds).forEach(feed -> feed.deliver(stop, stop, 1));
        fixture.world.runFor(fixture.random.nextLong(Micros.SECOND));
      }
      events.stream()
          .filter(event -> event.stamp().earliest() < frontier)
          .forEach(event -> checkUnlessMissing(fixture, oracle, event));
    }
    long last = end + 3 * settings.windowMicros() + lead;
    fixture.fillGaps(last);
    assertThat(fixture.finals(end))
        .isEqualTo(play(new OwnerFixture(~seed, settings, ROOMY, events), events, result -> {}));
    oracle.counted("m0").forEach(event -> checkEvent(fixture, oracle, event));
  }

  private static void checkUnlessMissing(OwnerFixture fixture, Oracle oracle, Event copy) {
    String key = copy.key();
    int partition = fixture.partitionOf(key);
    long window = oracle.filedIn(copy);
    if (fixture.ask(new Query.KeyResult(partition, key, window), 0) instanceof Answer.OneResult one
        && one.result().stage() != Stage.PROVISIONAL) {
      assertThat(one.result().totals()).isEqualTo(oracle.totals(key, window));
    }
    if (fixture.ask(new Query.Pairs(partition, key, window, Grade.POSSIBLE, null, null, 100_000), 0)
            instanceof Answer.PairPage page
        && page.isFinal()) {
      assertThat(page.pairs()).isEqualTo(oracle.pairs(key, window));
    }
    Answer found =
        fixture.ask(
            new Query.FindEvent(partition, key, copy.kind(), copy.id(), copy.stamp().earliest()),
            0);
    if (found instanceof Answer.Found event && event.isFinal()) {
      assertThat(oracle.counted(key)).contains(event.event());
    } else if (oracle.counted(key).contains(copy)) {
      assertThat(found).isNotInstanceOf(Answer.NotFound.class);
    }
  }

  @Property(tries = 6, seed = SEED)
  void ownersThatWereFedDifferentlyAgreeOnDigests(@ForAll long seed) {
    List<Event> events = EdgeCases.draw(Settings.DEFAULTS, seed, 1, 3000);
    List<Result> one =
        play(new OwnerFixture(seed, Settings.DEFAULTS, ROOMY, events), events, result -> {});
    List<Result> other =
        play(new OwnerFixture(~seed, Settings.DEFAULTS, CRAMPED, events), events, result -> {});

    assertThat(one).isEqualTo(other);
    assertThat(
            one.stream()
                .filter(result -> result.pairs().possible() > 0)
                .map(result -> result.pairs().digest()))
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  private static void checkEvent(OwnerFixture fixture, Oracle oracle, Event event) {
    String key = event.key();
    long window = oracle.filedIn(event);
    Query find =
        new Query.FindEvent(
            fixture.partitionOf(key), key, event.kind(), event.id(), event.stamp().earliest());
    Answer.Found found = fixture.ask(find, Answer.Found.class);
    assertThat(found.event()).isEqualTo(event);
    assertThat(found.isFinal()).isTrue();
    if (event.kind() == Kind.AUTHORIZATION) {
      assertThat(found.pairs())
          .isEqualTo(Oracle.tally(oracle.pairsOf(event), found.pairs().digest()));
    }
    Grade grade = Grade.values()[fixture.random.nextInt(3)];
    List<Pair> pairs =
        oracle.pairs(key, window).stream()
            .filter(pair -> pair.grade().compareTo(grade) <= 0)
            .toList();
    assertThat(fixture.pairs(key, window, grade, null)).isEqualTo(pairs);
    boolean unpaired = fixture.random.nextBoolean();
    assertThat(fixture.pairs(key, window, grade, null, unpaired, true))
        .isEqualTo(
            oracle.listing(key, window, unpaired, true).stream()
                .filter(pair -> pair.grade().compareTo(grade) <= 0)
                .toList());
    assertThat(fixture.pairs(key, window, grade, event.id()))
        .isEqualTo(pairs.stream().filter(pair -> pair.authorization().equals(event.id())).toList());
    assertThat(
            fixture
                .ask(
                    new Query.Events(fixture.partitionOf(key), key, window, 1000),
                    Answer.Events.class)
                .events())
        .containsExactlyInAnyOrderElementsOf(
            oracle.counted(key).stream().filter(other -> oracle.filedIn(other) == window).toList());
  }

  /**
   * Moves the frontier to boundaries of the events' own stamps, with restarts and power cuts
   * between. Tells of results whose totals were called final on the way, and returns the finals at
   * the end.
   */
  private static List<Result> play(
      OwnerFixture fixture, List<Event> events, Consumer<Result> early) {
    List<Event> stops =
        fixture
            .random
            .ints(40, 0, events.size())
            .mapToObj(events::get)
            .sorted(Comparator.comparingLong(event -> event.stamp().latest()))
            .toList();
    for (Event stop : stops) {
      fixture.advanceTo(
          stop.stamp().latest() + fixture.settings.withinMicros() + fixture.random.nextInt(-1, 2));
      Result result =
          fixture.result(stop.key(), stop.stamp().window(fixture.settings.windowMicros()));
      if (result.stage() != Stage.PROVISIONAL) {
        early.accept(result);
      }
      switch (fixture.random.nextInt(12)) {
        case 0 -> fixture.machine.kill();
        case 1 -> fixture.machine.crash();
        default -> {}
      }
      fixture.machine.start();
    }
    long end = EdgeCases.end(fixture.settings, events);
    fixture.settle(end + fixture.settings.windowMicros());
    return fixture.finals(end);
  }

  @Provide
  Arbitrary<Settings> settings() {
    return Combinators.combine(
            Arbitraries.of("10ms", "70ms", "1s", "5s"),
            Arbitraries.of("0", "1us", "10ms", "200ms"),
            Arbitraries.of("1us", "15ms", "200ms"),
            Arbitraries.of("200ms", "2s"),
            Arbitraries.of("true", "false"))
        .as(
            (window, within, uncertainty, horizon, device) ->
                Settings.of(
                    Map.of(
                        "window",
                        window,
                        "within",
                        within,
                        "max_uncertainty",
                        uncertainty,
                        "horizon",
                        horizon,
                        "match_device",
                        device)));
  }
}
