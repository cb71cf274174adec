package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.testkit.OldStatements;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The alerts that a simulated cluster's subscribers got, held to its logs. */
@Tag("slow")
class ViewAuditTest {
  private static final long START = World.EPOCH_MICROS;
  private static final WindowSpan MIDDLE = new WindowSpan(START + 12 * SECOND, START + 33 * SECOND);
  private static final String SPEND =
      """
      CREATE OR REPLACE VIEW spend AS SELECT SUM(amount) AS total
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '5' SECONDS))
      WHERE kind = 'authorization' GROUP BY card, window_start, window_end HAVING %s;
      """;
  private static final String CARDS =
      """
      CREATE OR REPLACE VIEW cards AS SELECT COUNT(DISTINCT card) AS n
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '2' SECONDS, INTERVAL '%d' SECONDS))
      GROUP BY till, key, window_start, window_end HAVING n > 3;
      """;

  @TempDir Path folder;
  @TempDir Path files;
  private final Random random = new Random(45);

  /** By the view's id. Earlier subscribers don't add to a new map. */
  private Map<Long, List<ViewResult>> received = new TreeMap<>();

  private BusyCluster cluster;
  private boolean hasSignals;

  /** One view gets another HAVING, and the other starts afresh under its name. */
  @BeforeEach
  void run() {
    cluster =
        new BusyCluster(
            3,
            Map.of(
                "horizon",
                "2s",
                "partitions",
                "3",
                "grace",
                "1s",
                "cold",
                "file:" + files.resolve("cold")));
    cluster.world.runFor(5 * SECOND);
    cluster.run(
        "ALTER TABLE events ADD card STRING; ALTER TABLE events ADD till BIGINT;"
            + SPEND.formatted("total > 900")
            + CARDS.formatted(4));
    follow("spend");
    follow("cards");
    pay(12);
    cluster.run(SPEND.formatted("total > 300 OR COUNT(DISTINCT key) > 2") + CARDS.formatted(6));
    pay(16);
  }

  @Test
  void theLogsGiveWhatSubscribersGotFromEverySourceAndInParts() throws IOException {
    cluster.world.runFor(40 * SECOND);
    List<String> got = receivedLines();
    assertThat(got).hasSizeGreaterThan(100).anyMatch(line -> line.contains("possible"));

    for (AuditSource source :
        List.of(
            folders(),
            ColdHistory.find(cluster.exportStore(files.resolve("cold")), OptionalInt.empty()))) {
      for (int parts : List.of(1, 4)) {
        assertThat(exported(source, WindowSpan.ALL, parts))
            .containsExactlyInAnyOrderElementsOf(got);
        assertThat(exported(source, MIDDLE, parts))
            .containsExactlyInAnyOrderElementsOf(
                got.stream().filter(line -> MIDDLE.contains(endOf(line))).toList());
      }
    }
  }

  @Test
  void subqueriesGetTheirSignalsFromBeforeTheViewAndFromBeyondTheAuditsTime() throws IOException {
    String lonely =
        """
        CREATE OR REPLACE VIEW lonely AS SELECT COUNT(*) AS n
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) AS a
        WHERE kind = 'authorization' AND NOT EXISTS (SELECT 1 FROM events s
          WHERE s.kind = 'signal' AND s.key = a.key AND s.card = a.card AND s.event_time
          BETWEEN a.event_time - INTERVAL '0.01' SECOND AND a.event_time + INTERVAL '0.01' SECOND)
        GROUP BY card, window_start, window_end HAVING %s;
        """;
    hasSignals = true;
    pay(1);
    long start = cluster.world.nowMicros() / SECOND * SECOND;
    cluster.run(lonely.formatted("SUM(till) > 0"));
    follow("lonely");
    pay(6);
    cluster.run(lonely.formatted("n > 1"));
    pay(6);
    cluster.world.runFor(20 * SECOND);
    List<String> got = receivedLines();
    assertThat(got.stream().filter(line -> line.contains("lonely"))).hasSizeGreaterThan(100);

    AuditSource source = folders();
    for (WindowSpan span :
        List.of(WindowSpan.ALL, new WindowSpan(start + 5 * SECOND, start + 11 * SECOND))) {
      assertThat(exported(source, span, 2))
          .containsExactlyInAnyOrderElementsOf(
              got.stream().filter(line -> span.contains(endOf(line))).toList());
    }
  }

