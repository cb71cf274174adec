package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.SizeLimit;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Pair;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What reads make an owner hold and do is bounded, and ends when their readers have gone. */
class CostlyReadsTest {
  private static final Settings ONE_PARTITION = Settings.of(Map.of("partitions", "1"));
  private static final int DEVICES = 30_000;
  private static final Query.Pairs SPARSE_PAIRS =
      new Query.Pairs(0, "m", ms(0), Grade.POSSIBLE, null, null, 3);

  private long fileReads;
  private Runnable onRead = () -> {};
  private Runnable onLargeRead = () -> {};

  @Test
  void readsOfAnOpenWindowThatWaitHoldNoCopyOfIt() {
    int keys = 20_000;
    List<Event> events =
        IntStream.range(0, keys).mapToObj(n -> at(ms(1), Event.signal("s", "m" + n))).toList();
    OwnerFixture fixture = new OwnerFixture(1, ONE_PARTITION, 8 << 20, events);
    fixture.settle(ms(500));
    Runnable goOn = stallReads(fixture);
    long before = ReachableBytes.inArrays(fixture);

    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      Query query =
          i % 2 == 0 ? new Query.Window(0, ms(0)) : new Query.Changes(0, 0, KeyFilter.ALL, true);
      fixture.owner.ask(query, "token" + i % 3, 0, answers::add);
    }
    fixture.world.runFor(Micros.SECOND);
    assertThat(ReachableBytes.inArrays(fixture) - before).isLessThan(keys * 20);

