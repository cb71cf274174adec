package io.tidemark.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.result.Result;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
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

  @TempDir Path folder;

  /** The budget is so small that the sorts need more than one pass, and pairs several slices. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesTheReferenceOnAndBesideEveryBoundary(boolean matchDevice) throws Exception {
    AuditReplay replay =
        new AuditReplay(
            Settings.of(Map.of("match_device", "" + matchDevice)), WindowSpan.ALL, folder, 1_000);
    StringBuilder records = new StringBuilder();
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 6_000; i++) {
      Event copy = anyCopy(random);
      replay.add(copy);
      records.append(Ndjson.record(copy));
    }
    List<String> lines = new ArrayList<>();
    replay.run(result -> lines.add(Ndjson.result(result).strip()));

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
    AuditReplay replay = new AuditReplay(Settings.DEFAULTS, WindowSpan.ALL, folder, 1 << 20);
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
      replay.add(copy);
    }
    AuditFindings findings = new AuditFindings();

    replay.run(
        new AuditReplay.Sink() {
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

  private static Event payment(String id, long cents, int second) {
    long time = START + second * Micros.SECOND;
    return Event.authorization(id, "m", cents).withStamp(new Stamp(time, time));
  }

  @Test
  void aSignalThatCanPairIntoThousandsOfWindowsIsNotFiledForEach() throws Exception {
    Settings settings = Settings.of(Map.of("window", "10ms", "within", "10s"));
    AuditReplay replay = new AuditReplay(settings, WindowSpan.ALL, folder, 1 << 20);
    for (int i = 0; i < 200; i++) {
      Stamp stamp = new Stamp(START + i * Micros.SECOND, START + i * Micros.SECOND);
      replay.add(Event.signal("s" + i, "m").withStamp(stamp));
      replay.add(Event.authorization("a" + i, "m", 1).withStamp(stamp));
    }
    List<Long> pairs = new ArrayList<>();
    replay.run(
        result -> {
          assertThat(folder).as("so few events fit in memory").isEmptyDirectory();
          pairs.add(result.pairs().certain());
        });

    assertThat(pairs).hasSize(200).startsWith(11L, 12L).endsWith(12L, 11L);
    assertThat(pairs.subList(10, 190)).containsOnly(21L);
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