  @Test
  void theLogsGiveEachEventsAlertsThroughNewRulesAndBetweenViewsOfWindows() throws IOException {
    String framed =
        """
    CREATE OR REPLACE VIEW spend AS SELECT * FROM (
      SELECT card, amount, COUNT(*) OVER w AS n, AVG(amount) OVER w AS mean FROM events
      WINDOW w AS (PARTITION BY card ORDER BY event_time RANGE INTERVAL '4' SECONDS PRECEDING))
    WHERE %s;
    """;
    long start = cluster.world.nowMicros() / SECOND * SECOND;
    cluster.run(
        framed.formatted("n > 2")
            + "CREATE VIEW refunds AS SELECT till FROM events WHERE amount < 0");
    follow("refunds");
    for (String next :
        List.of(
            framed.formatted("n > 1"),
            framed.formatted("mean > 300 AND amount > mean"),
            SPEND.formatted("total > 0"))) {
      pay(6);
      cluster.run(next);
    }
    pay(3);
    cluster.world.runFor(30 * SECOND);
    List<String> got = receivedLines();
    AuditSource source = folders();

    assertThat(got.stream().filter(line -> line.contains("mean")))
        .hasSizeGreaterThan(100)
        .anyMatch(line -> line.contains("partial"));
    assertThat(got).anyMatch(line -> line.contains("spend") && line.contains("closing"));
    for (WindowSpan span :
        List.of(WindowSpan.ALL, new WindowSpan(start + 5 * SECOND, start + 21 * SECOND))) {
      assertThat(exported(source, span, 3))
          .containsExactlyInAnyOrderElementsOf(
              got.stream().filter(line -> span.contains(endOf(line))).toList());
    }
    String one =
        got.stream().filter(line -> line.contains("mean")).skip(50).findFirst().orElseThrow();
    for (List<String> forged :
        List.of(
            List.<String>of(),
            List.of(one, one),
            List.of(one.replace("value\":\"c", "value\":\"x")))) {
      List<String> lines = new ArrayList<>(got);
      lines.remove(one);
      lines.addAll(forged);
      assertThat(audit(source, WindowSpan.ALL, AuditPart.WHOLE, lines).findings()).hasSize(1);
    }
  }

  @Test
  void theLogsGiveTheAlertsOfStampsThatCrossTheSwitchToAViewOfWindows() throws IOException {
    cluster.run(
        """
        CREATE OR REPLACE VIEW spend AS SELECT * FROM (
          SELECT card, COUNT(*) OVER w AS n FROM events
          WINDOW w AS (PARTITION BY key ORDER BY event_time RANGE INTERVAL '4' SECONDS PRECEDING))
        WHERE n > 0""");
    pay(6);
    cluster.world.runFor(SECOND - cluster.world.nowMicros() % SECOND + 100 * MILLI);
    cluster.run(SPEND.formatted("total > 0"));
    long switchMicros =
        ViewOutline.find(cluster.world.layout().schema(), "spend").orElseThrow().fromMicros();
    cluster.world.runFor(switchMicros - cluster.world.nowMicros());
    EventWriter batch = new EventWriter(64);
    for (int i = 0; i < 20; i++) {
      long earliest = switchMicros - (200 - 10 * i) * MILLI;
      batch.add(
          Event.authorization("x" + i, "m" + i % 2, 500)
              .withFields(List.of("c" + i))
              .withStamp(new Stamp(earliest, earliest + 210 * MILLI))
              .withSent(cluster.world.nowMicros()));
    }
    cluster.save(batch);
    pay(3);
    cluster.world.runFor(30 * SECOND);
    List<String> got = receivedLines();
    AuditSource source = folders();

    assertThat(got.stream().filter(line -> line.contains("\"id\":\"x"))).hasSize(10);
    assertThat(exported(source, WindowSpan.ALL, 2)).containsExactlyInAnyOrderElementsOf(got);
    assertThat(audit(source, WindowSpan.ALL, AuditPart.WHOLE, got).findings()).isEmpty();
  }

