package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.host.Disk;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.Archive;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An owner that keeps its finals in parts answers just as one that keeps them in one block. */
class FinalsInPartsTest {
  private static final Settings SETTINGS = Settings.of(Map.of("partitions", "1"));
  private static final long ROOMY = 64 << 20;

  /** A window's totals then lack keys, and most parts wait in a spill file. */
  private static final long CRAMPED = 64 << 10;

  private static final long DISK_RESERVE_BYTES = 64 << 20;
  private static final int KEYS = 2_500;
  private static final long END = ms(3_000);

  @Test
  void soItDoesWhenItCountsThemInRounds() throws IOException {
    soItDoesAtEachStage(CRAMPED, 3_000, 20_000);
  }

  @Tag("slow")
  @ParameterizedTest
  @CsvSource({
    "65536, 1, 5000",
    "65536, 20000, 5000",
    "65536, 500, 16777216",
    "67108864, 1, 16777216",
    "67108864, 700, 700",
    "67108864, 20000, 5000"
  })
  void soItDoesAtEachStage(long budget, int partBytes, int pageBytes) throws IOException {
    List<Event> events = events(partBytes, KEYS);
    List<Object> expected = answers(inOneBlock(events, pageBytes));
    OwnerFixture fixture = owner(2, budget, events, partBytes, pageBytes);

    // The last window can't be stored yet, so its parts are in memory or spilled.
    fixture.settle(ms(0), END);
    fixture.feed().deliver(ms(2_500), END, 1);
    List<Answer> waited = fixture.askLater(new Query.KeyResult(0, key(7), ms(1_000)), END);
    assertThat(fixture.world.runUntil(() -> !waited.isEmpty(), END)).isTrue();
    fixture.machine.disk().fill(0);
    fixture.settle(ms(2_500), END);
    assertThat(answers(fixture)).isEqualTo(expected);

    fixture.machine.disk().fill(Long.MAX_VALUE / 2);
    fixture.settle(ms(2_500), END);
    fixture.settle(ms(2_500), END);
    assertThat(answers(fixture)).isEqualTo(expected);

    fixture.settle(ms(200_000));
    fixture.settle(ms(220_000));
    assertThat(fixture.machine.disk().list("spill")).isEmpty();
    fixture.machine.crash();
    fixture.machine.start();
    fixture.settle(ms(220_000));
    assertThat(answers(fixture)).isEqualTo(expected);
    assertThat(storedParts(fixture)).isGreaterThan(1);
  }

  @Test
  void aPageOfOneResultIsNotTakenForTheLast() {
    List<Event> events = events(1, 30);
    OwnerFixture fixture = owner(2, ROOMY, events, 1, 1);
    fixture.settle(END);

    assertThat(answers(fixture)).isEqualTo(answers(inOneBlock(events, 1)));
  }

  /** With one window for each round trip, a distant reader of short windows would fall behind. */
  @Test
  void anAnswerHasAsManyWindowsAsFit() {
    List<Event> events = events(1, 30);
    OwnerFixture fixture = owner(2, ROOMY, events, 1, 20_000);
    fixture.settle(END);

    Answer.Blocks answer =
        fixture.ask(new Query.Finals(0, ms(0), Stage.FINAL, KeyFilter.ALL), Answer.Blocks.class);
    assertThat(answer.blocks()).extracting(ResultBlock::window).containsExactly(ms(0), ms(1_000));
    assertThat(answer.nextMicros()).isGreaterThanOrEqualTo(ms(2_000));
  }

  /** There are then more keys than borders between their ranges. */
  @Test
  @Tag("slow")
  void soItDoesWithVeryManyKeys() {
    List<Event> events = events(1, 60_000);
    OwnerFixture fixture = owner(2, 4 << 20, events, 50_000, 300_000);
    fixture.settle(END);
    fixture.settle(END);

    assertThat(answers(fixture)).isEqualTo(answers(inOneBlock(events, 300_000)));
  }

  @Test
  @Tag("slow")
  void soItDoesWhateverTheDiskDoesMeanwhile() {
    List<Event> events = events(1, KEYS);
    List<Object> expected = answers(inOneBlock(events, 20_000));
    for (int seed = 0; seed < 60; seed++) {
      OwnerFixture fixture = owner(seed, CRAMPED, events, 3_000, 20_000);
      SimulatedDisk disk = fixture.machine.disk();
      fixture.settle(ms(0), END);
      fixture.feed().deliver(END, END, 1);
      for (int fault = 0; fault < 3; fault++) {
        fixture.world.runFor(fixture.random.nextLong(1L << fixture.random.nextInt(12, 20)));
        switch (seed % 3) {
          case 0 -> disk.refuseCall(1 + fixture.random.nextInt(30));
          case 1 -> {
            disk.fill(0);
            fixture.world.runFor(fixture.random.nextLong(2 * Micros.SECOND));
            disk.fill(Long.MAX_VALUE / 2);
          }
          default -> {
            fixture.machine.crash();
            fixture.machine.start();
            fixture.feed().deliver(END, END, 1);
          }
        }
      }
      fixture.settle(END);
      disk.refuseCall(0);
      fixture.machine.start();
      fixture.settle(END);
      fixture.settle(ms(20_000));

      assertThat(answers(fixture)).as("seed %d", seed).isEqualTo(expected);
    }
  }

