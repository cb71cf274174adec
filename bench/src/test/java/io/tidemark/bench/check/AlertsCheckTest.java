package io.tidemark.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.WorkloadFixtures;
import io.tidemark.bench.record.ReceivedAlerts;
import io.tidemark.event.Event;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.ViewCodec;
import io.tidemark.views.sql.SqlScript;
import io.tidemark.views.sql.ViewLimits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The check of alerts must pass what is right, and catch each smallest wrong. */
class AlertsCheckTest {
  private static final long STEP = Micros.SECOND / 2;
  private static final long SIZE = 2 * STEP;
  private static final long SINCE = WorkloadFixtures.START + Micros.SECOND;
  private static final long LIMIT = 40_000;

  private static final View VIEW =
      SqlScript.apply(
              """
              CREATE VIEW spend AS SELECT COALESCE(SUM(amount), 0) AS total
              FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '0.5' SECOND, INTERVAL '1' SECOND))
              GROUP BY key, window_start, window_end HAVING total > %d
              """
                  .formatted(LIMIT),
              ViewCatalog.EMPTY,
              new ViewLimits(STEP, SIZE))
          .views()
          .get(0);

  private final FakeCluster cluster =
      new FakeCluster(WorkloadFixtures.traffic("'rate': [[0, 600]]", Map.of()));
  private final List<ViewResult> alerts = byBruteForce();
  private final ReceivedAlerts.Followed followed =
      new ReceivedAlerts.Followed("spend", 1, SINCE, SINCE, ViewCodec.encode(VIEW).plan().array());

  @Test
  void rightAlertsPass() {
    deliver(6);

    assertThat(check().checked()).isEqualTo(alerts.size());
    assertThat(cluster.seen.failures().examples()).isEmpty();
    assertThat(alerts).extracting(ViewResult::grade).contains(AlertGrade.values());
  }

  @Test
  void aKeyThatNeverAlertedIsMissed() {
    ViewKey key = alerts.get(0).key();
    alerts.removeIf(alert -> alert.key().equals(key));
    deliver(6);
    assertOnly("wrong");
  }

  @Test
  void aBoundThatIsOffByOneIsWrong() {
    alterOneBound();
    deliver(6);
    assertOnly("wrong");
  }

  @Test
  void subscribersThatAreToldDifferentThingsDisagree() {
    deliver(5);
    alterOneBound();
    deliver(1);
    assertOnly("disagreements");
  }

  @Test
  void aSubscriberLeftWaitingIsAFailure() {
    deliver(5);
    assertOnly("missing_finals");
  }

  @Test
  void aFullSampleGivesUpItsBusiestKeyAsAWhole() {
    ViewSample sample = new ViewSample(VIEW, 1, 0, Stream.empty(), 1, 4);
    for (String key : "busy busy quiet busy busy busy".split(" ", -1)) {
      Object[] row =
          Arrays.copyOf(new Object[] {"a", key, "", 2 * LIMIT}, ViewCatalog.SUBQUERIES + 1);
      sample.offer(new CountedEvent(0, false, 0, 0, 1, 2, 1), row, List.of());
    }

    assertThat(sample.has(List.of("busy"))).isFalse();
    assertThat(sample.alerts())
        .extracting(alert -> alert.key() + " " + alert.grade())
        .containsExactly("[quiet] CERTAIN", "[quiet] NONE");
  }

  private void alterOneBound() {
    ViewResult old = alerts.get(0);
    Bounds sum = old.values().get(0);
    Bounds other =
        new Bounds(sum.decimalValue(), sum.decimalLow(), sum.decimalHigh().add(BigDecimal.ONE));
    alerts.set(
        0,
        new ViewResult(
            old.key(), old.endMicros(), old.status(), old.grade(), List.of(other), old.origin()));
  }

  private void deliver(int subscribers) {
    for (long end : followed.ends(0, cluster.seen.plan()).toArray()) {
      List<ViewResult> ofEnd = alerts.stream().filter(one -> one.endMicros() == end).toList();
      for (int subscriber = 0; subscriber < subscribers; subscriber++) {
        cluster.seen.alerts().add(ReceivedAlerts.Window.of("spend", end, end + 1, ofEnd));
      }
    }
  }

  private CheckStatistics.Alerts check() {
    FinalsChecksums finals = new FinalsChecksums(cluster.seen.traffic().busiestKeys());
    cluster.deliver(finals, 0, 6);
    cluster.seen.alerts().add(followed);
    return FinalsCheck.run(cluster.seen, finals, cluster::trueTime).alerts();
  }

  private void assertOnly(String failure) {
    check();
    assertThat(cluster.seen.failures().examples())
        .isNotEmpty()
        .allMatch(example -> example.startsWith(failure));
  }

  private List<ViewResult> byBruteForce() {
    List<ViewResult> all = new ArrayList<>();
    cluster.counted.stream()
        .filter(event -> event.stamp().midpoint() >= SINCE)
        .collect(Collectors.groupingBy(Event::key))
        .forEach(
            (key, events) -> {
              AlertGrade before = AlertGrade.NONE;
              for (long end = SINCE + STEP; end <= cluster.seen.plan().endMicros(); end += STEP) {
                ViewResult result = result(key, events, end);
                if (result.grade() != before) {
                  all.add(result);
                }
                before = result.grade();
              }
            });
    return all;
  }

  private static ViewResult result(String key, List<Event> events, long end) {
    long value = 0;
    long low = 0;
    long high = 0;
    for (Event event : events) {
      Stamp stamp = event.stamp();
      if (stamp.earliest() < end && stamp.latest() >= end - SIZE) {
        boolean straddles = stamp.earliest() < end - SIZE || stamp.latest() >= end;
        value += stamp.midpoint() >= end - SIZE && stamp.midpoint() < end ? event.amount() : 0;
        low += straddles ? Math.min(0, event.amount()) : event.amount();
        high += straddles ? Math.max(0, event.amount()) : event.amount();
      }
    }
    int over = (int) LongStream.of(low, value, high).filter(sum -> sum > LIMIT).count();
    Bounds sum = Bounds.of(value, low, high);
    return new ViewResult(
        ViewKey.of(List.of(key)),
        end,
        Status.FINAL,
        AlertGrade.values()[over],
        List.of(sum),
        new ViewResult.Origin(1, VIEW.valueNames(), false));
  }
}