  @Test
  void aMissingRepeatedAlteredOrInventedAlertIsADifference() throws IOException {
    cluster.world.runFor(10 * SECOND);
    List<String> got = receivedLines();
    String one =
        got.stream().filter(line -> endOf(line) == START + 25 * SECOND).findFirst().orElseThrow();
    AuditSource source = folders();

    Map<String, List<String>> forgeries =
        Map.of(
            "it lacks", List.of(),
            "it repeats", List.of(one, one),
            "but the logs give", List.of(one.replace("}}", "1}}")),
            "incomplete", List.of(one.replace("final", "incomplete")),
            "that window makes it", List.of(one.replace("start\":1", "start\":2")),
            "the logs do not give", List.of(one, one.replace("[\"c", "[\"x")),
            "\"version\":7", List.of(one.replaceFirst("\"version\":\\d+", "\"version\":7")),
            "no such view", List.of(one, one.replace("spend", "other")));
    for (var forgery : forgeries.entrySet()) {
      List<String> lines = new ArrayList<>(got);
      lines.remove(one);
      lines.addAll(forgery.getValue());
      assertThat(audit(source, WindowSpan.ALL, AuditPart.WHOLE, lines).findings())
          .singleElement()
          .satisfies(found -> assertThat(found.detail()).contains(forgery.getKey()));
    }

    List<String> brief =
        got.stream().filter(line -> Math.abs(endOf(line) - endOf(one)) < 3 * SECOND).toList();
    assertThat(audit(source, WindowSpan.ALL, AuditPart.WHOLE, brief).findings()).isEmpty();
    assertThat(audit(source, MIDDLE, AuditPart.WHOLE, brief).ok()).isFalse();
    assertThat(audit(source, MIDDLE, AuditPart.WHOLE, List.of()).ok()).isFalse();
    assertThatThrownBy(() -> audit(source, MIDDLE, AuditPart.WHOLE, List.of(one, "{}")))
        .isInstanceOf(SetupException.class)
        .hasMessageStartingWith("Line 2 of");
  }

  @Test
  void aViewThatWasReplacedIsOwedThroughItsLastWindow() throws IOException {
    cluster.world.runFor(10 * SECOND);
    List<String> got = receivedLines();
    AuditSource source = folders();
    AuditedView old = AuditedView.allOf(cluster.world.layout()).get(1);
    var both = new WindowSpan(START, START + 33 * SECOND);
    assertThat(audit(source, both, AuditPart.WHOLE, got).findings()).isEmpty();

    for (long fromMicros :
        List.of(START, old.lastEndMicros() + 1 - 7 * SECOND, old.lastEndMicros())) {
      var cut = new WindowSpan(fromMicros, old.lastEndMicros() + 1);
      List<String> lines = new ArrayList<>(got);
      assertThat(lines.removeIf(line -> line.contains("cards") && cut.contains(endOf(line))))
          .isTrue();
      for (WindowSpan span : List.of(both, new WindowSpan(START, Micros.NEVER))) {
        assertThat(audit(source, span, AuditPart.WHOLE, lines).findings())
            .isNotEmpty()
            .allMatch(found -> found.detail().contains("it lacks"));
      }
    }
  }

