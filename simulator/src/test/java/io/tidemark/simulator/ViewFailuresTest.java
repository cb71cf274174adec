package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.CompiledView;
import io.tidemark.cluster.MemberChange;
import io.tidemark.diagnosis.Incident;
import io.tidemark.event.Event;
import io.tidemark.host.Counter;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Status;
import io.tidemark.result.ViewOutline;
import io.tidemark.testkit.world.World;
import io.tidemark.wire.WireReader;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A view or a read that fails stops only itself. */
@Tag("slow")
class ViewFailuresTest {
  private static final String SPEND =
      """
      CREATE OR REPLACE VIEW %s AS SELECT key, SUM(amount) AS total
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '60' SECOND))
      GROUP BY key, window_start, window_end HAVING total > %d""";

  private final ViewCluster cluster = new ViewCluster(Map.of("partitions", "1"));
  private final World world = cluster.world;

  @Test
  void aPlanThatCannotBeDecodedStopsOnlyItsViewAndCanBeDropped() {
    cluster.run(SPEND.formatted("sound", 100));
    cluster.run(cutShort(cluster.compile(SPEND.formatted("broken", 100))));
    ViewOutline broken = cluster.view("broken");
    pay("a");
    cluster.restartAll();

    assertThat(total("sound")).isEqualTo(900);
    assertThat(cluster.read(0, "broken", "shop", world.nowMicros()).toString())
        .contains("its saved plan can't be read");
    assertThat(problems()).containsExactly("view-failed");

    cluster.run("DROP VIEW broken");

    assertThat(problems()).isEmpty();
    assertThat(statusOfAlerts(broken, broken.firstEndMicros())).isEqualTo(Status.INCOMPLETE);
  }

  @Test
  void aViewThatReplacesOneThatCannotBeDecodedAlertsFromItsFirstWindow() {
    cluster.run(cutShort(cluster.compile(SPEND.formatted("spend", 100))));
    cluster.run(SPEND.formatted("spend", 100));
    pay("a");

    assertThat(total("spend")).isEqualTo(900);
    assertThat(statusOfAlerts(cluster.view("spend"), cluster.view("spend").firstEndMicros()))
        .isEqualTo(Status.FINAL);
  }

  @Test
  void aRuleThatCannotBeDecodedLeavesTheEarlierWindowsTheirResults() {
    cluster.run(SPEND.formatted("spend", 100));
    ViewOutline view = cluster.view("spend");
    pay("a");
    long graded = view.endFrom(world.nowMicros() - SECOND);
    cluster.run(cutShort(cluster.compile(SPEND.formatted("spend", 200))));
    long ungraded = view.endFrom(world.nowMicros());
    world.runFor(SECOND);
    cluster.run("DROP VIEW spend");

    var answer = (Answer.ViewResults) cluster.read(0, "spend", "shop", graded);
    assertThat(answer.status()).isEqualTo(Status.FINAL);
    assertThat(answer.results().get(0).grade()).isEqualTo(AlertGrade.CERTAIN);
    assertThat(statusOfAlerts(view, ungraded)).isEqualTo(Status.INCOMPLETE);
  }

  @Test
  void totalsGoOnWhileEveryJobOfAViewFailsAndTheViewThenRecovers() {
    cluster.run(SPEND.formatted("spend", 100));
    pay("a");
    world.machines().forEach(machine -> machine.plantBugs(() -> true));
    pay("b");
    world.runFor(10 * SECOND);

    assertThat(cluster.nodes.finalsFlow()).isTrue();
    assertThat(problems()).containsExactly("view-failed");

    world.machines().forEach(machine -> machine.plantBugs(() -> false));
    world.runFor(20 * SECOND);

    assertThat(total("spend")).isEqualTo(1_800);
    assertThat(problems()).isEmpty();
  }

  @Test
  void aShardWhoseJobsFailIsMadeAnewAndLosesNothing() {
    cluster.run(SPEND.formatted("spend", 100));
    int[] steps = {0};
    world.machines().forEach(machine -> machine.plantBugs(() -> steps[0]++ % 7 == 0));
    for (int i = 0; i < 8; i++) {
      pay("p" + i);
    }
    world.machines().forEach(machine -> machine.plantBugs(() -> false));
    world.runFor(20 * SECOND);

    assertThat(total("spend")).isEqualTo(8 * 900);
    assertThat(cluster.count(Counter.INTERNAL_ERRORS)).isPositive();
  }

  @Test
  void aReadThatFailsGetsItsErrorAndTheNextIsAnswered() {
    long window = world.layout().settings().windowOf(world.nowMicros());
    pay("a");
    world.runFor(120 * SECOND);
    Query old = new Query.Window(0, window);
    world.machine(0).plantBugs(() -> true);

    assertThat(cluster.ask(0, old, 0))
        .isInstanceOfSatisfying(
            Answer.Unavailable.class,
            refusal -> assertThat(refusal.detail()).contains("internal error"));

    world.machine(0).plantBugs(() -> false);

    assertThat(cluster.ask(0, old, 0)).isNotInstanceOf(Answer.Unavailable.class);
  }

  @Test
  void aBugThatNobodyPlantedStillFailsASimulation() {
    cluster.run(SPEND.formatted("spend", 100));
    world
        .machine(0)
        .plantBugs(
            () -> {
              throw new IllegalStateException("a real bug");
            });

    assertThatThrownBy(() -> pay("a")).hasRootCauseMessage("a real bug");
  }

  /** Its shape can be read, as a schema requires, but not the rest. */
  private static MemberChange.Define cutShort(MemberChange.Define change) {
    CompiledView view = change.views().get(0);
    WireReader plan = view.plan();
    byte[] bytes = Arrays.copyOf(plan.array(), plan.remaining() - 1);
    return new MemberChange.Define(
        change.schemaVersion(),
        change.request(),
        change.clockMicros(),
        change.added(),
        change.dropped(),
        List.of(new CompiledView(view.name(), view.sql(), bytes)),
        change.recounted(),
        change.rules());
  }

  private void pay(String id) {
    cluster.save(List.of(Event.authorization(id, "shop", 900)));
    world.runFor(2 * SECOND);
  }

  private Object total(String view) {
    var answer = (Answer.ViewResults) cluster.read(0, view, "shop", world.nowMicros());
    assertThat(answer.status()).isEqualTo(Status.FINAL);
    return ((Number) answer.results().get(0).values().get(0).value()).intValue();
  }

  private Status statusOfAlerts(ViewOutline view, long endMicros) {
    Query query = new Query.Alerts(0, view.id(), AlertPosition.before(endMicros));
    return ((Answer.ViewResults) cluster.ask(0, query, 4 * SECOND)).status();
  }

  private List<String> problems() {
    return cluster.nodes.diagnose(0).incidents().stream().map(Incident::code).toList();
  }
}
