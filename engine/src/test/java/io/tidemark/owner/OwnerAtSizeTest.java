package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.host.Counter;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Thousands of events come in large batches, and the budget holds some of them. So pages fill, and
 * one window may have some in memory, some being spilled and some on the disk, while any of the
 * shard's workers is slow.
 */
@Tag("slow")
class OwnerAtSizeTest {
  private static final int EVENTS = 12_000;
  private static final List<String> WORKERS =
      List.of("count", "write", "spill_pages", "spill_ids", "merge", "confirm");

  private Random random;
  private Settings settings;
  private List<Event> events;
  private Oracle oracle;
  private OwnerFixture fixture;

  private OwnerFixture.Feed feed;

  /** What that feed has still to bring, in the order in which it will. */
  private List<Event> owed;

  /** To search further, give {@code -Dseeds=FROM..UNTIL}. */
  static LongStream seeds() {
    String[] range = System.getProperty("seeds", "0..16").split("\\.\\.", 2);
    return LongStream.range(Long.parseLong(range[0]), Long.parseLong(range[1]));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAreTheContractsAndThoseOfARoomyOwner(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    settings =
        Settings.of(
            Map.of(
                "window", oneOf("10ms", "100ms", "1s", "1s", "10s"),
                "within", oneOf("0", "10ms", "100ms"),
                "max_uncertainty", oneOf("1us", "30ms", "100ms"),
                "horizon", oneOf("500ms", "2s", "1h"),
                "match_device", oneOf("true", "false"),
                "partitions", "1"));
    long spanMicros = Math.min(20 * Micros.SECOND, settings.windowMicros() * oneOf(3, 30, 300));
    events = draw(spanMicros);
    oracle = new Oracle(settings, events);
    long end = EdgeCases.end(settings, events) + settings.windowMicros();

    List<Result> finals = play(seed, 1L << 15 + random.nextInt(8), end);

    assertThat(fixture.machine.host().counters().get(Counter.ARCHIVE_REBUILDS)).isZero();
    assertThat(finals)
        .hasSize(
            oracle.keysByWindow(Micros.BEGINNING, Micros.NEVER).values().stream()
                .mapToInt(Set::size)
                .sum());
    finals.forEach(this::check);
    for (int i = 0; i < 20; i++) {
      askAbout(events.get(random.nextInt(events.size())), true);
    }
    assertThat(finals).isEqualTo(play(~seed, 256 << 20, end));
  }

  private List<Event> draw(long spanMicros) {
    int keys = oneOf(20, 500, 100_000);
    int padding = oneOf(0, 12, 250);
    int resentPercent = oneOf(1, 30, 70);
    List<Event> drawn = new ArrayList<>();
    for (int i = 0; i < EVENTS; i++) {
      if (i > 0 && random.nextInt(100) < resentPercent) {
        // A few ids get very many copies.
        drawn.add(copyOf(drawn.get(random.nextInt(random.nextInt(8) == 0 ? Math.min(3, i) : i))));
      } else {
        int rank = (int) Math.pow(keys, Math.sqrt(random.nextDouble()));
        drawn.add(
            event(
                oneOf("e" + i, "e." + i, "%016x".formatted(i), new UUID(i, i).toString()),
                "k".repeat(rank % 3 == 0 ? 0 : padding) + rank,
                oneOf(Kind.values()),
                ms(0) + random.nextLong(spanMicros)));
      }
    }
    return drawn;
  }

  private Event copyOf(Event other) {
    long repeats = Math.min(2 * settings.horizonMicros(), 4 * Micros.SECOND);
    long gap = oneOf(0L, 1L, random.nextLong(repeats), repeats, repeats + 1);
    long earliest = other.savedStamp().earliest() + gap * oneOf(-1, 1);
    return random.nextBoolean()
        ? event(other.id(), other.key(), other.kind(), earliest)
        : other.withStamp(new Stamp(earliest, earliest + other.savedStamp().uncertainty()));
  }

  private Event event(String id, String key, Kind kind, long earliest) {
    long most = settings.maxUncertaintyMicros();
    return new Event(
        id,
        key,
        kind,
        kind == Kind.SIGNAL ? 0 : random.nextLong(1 - Event.AMOUNT_LIMIT, Event.AMOUNT_LIMIT),
        oneOf(null, "d", "d".repeat(Event.MAX_KEY_BYTES)),
        null,
        new Stamp(earliest, earliest + oneOf(0L, random.nextLong(most + 1), most)));
  }

  /** Returns the finals, by window and key. */
  private List<Result> play(long seed, long budgetBytes, long endMicros) {
    fixture = new OwnerFixture(seed, settings, budgetBytes, List.of());
    long[] stops =
        random
            .ints(30, 0, events.size())
            .mapToLong(i -> events.get(i).savedStamp().latest())
            .sorted()
            .toArray();
    long frontier = Micros.BEGINNING;
    for (long stop : stops) {
      awaitFeed();
      Runnable goOn = fixture.machine.disk().stall("owner-" + oneOf(WORKERS) + "-0");
      frontier = random.nextInt(3) == 0 ? stop : frontier;
      deliver(frontier, stop + random.nextLong(Micros.SECOND));
      fixture.world.runFor(random.nextLong(400 * Micros.MILLI));
      goOn.run();
      fixture.world.runFor(oneOf(1L, 50 * Micros.MILLI, 4 * Micros.SECOND));
      askAbout(events.get(random.nextInt(events.size())), false);
      if (random.nextInt(15) == 0) {
        oneOf(List.<Runnable>of(fixture.machine::kill, fixture.machine::crash)).run();
        fixture.machine.start();
      }
    }
    awaitFeed();
    deliver(endMicros, endMicros);
    return fixture.finals(endMicros).stream()
        .sorted(Comparator.comparingLong(Result::window).thenComparing(Result::key))
        .toList();
  }

  private void awaitFeed() {
    assertThat(fixture.world.runUntil(() -> !fixture.feeds.isEmpty(), 60 * Micros.SECOND)).isTrue();
    if (feed != fixture.feed()) {
      feed = fixture.feed();
      owed = events.stream().filter(one -> one.savedStamp().earliest() >= feed.from).toList();
    }
  }

  /** Brings all events before the frontier, most of those before {@code until}, and some twice. */
  private void deliver(long frontier, long untilMicros) {
    List<Event> due = new ArrayList<>();
    List<Event> left = new ArrayList<>();
    for (Event event : owed) {
      long earliest = event.savedStamp().earliest();
      boolean comes = earliest < frontier || (earliest < untilMicros && random.nextInt(4) > 0);
      (comes ? due : left).add(event);
      if (comes && random.nextInt(20) == 0) {
        oneOf(List.of(due, left)).add(event);
      }
    }
    owed = left;
    Collections.shuffle(due, random);
    for (int from = 0, to; from < due.size(); from = to) {
      to = Math.min(due.size(), from + 1 + random.nextInt(oneOf(10, 3_000)));
      feed.sink.events(0, SavedBatch.of(due.subList(from, to)));
    }
    feed.deliver(frontier, frontier, 1);
  }

  /** Holds whatever is called final to the contract. */
  private void askAbout(Event copy, boolean isOver) {
    long window = oracle.filedIn(copy);
    if (ask(new Query.KeyResult(0, copy.key(), window)) instanceof Answer.OneResult one) {
      check(one.result());
    }
    if (ask(new Query.Window(0, window)) instanceof Answer.Blocks list) {
      list.blocks().forEach(block -> block.toList().forEach(this::check));
    }
    Answer answer =
        ask(
            new Query.FindEvent(
                0, copy.key(), copy.kind(), copy.id(), copy.savedStamp().earliest()));
    if (answer instanceof Answer.Found found && found.isFinal()) {
      assertThat(oracle.counted(Oracle.Identity.of(copy))).contains(found.event());
    } else {
      assertThat(isOver || (answer instanceof Answer.NotFound absent && absent.isFinal()))
          .as("%s for %s", answer, copy)
          .isFalse();
    }
  }

  private Answer ask(Query query) {
    List<Answer> answers = fixture.askLater(query, 0);
    assertThat(fixture.world.runUntil(() -> !answers.isEmpty(), 60 * Micros.SECOND)).isTrue();
    return answers.get(0);
  }

  private void check(Result result) {
    if (result.stage() != Stage.PROVISIONAL) {
      assertThat(result.totals()).isEqualTo(oracle.totals(result.key(), result.window()));
    }
    if (result.stage() == Stage.FINAL) {
      assertThat(result.pairs())
          .isEqualTo(
              Oracle.tally(oracle.pairs(result.key(), result.window()), result.pairs().digest()));
    }
  }

  @SafeVarargs
  private <T> T oneOf(T... values) {
    return values[random.nextInt(values.length)];
  }

  private <T> T oneOf(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
