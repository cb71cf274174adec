package io.tidemark.lane.fenced;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.node.Node;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class HolderDiscoveryTest {
  /** The simulated clock stands still within a task, and a real one does not. */
  private static final class RunningLoop implements Loop {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Loop loop;
    private long nowMicros = Long.MIN_VALUE;

    RunningLoop(Loop loop) {
      this.loop = loop;
    }

    @Override
    public long nowMicros() {
      nowMicros = Math.max(loop.nowMicros(), nowMicros + (random.nextInt(20) == 0 ? 20 : 0));
      return nowMicros;
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public Cancellable schedule(long delayMicros, Runnable task) {
      return loop.schedule(delayMicros, task);
    }
  }

  @Test
  void aNodeWaitsForHundredsOfFoundersThoughItsClockRunsWhileItSortsThem() {
    var world = new World(1, Cluster.standard(200, Settings.DEFAULTS));
    List<Integer> started = LaneConfiguration.listOf(world.layout().holders(0));
    world.boot(
        host ->
            started.contains(host.self())
                ? Node.open(withRunningClock(host))::receive
                : (from, message) -> {});

    world.runFor(20 * SECOND);

    assertThat(world.machine(0).isUp()).isTrue();
  }

  private static Host withRunningClock(Host host) {
    Loop loop = new RunningLoop(host.loop());
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (proxy, method, arguments) ->
                method.getName().equals("loop") ? loop : method.invoke(host, arguments));
  }
}
