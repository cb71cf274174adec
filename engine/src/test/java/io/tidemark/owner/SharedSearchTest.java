package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.steady;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Kind;
import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many look-ups of old events at once, as from a producer that is back after an outage. */
class SharedSearchTest {
  private int reads;
  private final OwnerFixture fixture =
      new OwnerFixture(
          1, Settings.DEFAULTS, 64 << 20, steady(300, 2), host -> counting(Host.class, host));

  @Test
  void lookUpsThatWaitTogetherReadTheArchiveTogether() {
    fixture.settle(ms(300_000));
    reads = 0;
    fixture.ask(find("absent", 100_000), Answer.NotFound.class);
    int readsForOne = reads;

    reads = 0;
    List<Answer> answers =
        askTogether(IntStream.range(0, 500).mapToObj(n -> find("x" + n, 100_000 + 5 * n)).toList());

    assertThat(answers).hasSize(500).hasOnlyElementsOfType(Answer.NotFound.class);
    assertThat(reads).isBetween(1, 3 * readsForOne);
  }

  @Test
  void eachGetsTheAnswerThatItWouldHaveGotAlone() {
    fixture.removedBefore = ms(10_000);
    fixture.settle(ms(300_000));
    List<Query> queries = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      int number = fixture.random.nextInt(600);
      long offsetMillis = List.of(0, 30_000, 30_001, -30_000, -30_001, 12_345).get(i % 6);
      queries.add(find("a" + number, number * 500L + offsetMillis));
    }
    List<Answer> alone = queries.stream().map(query -> fixture.ask(query, 0)).toList();

    assertThat(askTogether(queries)).isEqualTo(alone);
    assertThat(alone)
        .hasAtLeastOneElementOfType(Answer.Found.class)
        .hasAtLeastOneElementOfType(Answer.NotFound.class)
        .hasAtLeastOneElementOfType(Answer.Missing.class);
  }

  /** The simulated disk charges nothing for a read, so their number stands for the time. */
  @Test
  void aFewSavedEventsAreFoundNoSlowerTogetherThanOneAfterAnother() {
    fixture.settle(ms(300_000));
    List<Query> queries = List.of(find("a200", 100_000), find("a260", 130_000));
    // The first read of a file also loads its index.
    queries.forEach(query -> fixture.ask(query, Answer.Found.class));
    reads = 0;
    assertThat(askTogether(queries)).hasSize(2).hasOnlyElementsOfType(Answer.Found.class);
    int readsTogether = reads;

    reads = 0;
    queries.forEach(query -> fixture.ask(query, Answer.Found.class));

    assertThat(readsTogether).isLessThanOrEqualTo(reads);
  }

  /** Counting their pairs takes so long that all have been found before the first is answered. */
  @Test
  void aLateStreamTakesTurnsWithLookUpsOfTheSameToken() {
    fixture.settle(ms(300_000));
    int partition = fixture.partitionOf(KEY);
    Runnable goOn = fixture.machine.disk().stall("owner-query-" + partition);
    List<Answer> answers = new ArrayList<>();
    for (int n = 200; n < 300; n++) {
      fixture.owner.ask(find("a" + n, 500L * n), "reader", 0, answers::add);
    }
    fixture.world.runFor(Micros.SECOND);
    Query finals = new Query.Finals(partition, ms(100_000), Stage.FINAL, KeyFilter.ALL);
    fixture.owner.ask(finals, "reader", 0, answers::add);

    goOn.run();
    fixture.world.runFor(5 * Micros.SECOND);

    assertThat(answers).hasSize(101).filteredOn(Answer.Found.class::isInstance).hasSize(100);
    long ahead = answers.stream().takeWhile(Answer.Found.class::isInstance).count();
    assertThat(ahead).isLessThanOrEqualTo(2 * SizeLimit.QUERY_JOBS_BY_TOKEN.usual());
  }

  @Test
  void aSavedEventCostsAFewWindowsAndNotTwoHorizons() {
    fixture.settle(ms(300_000));
    reads = 0;
    fixture.ask(find("absent", 100_000), Answer.NotFound.class);
    int readsForAll = reads;

    reads = 0;
    fixture.ask(find("a200", 100_000), Answer.Found.class);

    assertThat(reads).isLessThan(readsForAll / 5);
  }

  @Test
  void aLookUpThatIsAskedAgainGoesOnWhereItWasWithdrawn() {
    fixture.settle(ms(300_000));
    reads = 0;
    fixture.ask(find("absent", 100_000), Answer.NotFound.class);
    int readsForAll = reads;
    // Its first job has read all but the last window when the reader leaves.
    List<Answer> first = fixture.askLater(find("other", 99_000), 0);
    Cancellable asked = fixture.owner.ask(find("late", 100_000), "reader", 0, answer -> {});
    fixture.world.runUntil(() -> !first.isEmpty(), Micros.SECOND);
    asked.cancel();

    reads = 0;
    fixture.ask(find("late", 100_000), Answer.NotFound.class);

    assertThat(reads).isLessThan(readsForAll / 5);
  }

  @Test
  void lookUpsBeyondWhatIsAnsweredInTimeAreRefusedAtOnce() {
    fixture.settle(ms(300_000));
    fixture.machine.disk().setDelay(8 * Micros.MILLI);
    List<Long> foundAfterMicros = new ArrayList<>();
    List<Long> refusedAfterMicros = new ArrayList<>();
    Runnable lookUp =
        () -> {
          int n = 200 + fixture.random.nextInt(100);
          long askedAt = fixture.world.nowMicros();
          fixture.owner.ask(
              find("a" + n, 500L * n),
              "reader",
              0,
              answer ->
                  (answer.equals(Query.FindEvent.BUSY) ? refusedAfterMicros : foundAfterMicros)
                      .add(fixture.world.nowMicros() - askedAt));
        };

    fixture.world.loop().every(2 * Micros.MILLI, lookUp);
    fixture.world.runFor(15 * Micros.SECOND);

    assertThat(foundAfterMicros)
        .hasSizeGreaterThan(1_000)
        .allMatch(took -> took < 4 * Micros.SECOND);
    assertThat(refusedAfterMicros).isNotEmpty().allMatch(took -> took < 10 * Micros.MILLI);
  }

  private Query find(String id, long sentMillis) {
    return new Query.FindEvent(
        fixture.partitionOf(KEY), KEY, Kind.AUTHORIZATION, id, ms(sentMillis));
  }

  private List<Answer> askTogether(List<Query> queries) {
    List<List<Answer>> answers = queries.stream().map(one -> fixture.askLater(one, 0)).toList();
    fixture.world.runUntil(() -> answers.stream().noneMatch(List::isEmpty), 60 * Micros.SECOND);
    return answers.stream().flatMap(List::stream).toList();
  }

  /** Counts the reads of all files that are reached through it. */
  private <T> T counting(Class<T> type, Object real) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, arguments) -> {
              reads += method.getName().equals("read") ? 1 : 0;
              try {
                return wrap(method.invoke(real, arguments));
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  private Object wrap(Object value) {
    if (value instanceof Optional<?> optional) {
      return optional.map(this::wrap);
    }
    if (value instanceof Disk) {
      return counting(Disk.class, value);
    }
    return value instanceof Disk.File ? counting(Disk.File.class, value) : value;
  }
}