  @Test
  void everyAlertOfAWindowThatTwoViewsShareIsOwedOnceWhetherOrNotTheyLookAlike()
      throws IOException {
    String sql =
        """
        CREATE OR REPLACE VIEW alike AS SELECT COUNT(*) AS %s
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '10' SECONDS, INTERVAL '10' MINUTES))
        WHERE amount > %d GROUP BY card, window_start, window_end HAVING COUNT(*) > 0""";
    received = new TreeMap<>();
    cluster.world.runFor(11 * SECOND - cluster.world.nowMicros() % (10 * SECOND));
    for (int turn = 0; turn < 3; turn++) {
      cluster.run(sql.formatted(turn < 2 ? "n" : "m", turn), OldStatements::of);
      if (turn == 0) {
        follow("alike");
      }
      pay(turn == 0 ? 2 : 10);
    }
    cluster.world.runFor(30 * SECOND);
    // Release 0.3.0 wrote no version.
    List<String> got =
        receivedLines().stream().map(line -> line.replaceFirst("\"version\":\\d+,", "")).toList();
    AuditSource source = folders();
    var span = new WindowSpan(START, cluster.world.nowMicros() - 10 * SECOND);
    assertThat(audit(source, span, AuditPart.WHOLE, got).findings()).isEmpty();

    int lastOfFirst = received.values().iterator().next().size() - 1;
    List<String> lines = new ArrayList<>(got);
    lines.add(got.get(lastOfFirst));
    assertThat(audit(source, span, AuditPart.WHOLE, lines).findings()).hasSize(1);
    lines.remove(got.get(lastOfFirst));
    lines.remove(got.get(lastOfFirst));
    assertThat(audit(source, span, AuditPart.WHOLE, lines).findings())
        .singleElement()
        .satisfies(found -> assertThat(found.detail()).contains("it lacks"));
  }

  @Test
  void theLogsGiveHandOversAndClosingAlertsAlsoForATimeThatBeginsWithThem() throws IOException {
    String longer = CARDS.formatted(60).replace("n > 3", "n > 1");
    cluster.run(longer);
    pay(5);
    // The second of these has no window, and passes the keys on.
    cluster.run(
        longer.replace("'2' SECONDS", "'30' SECONDS")
            + SPEND.formatted("total > 0").replace("BY card", "BY key"));
    cluster.run(longer.replace("n > 1", "n > 0").replace("GROUP", "WHERE amount > 0 GROUP"));
    pay(5);
    cluster.run("DROP VIEW cards");
    pay(3);
    cluster.world.runFor(30 * SECOND);
    List<String> got = receivedLines();
    AuditSource source = folders();

    assertThat(got)
        .anyMatch(line -> line.contains("cards") && line.contains("closing"))
        .anyMatch(line -> line.contains("spend") && line.contains("closing"));
    assertThat(exported(source, WindowSpan.ALL, 2)).containsExactlyInAnyOrderElementsOf(got);
    for (AuditedView view : AuditedView.allOf(cluster.world.layout())) {
      if (view.heir() != null) {
        var span = new WindowSpan(view.heir().endMicros(), view.heir().endMicros() + 2 * SECOND);
        assertThat(exported(source, span, 1))
            .containsExactlyInAnyOrderElementsOf(
                got.stream().filter(line -> span.contains(endOf(line))).toList());
      }
    }
    List<String> lines = new ArrayList<>(got);
    lines.remove(got.stream().filter(line -> line.contains("closing")).findFirst().orElseThrow());
    assertThat(audit(source, WindowSpan.ALL, AuditPart.WHOLE, lines).findings())
        .singleElement()
        .satisfies(found -> assertThat(found.detail()).contains("it lacks"));
  }