    goOn.run();
    fixture.world.runFor(5 * Micros.SECOND);
    assertThat(answers)
        .hasSize(12)
        .allSatisfy(answer -> assertThat(blocksOf(answer).get(0).toList()).hasSize(keys));
  }

  @ParameterizedTest
  @ValueSource(strings = {"list", "page", "stream"})
  void readsOfALargeStoredWindowMakeTheirAnswersOneAtATimeWithinTheBudget(String kind) {
    int keys = 20_000;
    List<Event> events =
        IntStream.range(0, keys)
            .mapToObj(n -> at(ms(1), Event.signal("s", "m".repeat(40) + n)))
            .toList();
    OwnerFixture fixture = new OwnerFixture(1, ONE_PARTITION, 8 << 20, events);
    fixture.settle(ms(60_000));
    fixture.settle(ms(120_000));
    Runnable goOn = fixture.machine.disk().stall("owner-long_query-0");
    Query query =
        switch (kind) {
          case "list" -> new Query.Window(0, ms(0));
          case "page" -> new Query.Page(0, ms(0), KeyFilter.ALL, "");
          default -> new Query.Finals(0, ms(0), Stage.FINAL, KeyFilter.ALL);
        };

    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      fixture.owner.ask(query, "token" + i % 3, 0, answers::add);
    }
    fixture.world.runFor(Micros.SECOND);
    MemoryBudget memory = fixture.machine.host().memory();
    assertThat(answers.size()).as("answers for which nothing was claimed").isZero();
    assertThat(memory.heldBytes(MemoryBudget.Use.WORK)).isBetween(keys * 40L, keys * 40L * 6);

    goOn.run();
    fixture.world.runFor(5 * Micros.SECOND);
    assertThat(answers)
        .hasSize(12)
        .allSatisfy(answer -> assertThat(blocksOf(answer).get(0).toList()).hasSize(keys));
    assertThat(memory.heldBytes(MemoryBudget.Use.WORK)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "totals", "busiest", "stream of a key", "events", "list"})
  void noReadTakesALargeWindowFromTheDiskBeforeItHasClaimedRoom(String kind) {
    String key = "0" + "m".repeat(200);
    List<Event> events =
        IntStream.range(0, 5_000)
            .mapToObj(n -> at(ms(1), Event.signal("s", n + "m".repeat(200))))
            .toList();
    OwnerFixture fixture = new OwnerFixture(1, ONE_PARTITION, 8 << 20, events, this::countingReads);
    fixture.settle(ms(60_000));
    fixture.settle(ms(120_000));
    MemoryBudget memory = fixture.machine.host().memory();
    List<Long> claimedAtLargeReads = new ArrayList<>();
    onLargeRead = () -> claimedAtLargeReads.add(memory.heldBytes(MemoryBudget.Use.WORK));
    Query query =
        switch (kind) {
          case "key" -> new Query.KeyResult(0, key, ms(0));
          case "totals" -> new Query.RecentTotals(0, List.of(key), ms(0), 1);
          case "busiest" -> new Query.Busiest(0, 3, ms(1_000));
          case "events" -> new Query.Events(0, key, ms(0), 1);
          case "list" -> new Query.Window(0, ms(0));
          default -> new Query.Finals(0, ms(0), Stage.FINAL, KeyFilter.only(List.of(key)));
        };

    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      fixture.owner.ask(query, "token" + i, 0, answers::add);
    }
    fixture.world.runFor(Micros.SECOND);

    assertThat(answers).hasSize(4).noneMatch(Answer.Unavailable.class::isInstance);
    assertThat(claimedAtLargeReads)
        .isNotEmpty()
        .allSatisfy(
            bytes ->
                assertThat(bytes)
                    .as("one short read's copies, and a long one's")
                    .isBetween(3L << 20, 15L << 20));
    assertThat(memory.heldBytes(MemoryBudget.Use.WORK)).isZero();
  }

  @Test
  void aCountFromPagesIsChargedForItsKeys() {
    List<Event> events =
        IntStream.range(0, 20_000)
            .mapToObj(n -> n + "m".repeat(240))
            .map(name -> at(ms(1), Event.signal("s", name).withDevice(name)))
            .toList();
    OwnerFixture fixture = new OwnerFixture(1, ONE_PARTITION, 8 << 20, events, this::countingReads);
    fixture.settle(ms(0), ms(1));
    MemoryBudget memory = fixture.machine.host().memory();
    List<Long> chargedAtReads = new ArrayList<>();
    onRead = () -> chargedAtReads.add(memory.heldBytes(MemoryBudget.Use.WORK));

    fixture.settle(ms(60_000));

    assertThat(chargedAtReads.stream().max(Long::compare).orElseThrow()).isGreaterThan(1L << 20);
  }

  @Test
  void pagesThatAreEvictedDuringASlowReadAreFreed() {
    List<Event> events =
        IntStream.range(0, 40_000)
            .mapToObj(n -> at(ms(n / 2), Event.signal("s" + n, "m")))
            .toList();
    OwnerFixture fixture = new OwnerFixture(1, ONE_PARTITION, 64 << 20, events);
    fixture.settle(ms(0));
    stallReads(fixture);
    fixture.askLater(new Query.Window(0, ms(-1_000)), 0);

    for (int second = 1; second <= 30; second++) {
      fixture.settle(ms(1_000 * second));
    }

    long pages = ReachableBytes.sum(fixture, each -> each instanceof EventPage ? 1 : 0);
    assertThat(pages).as("those of two windows, at most").isLessThan(12);
  }

  @Test
  @Tag("slow")
  void aLongReadHoldsUpNoOtherReaderAndIsStillAnswered() {
    OwnerFixture fixture = withSparsePairs();
    List<Answer> costly = fixture.askLater(SPARSE_PAIRS, 0);
    Runnable goOn = fixture.machine.disk().stall("owner-long_query-0");
    fixture.world.runFor(Micros.SECOND);

    assertThat(fixture.result("m", ms(0)).totals().count()).isEqualTo(DEVICES);
    assertThat(fileReads).as("a short job's pages").isBetween(1L, 700L);
    assertThat(costly).as("the long read waits for its own worker").isEmpty();

    goOn.run();
    fixture.world.runFor(5 * Micros.SECOND);
    List<Pair> first =
        IntStream.of(0, 10_000, 20_000)
            .mapToObj(n -> new Pair("a" + n, "s" + n, Grade.LIKELY))
            .toList();
    assertThat(costly).containsExactly(new Answer.PairPage(true, first, null));
    Query lookUp = new Query.FindEvent(0, "m", Kind.AUTHORIZATION, "a10000", null);
    assertThat(fixture.ask(lookUp, Answer.Found.class).pairs().likely()).isEqualTo(1);
  }

  @Test
  @Tag("slow")
  void aJobStopsWhenItsReaderHasGone() {
    OwnerFixture fixture = withSparsePairs();
    Runnable goOn = stallReads(fixture);
    Cancellable asking = fixture.owner.ask(SPARSE_PAIRS, "reader", 0, answer -> {});
    fixture.world.runFor(Micros.SECOND);

    asking.cancel();
    fixture.world.runFor(Micros.SECOND);
    goOn.run();
    fixture.world.runFor(Micros.SECOND);

    assertThat(fileReads).isLessThan(10);
  }

  @Test
  @Tag("slow")
  void pairsThatAreTooMuchWorkForOnePageComeInShortOnes() {
    OwnerFixture fixture = withSparsePairs();
    fixture.machine.setTuning(size -> size == SizeLimit.PAIR_PAGE_EVENTS ? 400_000 : size.usual());

    List<Pair> pairs = new ArrayList<>();
    String cursor = null;
    do {
      fileReads = 0;
      Query query = new Query.Pairs(0, "m", ms(0), Grade.POSSIBLE, null, cursor, 3);
      Answer.PairPage page = (Answer.PairPage) fixture.ask(query, 60 * Micros.SECOND);
      assertThat(fileReads).isLessThan(1_000);
      pairs.addAll(page.pairs());
      cursor = page.next();
    } while (cursor != null);

    assertThat(pairs).extracting(Pair::authorization).containsExactly("a0", "a10000", "a20000");
  }

  @Test
  void aLongReadLetsGoOfPagesThatAreEvictedMeanwhile() {
    List<Event> events =
        IntStream.range(0, 20_000).mapToObj(n -> at(ms(1), Event.signal("s" + n, "m"))).toList();
    OwnerFixture fixture = new OwnerFixture(1, ONE_PARTITION, 8 << 20, events, this::countingReads);
    fixture.settle(ms(500));
    Runnable goOn = stallReads(fixture);
    List<Answer> answers = fixture.askLater(new Query.Events(0, "m", ms(0), 10_000), 0);
    fixture.world.runFor(Micros.SECOND);
    fixture.settle(ms(10_000));
    fixture.settle(ms(11_000));

    goOn.run();
    fixture.world.runFor(Micros.SECOND);

    // Begun again, it has seen that the window is final.
    assertThat(answers).singleElement().matches(answer -> ((Answer.Events) answer).isFinal());
  }

  @Test
  void pagingThroughEventsWithOneStampReadsTheWindowOnlyAFewTimes() {
    List<Event> events =
        IntStream.range(0, 20_000).mapToObj(n -> at(ms(1), Event.signal("s" + n, "m"))).toList();
    OwnerFixture fixture =
        new OwnerFixture(1, ONE_PARTITION, 64 << 20, events, this::countingReads);
    fixture.settle(ms(100_000));
    fixture.settle(ms(101_000));
    fileReads = 0;
    Query.Events first = new Query.Events(0, "m", ms(0), 100);
    Answer.Events page = fixture.ask(first, Answer.Events.class);
    long readsOfOnePass = fileReads;

    List<Event> listed = new ArrayList<>(page.events());
    while (page.next() != null) {
      page = fixture.ask(first.after(page.next()), Answer.Events.class);
      listed.addAll(page.events());
    }

    assertThat(listed).isEqualTo(events.stream().sorted(Comparator.comparing(Event::id)).toList());
    assertThat(fileReads).as("for 200 pages").isBetween(1L, 5 * readsOfOnePass);
  }

  /** A stored window in which all stamps overlap, but only three devices have a pair. */
  private OwnerFixture withSparsePairs() {
    List<Event> events = new ArrayList<>();
    for (int n = 0; n < DEVICES; n++) {
      Stamp stamp = new Stamp(ms(100) + n, ms(400) + n);
      String device = (n % 10_000 == 0 ? "d" : "other") + n;
      events.add(Event.authorization("a" + n, "m", 1).withDevice("d" + n).withStamp(stamp));
      events.add(Event.signal("s" + n, "m").withDevice(device).withStamp(stamp));
    }
    Settings settings = Settings.of(Map.of("partitions", "1", "match_device", "true"));
    OwnerFixture fixture = new OwnerFixture(1, settings, 64 << 20, events, this::countingReads);
    fixture.settle(ms(10_000));
    fixture.settle(ms(11_000));
    fixture.machine.setMemoryBudget(4 << 20);
    fileReads = 0;
    return fixture;
  }

  private static Runnable stallReads(OwnerFixture fixture) {
    Runnable shortOnes = fixture.machine.disk().stall("owner-query-0");
    Runnable longOnes = fixture.machine.disk().stall("owner-long_query-0");
    return () -> {
      shortOnes.run();
      longOnes.run();
    };
  }

  private static Event at(long timeMicros, Event event) {
    return event.withStamp(new Stamp(timeMicros, timeMicros));
  }

  private static List<ResultBlock> blocksOf(Answer answer) {
    if (answer instanceof Answer.Page page) {
      return List.of(page.block());
    }
    return answer instanceof Answer.Changes changes
        ? changes.blocks()
        : ((Answer.Blocks) answer).blocks();
  }

  private static boolean isLarge(Object argument) {
    return argument instanceof byte[] buffer && buffer.length > 900_000;
  }

  private Host countingReads(Host host) {
    return spy(Host.class, host, this::counted);
  }

  private Object counted(Object value) {
    if (value instanceof Disk disk) {
      return spy(Disk.class, disk, this::counted);
    } else if (value instanceof Disk.File file) {
      return spy(Disk.File.class, file, result -> result);
    }
    return value instanceof Optional<?> optional ? optional.map(this::counted) : value;
  }

  private <T> T spy(Class<T> type, T real, UnaryOperator<Object> onResult) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, args) -> {
              fileReads += method.getName().startsWith("read") ? 1 : 0;
              if (method.getName().equals("read")) {
                onRead.run();
              }
              if (method.getName().equals("read")
                  && Arrays.stream(args).anyMatch(CostlyReadsTest::isLarge)) {
                onLargeRead.run();
              }
              try {
                return onResult.apply(method.invoke(real, args));
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