  /** The keys that are dealt out into piles then fit not at all, in part, or only just. */
  @Test
  @Tag("slow")
  void soItDoesOnADiskThatIsNearlyFull() throws IOException {
    List<Event> events = events(1, KEYS);
    List<Object> expected = answers(inOneBlock(events, 20_000));
    for (int roomBytes = -1; roomBytes < 400_000; roomBytes += 20_000) {
      OwnerFixture fixture = owner(2, CRAMPED, events, 3_000, 20_000);
      fixture.settle(ms(0), END);
      fixture.machine.disk().fill(DISK_RESERVE_BYTES + roomBytes);
      fixture.feed().deliver(END, END, 1);
      fixture.world.runFor(5 * Micros.SECOND);
      fixture.machine.disk().fill(Long.MAX_VALUE / 2);
      fixture.settle(END);
      fixture.settle(ms(200_000));
      fixture.settle(ms(220_000));

      assertThat(answers(fixture)).as("%d bytes of room", roomBytes).isEqualTo(expected);
      assertThat(fixture.machine.disk().list("spill")).isEmpty();
    }
  }

  @Test
  void aDamagedPartIsNotAnsweredFromAndIsComputedAgain() throws IOException {
    List<Event> events = events(1, 300);
    OwnerFixture fixture = owner(2, ROOMY, events, 500, 20_000);
    fixture.settle(ms(200_000));
    fixture.settle(ms(220_000));
    SimulatedDisk disk = fixture.machine.disk();
    String segment =
        disk.paths().stream()
            .filter(path -> path.startsWith("history/archive-0"))
            .max(Comparator.comparingLong(disk::size))
            .orElseThrow();
    byte[] bytes = new byte[(int) disk.size(segment)];
    try (Disk.File file = disk.open(segment)) {
      file.read(0, bytes, 0, bytes.length);
    }
    // Parts follow the pages, and no part ends with this key, so the record does not name it.
    String lowest =
        fixture.finals(END).stream()
            .filter(one -> one.window() == ms(1_000))
            .map(Result::key)
            .sorted()
            .findFirst()
            .orElseThrow();
    disk.corrupt(
        segment,
        new String(bytes, StandardCharsets.ISO_8859_1)
            .lastIndexOf((char) lowest.length() + lowest));

    assertThat(fixture.ask(new Query.KeyResult(0, lowest, ms(1_000)), 0))
        .isInstanceOf(Answer.Unavailable.class);
    fixture.fillGaps(ms(220_000));
    assertThat(answers(fixture)).isEqualTo(answers(inOneBlock(events, 20_000)));
  }

  private static OwnerFixture owner(
      long seed, long budget, List<Event> events, int partBytes, int pageBytes) {
    OwnerFixture fixture = new OwnerFixture(seed, SETTINGS, budget, events);
    fixture.machine.setTuning(
        size ->
            switch (size) {
              case FINALS_PART_BYTES -> partBytes;
              case RESULT_PAGE_BYTES -> pageBytes;
              default -> size.usual();
            });
    return fixture;
  }

  private static OwnerFixture inOneBlock(List<Event> events, int pageBytes) {
    OwnerFixture fixture = owner(1, ROOMY, events, SizeLimit.FINALS_PART_BYTES.usual(), pageBytes);
    fixture.settle(END);
    return fixture;
  }