  @Test
  void theLogsGiveClosingAlertsWithTheValuesOfTheLastWindowThoughTheNextHasOthers()
      throws IOException {
    String longer = CARDS.formatted(60).replace("n > 3", "n > 0");
    cluster.run(longer);
    pay(5);
    long farEdgeSeconds = (cluster.world.nowMicros() / SECOND + 1_800) % 3_600;
    cluster.run(
        """
        CREATE OR REPLACE VIEW cards AS SELECT MAX(amount) AS most
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' HOUR, INTERVAL '%d' SECOND))
        GROUP BY till, key, window_start, window_end HAVING most > 0"""
            .formatted(farEdgeSeconds));
    pay(5);
    cluster.run("DROP VIEW cards");
    cluster.world.runFor(30 * SECOND);
    List<String> got = receivedLines();
    AuditSource source = folders();

    assertThat(got)
        .anyMatch(line -> line.contains("cards") && line.contains("closing"))
        .noneMatch(line -> line.contains("most"));
    assertThat(exported(source, WindowSpan.ALL, 2)).containsExactlyInAnyOrderElementsOf(got);
    assertThat(audit(source, WindowSpan.ALL, AuditPart.WHOLE, got).findings()).isEmpty();
  }

  @Test
  void theLogsGiveTheWindowsThatWereCutShort() throws IOException {
    String sql =
        """
        CREATE OR REPLACE VIEW cut AS SELECT COUNT(DISTINCT id) AS n, SUM(amount) AS total
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECONDS))
        GROUP BY card, window_start, window_end HAVING n > 0""";
    received = new TreeMap<>();
    for (int seconds : List.of(3_600, 60, 1)) {
      cluster.run(sql.formatted(seconds), OldStatements::of);
      if (seconds == 3_600) {
        follow("cut");
      }
      pay(4);
    }
    cluster.world.runFor(20 * SECOND);

    assertThat(received.values()).hasSize(3).allMatch(alerts -> alerts.size() > 10);
    var span = new WindowSpan(START, cluster.world.nowMicros() - 10 * SECOND);
    AuditReport report = audit(folders(), span, AuditPart.WHOLE, receivedLines());
    assertThat(report.findings()).isEmpty();
    assertThat(report.alerts().compared()).isEqualTo(receivedLines().size());
  }

  @Test
  void theLogsGiveTheKeysThatAreHandedOverOrClearedAroundWindowsThatWereCutShort()
      throws IOException {
    String sql =
        """
        CREATE OR REPLACE VIEW cut AS SELECT SUM(amount) AS %s
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECONDS))
        GROUP BY %s, window_start, window_end HAVING SUM(amount) > 300""";
    received = new TreeMap<>();
    cluster.run(sql.formatted("a", 3_600, "card"));
    follow("cut");
    for (String next :
        List.of(
            sql.formatted("b", 7, "card"),
            sql.formatted("c", 1, "card"),
            sql.formatted("d", 3_600, "card"),
            sql.formatted("e", 7, "card"),
            sql.formatted("f", 7, "card"),
            "DROP VIEW cut; " + sql.formatted("g", 3_600, "key"),
            sql.formatted("h", 5, "card"),
            sql.formatted("i", 3_600, "card"),
            "DROP VIEW cut")) {
      pay(2);
      cluster.run(next);
    }
    cluster.world.runFor(20 * SECOND);

    assertThat(receivedLines()).hasSizeGreaterThan(100).anyMatch(line -> line.contains("closing"));
    var span = new WindowSpan(START, cluster.world.nowMicros() - 10 * SECOND);
    AuditReport report = audit(folders(), span, AuditPart.WHOLE, receivedLines());
    assertThat(report.findings()).isEmpty();
    assertThat(report.alerts().compared()).isEqualTo(receivedLines().size());
  }

