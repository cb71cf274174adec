package io.tidemark.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.result.Result;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditReplayTest {
  private static final long START = 1_800_000_000L * Micros.SECOND;
  private static final long[] TIMES = {
    0,
    5_000,
    10_000,
    20_000,
    490_000,
    740_000,
    990_000,
    1_000_000,
    1_250_000,
    60_000_000,
    120_000_000
  };
  private static final long[] WIDTHS = {0, 1, 5_000, 10_000, 20_000, 200_000, 499_999, 500_000};

  private static final Schema SCHEMA =
      new Schema(
          1,
          List.of(new Field("card", Field.Type.STRING), new Field("score", Field.Type.BIGINT)),
          List.of(),
          0,
          0);

  @TempDir Path folder;

  /** The budget is so small that the sorts need more than one pass, and pairs several slices. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesTheReferenceOnAndBesideEveryBoundary(boolean matchDevice) throws Exception {
    AuditReplay replay = replay(Settings.of(Map.of("match_device", "" + matchDevice)), 1_000);
    StringBuilder records = new StringBuilder();
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 6_000; i++) {
      Event copy = anyCopy(random);
      add(replay, copy);
      records.append(new Ndjson(SCHEMA::named).record(copy));
    }
    List<String> lines = new ArrayList<>();
    replay.run(WindowSpan.ALL, true, result -> lines.add(Ndjson.result(result).strip()));

    Path file = Files.writeString(folder.resolve("records.ndjson"), records);
    assertThat(lines)
        .hasSizeGreaterThan(100)
        .containsExactlyInAnyOrderElementsOf(
            matchDevice
                ? ReferenceProgram.results(file, "--match-device")
                : ReferenceProgram.results(file));
  }

  @Test
  void namesEachCopyThatDiffersFromTheOneThatCounts() throws Exception {
    AuditReplay replay = replay(Settings.DEFAULTS, 1 << 20);
    for (Event copy :
        List.of(
            payment("corrected", 5_000, 0),
            payment("corrected", 6_000, 1),
            payment("corrected", 5_000, 2),
            payment("reversed", 5_000, 0),
            payment("reversed", -5_000, 0),
            payment("moved", 1, 0),
            payment("moved", 1, 1).withDevice("phone"),
            payment("resent", 1, 0),
            payment("resent", 1, 1),
            payment("used-again", 1, 0),
            payment("used-again", 2, 61))) {
      add(replay, copy);
    }
    AuditFindings findings = new AuditFindings();

    replay.run(
        WindowSpan.ALL,
        true,
        new WindowSink() {
          @Override
          public void conflict(Conflict conflict) {
            findings.conflict(conflict);
          }

          @Override
          public void result(Result result) {}
        });

    AuditReport report = findings.report(0, 0, 0, 0, List.of());
    assertThat(report.ok()).isTrue();
    assertThat(report.conflictingCopies()).isEqualTo(3);
    assertThat(report.conflicts())
        .map(one -> one.id() + " " + one.counted().amount() + " " + one.ignored().amount())
        .containsExactly("reversed -5000 5000", "corrected 5000 6000", "moved 1 1");
  }

  /** Their saved bytes would sort otherwise. */
  @Test
  void addedFieldsBreakTiesByTheirValues() throws IOException {
    List<List<@Nullable Object>> ordered =
        List.of(
            List.of(),
            Arrays.asList(null, -200L),
            Arrays.asList(null, 1L),
            List.of(""),
            List.of("a"),
            List.of("a", 0L),
            List.of("a\0"),
            List.of("aa"),
            List.of("b"),
            List.of("\u00e9"));
    for (int i = 1; i < ordered.size(); i++) {
      Event first = payment("a", 1, 0).withFields(ordered.get(i - 1));
      Recording found =
          inRounds(
              Settings.DEFAULTS,
              List.of(first.withFields(ordered.get(i)), first),
              1_000 * Micros.SECOND);

      assertThat(found.given).filteredOn(Event.class::isInstance).containsExactly(first);
      assertThat(found.conflicts).hasSize(1);
    }
    assertThat(
            new Ndjson(SCHEMA::named)
                .record(payment("a", 1, 0).withDevice("d").withFields(List.of("c\n", 7L))))
        .contains("\"device\": \"d\", \"card\": \"c\\n\", \"score\": 7, \"earliest\"");
  }

  private static Event payment(String id, long cents, int second) {
    long time = START + second * Micros.SECOND;
    return Event.authorization(id, "m", cents).withStamp(new Stamp(time, time));
  }

  @Test
  void aSignalThatCanPairIntoThousandsOfWindowsIsNotFiledForEach() throws Exception {
    Settings settings = Settings.of(Map.of("window", "10ms", "within", "10s"));
    AuditReplay replay = replay(settings, 1 << 20);
    for (int i = 0; i < 200; i++) {
      Stamp stamp = new Stamp(START + i * Micros.SECOND, START + i * Micros.SECOND);
      add(replay, Event.signal("s" + i, "m").withStamp(stamp));
      add(replay, Event.authorization("a" + i, "m", 1).withStamp(stamp));
    }
    List<Long> pairs = new ArrayList<>();
    replay.run(
        WindowSpan.ALL,
        true,
        result -> {
          assertThat(folder).as("so few events fit in memory").isEmptyDirectory();
          pairs.add(result.pairs().certain());
        });

    assertThat(pairs).hasSize(200).startsWith(11L, 12L).endsWith(12L, 11L);
    assertThat(pairs.subList(10, 190)).containsOnly(21L);
  }

  /**
   * Keys are so few that pairs are counted by sorting, and ids so few that repeats outlast rounds.
   */
  @ParameterizedTest
  @ValueSource(strings = {"1s", "100ms"})
  void roundsGiveWhatOneDoesAndWhatTheReferenceDoes(String window) throws Exception {
    Settings settings = Settings.of(Map.of("window", window));
    SplittableRandom random = new SplittableRandom(2);
    List<Event> copies = new ArrayList<>();
    for (int i = 0; i < 4_000; i++) {
      String id = "e" + (i % 10 == 0 ? random.nextInt(8) : i);
      String key = "m" + random.nextInt(2);
      long earliest =
          START
              + random.nextInt(15) * 29 * Micros.SECOND
              + random.nextInt(-20, 60) * 5_000L
              + random.nextInt(-1, 2);
      Event event =
          random.nextBoolean()
              ? Event.signal(id, key)
              : Event.authorization(id, key, random.nextInt(3));
      copies.add(
          event.withStamp(new Stamp(earliest, earliest + WIDTHS[random.nextInt(WIDTHS.length)])));
    }

    Recording whole = inRounds(settings, copies, 1_000 * Micros.SECOND);
    Recording rounds = inRounds(settings, copies, 14_550_000);

    assertThat(rounds.given).isEqualTo(whole.given);
    assertThat(rounds.conflicts)
        .hasSizeGreaterThan(50)
        .containsExactlyInAnyOrderElementsOf(whole.conflicts);
    List<Result> results =
        whole.given.stream().filter(Result.class::isInstance).map(Result.class::cast).toList();
    assertThat(whole.given)
        .filteredOn(Event.class::isInstance)
        .hasSize(
            results.stream()
                .mapToInt(one -> (int) (one.totals().count() + one.totals().signals()))
                .sum());
    if (window.equals("1s")) {
      Ndjson format = new Ndjson(SCHEMA::named);
      Path file =
          Files.write(
              folder.resolve("records.ndjson"), copies.stream().map(format::record).toList());
      assertThat(results)
          .map(result -> Ndjson.result(result).strip())
          .containsExactlyInAnyOrderElementsOf(ReferenceProgram.results(file));
    }
  }

  private Recording inRounds(Settings settings, List<Event> copies, long roundMicros)
      throws IOException {
    AuditReplay replay = replay(settings, 1 << 20);
    Recording recording = new Recording(settings);
    List<Event> left = new ArrayList<>(copies);
    for (long from = START - Micros.SECOND;
        from < START + 500 * Micros.SECOND;
        from += roundMicros) {
      WindowSpan round = new WindowSpan(from, from + roundMicros);
      for (var each = left.iterator(); each.hasNext(); ) {
        Event copy = each.next();
        if (copy.savedStamp().earliest() < round.deciding(settings).toMicros()) {
          add(replay, copy);
          each.remove();
        }
      }
      replay.run(round, false, recording);
    }
    return recording;
  }

  private static final class Recording implements WindowSink {
    private final Settings settings;
    private final List<Object> given = new ArrayList<>();
    private final List<Conflict> conflicts = new ArrayList<>();
    private long window;

    Recording(Settings settings) {
      this.settings = settings;
    }

    @Override
    public boolean takesEvents() {
      return true;
    }

    @Override
    public void begin(long next, LoggedCopies copies) {
      assertThat(next).isGreaterThan(window);
      window = next;
      given.add(copies.fingerprint());
    }

    @Override
    public void counted(Event event) {
      assertThat(event.savedStamp().window(settings.windowMicros())).isEqualTo(window);
      given.add(event);
    }

    @Override
    public void result(Result result) {
      assertThat(result.window()).isEqualTo(window);
      given.add(result);
    }

    @Override
    public void conflict(Conflict conflict) {
      conflicts.add(conflict);
    }
  }

  private AuditReplay replay(Settings settings, long budgetBytes) {
    return new AuditReplay(settings, SCHEMA::named, folder, budgetBytes);
  }

  private static void add(AuditReplay replay, Event copy) throws IOException {
    EventColumns page = new EventColumns();
    page.add(copy);
    WireWriter row = new WireWriter();
    CopyRow.write(page, 0, row);
    replay.add(row.array(), 0, row.size());
  }

  private static Event anyCopy(SplittableRandom random) {
    String id = "e" + random.nextInt(60);
    String key = "m\"\\/" + random.nextInt(40);
    long earliest = START + TIMES[random.nextInt(TIMES.length)] + random.nextInt(-1, 2);
    Event event =
        random.nextBoolean()
            ? Event.signal(id, key)
            : Event.authorization(id, key, random.nextInt(-300, 900));
    return event
        .withStamp(new Stamp(earliest, earliest + WIDTHS[random.nextInt(WIDTHS.length)]))
        .withDevice(random.nextBoolean() ? null : "d" + random.nextInt(2));
  }
}
