package io.tidemark.simulator.clock;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Interest;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.FaultAllowances;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.SimulatedSubscriber;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a node that comes back costs. Its own clock trails the others' exact ones by 200 ms. */
@Tag("slow")
class LaneReturnTest {
  /** It is in London, so its stand-in is only 20 ms away. */
  private static final int HOME = 2;

  private World world;
  private SimulatedCluster nodes;

  private void boot(Map<String, String> settings) {
    world = new World(1, Cluster.standard(24, Settings.of(settings)));
    world.machines().forEach(machine -> machine.setClock(0, 0, 0));
    world.machine(HOME).setClock(-100 * MILLI, 100 * MILLI, 0);
    nodes = new SimulatedCluster(world);
    nodes.boot(64 << 20);
    world.runFor(2 * SECOND);
  }

  @Test
  void aNodeThatReplacesItsStandInsHoldsNoWindowUp() {
    long window = 100 * MILLI;
    boot(Map.of("window", "100ms", "away_after", "2s"));
    Interest totals = new Interest(Stage.TOTALS_FINAL, KeyFilter.ALL, false);
    SimulatedSubscriber subscriber =
        new SimulatedSubscriber(nodes, totals, world.nowMicros(), nodes.reads(0, true));
    world.runFor(SECOND);
    long usual = subscriber.lagMicros(world.nowMicros() - 6 * window);
    world.machine(HOME).kill();
    world.runFor(5 * SECOND);
    world.machine(HOME).start();
    long start = world.nowMicros();
    world.runFor(4 * SECOND);

    assertThat(nodes.notReady(HOME)).isEmpty();
    for (long end = start; end < start + 3 * SECOND; end += window) {
      assertThat(subscriber.lagMicros(end))
          .as("%d us after the start", end - start)
          .isLessThan(usual + 100 * MILLI);
    }
  }

  @Test
  void aNodeThatGetsItsLaneBackTakesEventsAtOnce() {
    boot(Map.of());
    world.machine(HOME).kill();
    world.runFor(2 * SECOND);
    world.machine(HOME).start();

    int refusingMillis = 0;
    for (int millis = 0; millis < 3_000; millis++) {
      world.runFor(MILLI);
      refusingMillis += nodes.notReady(HOME).toString().contains("frontier") ? 1 : 0;
    }
    assertThat(nodes.notReady(HOME)).isEmpty();
    assertThat(refusingMillis).isZero();
  }

  /** The others' clocks are too wide to show the lie. Each receipt's stamp is checked. */
  @Test
  void aFrontierThatAFastStandInHasPromisedCutsNoStamp() {
    int saved = 0;
    Set<String> refusals = new HashSet<>();
    for (long lead = 150 * MILLI; lead <= 350 * MILLI; lead += 100 * MILLI) {
      for (Receipt receipt : returnFromFastStandIn(lead)) {
        if (receipt instanceof Receipt.Refused refused) {
          refusals.add(refused.detail());
        }
        saved += receipt instanceof Receipt.Saved ? 1 : 0;
      }
    }
    assertThat(saved).as("beside %s", refusals).isPositive();
    assertThat(refusals).anyMatch(why -> why.startsWith("Another clock has moved"));
  }

  private List<Receipt> returnFromFastStandIn(long leadMicros) {
    world =
        new World(
            1, Cluster.standard(3, Settings.of(Map.of("window", "100ms", "clock_faults", "off"))));
    world.machines().forEach(machine -> machine.setClock(0, 240 * MILLI, 0));
    nodes = new SimulatedCluster(world);
    nodes.boot(64 << 20);
    world.runFor(3 * SECOND);
    world.machine(HOME).pause();
    world.runFor(2 * SECOND);
    int standIn = nodes.status(0).copies().lanes().get(HOME).leads() ? 0 : 1;
    nodes.allowances().clocksLie(FaultAllowances.Liars.MINORITY);
    nodes.allowances().lied(standIn);
    world.machine(standIn).clock().widen(0);
    world.machine(standIn).clock().jump(leadMicros);
    world.runFor(SECOND);
    world.machine(HOME).resume();

    List<Receipt> receipts = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      nodes.submit(
          HOME,
          List.of(Event.authorization("a" + i, "m", 1).withSent(world.nowMicros())),
          all -> receipts.add(all.get(0)));
      world.runFor(10 * MILLI);
    }
    return receipts;
  }
}