  @Test
  void alertsThatNeedLostEventsAreLeftOutAndLaterOnesCompared() throws IOException {
    cluster.world.machine(0).crash();
    cluster.world.runFor(5 * SECOND);
    AcceptedLossAuditTest.lose(cluster, Set.of(1, 2));
    received = new TreeMap<>();
    follow("spend");
    cluster.world.runFor(15 * SECOND);
    long later = cluster.world.nowMicros();
    pay(5);
    cluster.world.runFor(15 * SECOND);

    AuditReport report = audit(folders(), WindowSpan.ALL, AuditPart.WHOLE, receivedLines());
    assertThat(report.findings()).isEmpty();
    assertThat(report.notes())
        .anyMatch(note -> note.matches("The alerts of spend from \\d+ to .*"));
    assertThat(Files.readAllLines(files.resolve("export"))).anyMatch(line -> endOf(line) > later);
  }

  private void follow(String name) {
    Map<Long, List<ViewResult>> into = received;
    cluster.follow(
        ViewOutline.find(cluster.world.layout().schema(), name).orElseThrow(),
        (view, alert) -> into.computeIfAbsent(view.id(), id -> new ArrayList<>()).add(alert));
  }

  /** Some ids come again with other contents, and many stamps straddle an edge. */
  private void pay(int seconds) {
    for (long end = cluster.world.nowMicros() + seconds * SECOND;
        cluster.world.nowMicros() < end; ) {
      long now = cluster.world.nowMicros();
      EventWriter batch = new EventWriter(64);
      for (int i = 0; i < 3; i++) {
        batch.add(
            Event.authorization(
                    "p" + random.nextInt(200), "m" + random.nextInt(4), random.nextInt(-200, 800))
                .withFields(
                    Arrays.asList(
                        "c" + random.nextInt(40),
                        random.nextBoolean() ? null : random.nextLong(-1, 2)))
                .withStamp(new Stamp(now - random.nextInt(400) * MILLI, now))
                .withSent(now));
      }
      for (int i = 0; hasSignals && i < 6; i++) {
        batch.add(
            Event.signal("s" + now + "-" + i, "m" + random.nextInt(4))
                .withFields(List.of("c" + random.nextInt(40)))
                .withStamp(new Stamp(now - random.nextInt(500) * MILLI, now))
                .withSent(now));
      }
      cluster.save(batch);
    }
  }

  private List<String> receivedLines() throws IOException {
    List<String> lines = new ArrayList<>();
    for (AuditedView view : AuditedView.allOf(cluster.world.layout())) {
      for (ViewResult alert : received.getOrDefault(view.outline().id(), List.of())) {
        lines.add(view.toJson(alert));
      }
    }
    return lines;
  }

  private static long endOf(String line) {
    if (line.contains("latest")) {
      return (Long.parseLong(line.replaceAll(".*\"latest\":(\\d+).*", "$1")) / SECOND + 1) * SECOND;
    }
    return Long.parseLong(line.replaceAll(".*\"window_end\":(\\d+).*", "$1"));
  }

  private AuditSource folders() throws IOException {
    cluster.export(folder);
    cluster.exportStore(files.resolve("cold"));
    return DataFolders.find(List.of(folder));
  }

  private List<String> exported(AuditSource source, WindowSpan span, int parts) throws IOException {
    List<String> lines = new ArrayList<>();
    for (int part = 0; part < parts; part++) {
      AuditReport report = audit(source, span, new AuditPart(part, parts), receivedLines());
      assertThat(report.findings()).isEmpty();
      assertThat(report.alerts().compared()).isPositive().isEqualTo(report.alerts().computed());
      lines.addAll(Files.readAllLines(files.resolve("export")));
    }
    return lines;
  }

  private AuditReport audit(AuditSource source, WindowSpan span, AuditPart part, List<String> lines)
      throws IOException {
    Path got = Files.write(files.resolve("got"), lines);
    return new Audit(source)
        .clock(cluster.world::nowMicros)
        .inShortRounds()
        .span(span, part)
        .views(
            new ViewAudit.Request(
                List.of(), files.resolve("export"), List.of(got), part.count() > 1))
        .run();
  }
}