  /** Two windows, with pairs, repeats, stamps across their edge, and keys that begin others. */
  private static List<Event> events(long seed, int keys) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 3 * keys; i++) {
      String key = key(random.nextInt(keys));
      String id = "e" + random.nextInt(4);
      long earliest = ms(random.nextInt(980, 1_020));
      Event event =
          random.nextInt(3) == 0
              ? Event.signal(id, key)
              : Event.authorization(id, key, random.nextInt(-50, 100));
      events.add(event.withStamp(new Stamp(earliest, earliest + ms(random.nextInt(15)) - ms(0))));
    }
    return events;
  }

  private static String key(int number) {
    return "m" + number + "x".repeat(number % 5 == 0 ? 50 : 0);
  }

  /** All that readers can learn of the two windows' finals. */
  private static List<Object> answers(OwnerFixture fixture) {
    List<String> named = new ArrayList<>(List.of("a", "m", "m1x", "z"));
    IntStream.range(0, 40).forEach(n -> named.add(key(n * n)));
    List<Object> seen = new ArrayList<>();
    for (long window : List.of(ms(0), ms(1_000))) {
      for (KeyFilter keys :
          List.of(KeyFilter.ALL, new KeyFilter(1, 20, List.of(key(3))), KeyFilter.only(named))) {
        for (String after = ""; after != null; ) {
          Answer.Page page = fixture.ask(new Query.Page(0, window, keys, after), Answer.Page.class);
          seen.add(page.block().toList());
          after = page.next();
        }
        seen.add(first(fixture.ask(new Query.Finals(0, window, Stage.FINAL, keys), 0), window));
      }
      seen.add(first(fixture.ask(new Query.Window(0, window), 0), window));
      named.forEach(key -> seen.add(fixture.result(key, window)));
      seen.add(
          fixture.ask(new Query.Digest(0, window, window + 1), Answer.Digest.class).checksum());
    }
    return seen;
  }

  private static Object first(Answer answer, long window) {
    if (answer instanceof Answer.Blocks blocks) {
      assertThat(blocks.nextMicros()).isGreaterThan(window);
      return blocks.blocks().stream()
          .filter(block -> block.window() == window)
          .flatMap(block -> block.toList().stream())
          .sorted(Comparator.comparing(Result::key))
          .toList();
    }
    assertThat(answer).isInstanceOf(Answer.Large.class);
    return answer;
  }

  @Test
  void theKeysWithOnlyRepeatsInAWindowAreFoundPageByPage() {
    List<Event> events = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int key = 0; key < 6_000; key++) {
      Event first = Event.signal("s", key(key));
      events.add(first.withStamp(new Stamp(ms(1), ms(1))));
      events.add(first.withStamp(new Stamp(ms(1_900), ms(2_100))));
      if (key % 2 == 0) {
        events.add(Event.signal("t", key(key)).withStamp(new Stamp(ms(1_500), ms(1_500))));
      } else {
        expected.add(ms(1_000) + key(key));
      }
      expected.add(ms(2_000) + key(key));
    }
    OwnerFixture fixture = owner(2, ROOMY, events, 20_000, 20_000);
    fixture.settle(ms(4_500));

    List<String> found = new ArrayList<>();
    String after = "";
    for (long from = ms(0); from < END; ) {
      var page =
          fixture.ask(new Query.Vanished(0, from, END, KeyFilter.ALL, after), Answer.Page.class);
      page.block().toList().forEach(zeros -> found.add(zeros.window() + zeros.key()));
      after = page.next() == null ? "" : page.next();
      from = page.block().window() + (after.isEmpty() ? SETTINGS.windowMicros() : 0);
    }
    assertThat(found).isEqualTo(expected.stream().sorted().toList());
  }

  @Test
  void theBusiestKeysAreFoundInAllParts() {
    List<Event> events = new ArrayList<>();
    for (int key = 0; key < 30; key++) {
      for (int i = 0; i <= key * 7 % 30; i++) {
        events.add(Event.signal("s" + i, key(key)).withStamp(new Stamp(ms(1), ms(1))));
      }
    }
    OwnerFixture fixture = owner(2, ROOMY, events, 50, 20_000);
    fixture.settle(ms(1_500));

    assertThat(fixture.ask(new Query.Busiest(0, 3), Answer.Blocks.class).blocks().get(0).toList())
        .extracting(result -> result.totals().signals())
        .containsExactlyInAnyOrder(30L, 29L, 28L);
  }

  @Test
  void theBusiestKeysOfAnEarlierWindowCanBeAskedFor() {
    OwnerFixture fixture = new OwnerFixture(EventFixtures.steady(10, 4));
    fixture.settle(ms(8_500));
    fixture.owner.removeBefore(ms(2_000));
    int partition = fixture.partitionOf(EventFixtures.KEY);

    for (long until : List.of(ms(5_000), ms(5_999), ms(20_000))) {
      var answer = fixture.ask(new Query.Busiest(partition, 3, until), Answer.Blocks.class);
      assertThat(answer.blocks().get(0).toList())
          .extracting(Result::window)
          .containsExactly(until < ms(8_000) ? ms(4_000) : ms(7_000));
    }
    fixture.ask(new Query.Busiest(partition, 3, ms(2_000)), Answer.Removed.class);
    fixture.ask(new Query.Busiest(partition, 3, Long.MIN_VALUE), Answer.Removed.class);
  }

  private static int storedParts(OwnerFixture fixture) throws IOException {
    SimulatedDisk disk = fixture.machine.disk().snapshot();
    try (Archive archive =
        new Archive(Catalog.open(disk, SeriesId.archive(0)), SETTINGS, TableHash.UNSEEDED)) {
      return archive.finals(ms(1_000)).parts().size();
    }
  }
}
