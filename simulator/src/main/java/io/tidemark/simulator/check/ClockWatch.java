package io.tidemark.simulator.check;

import io.tidemark.cluster.Cluster;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Notices when a cluster may take wrong clocks for right ones without any fault of its own: they
 * lie while a node starts, and in most regions some node has no memory of the time to offer it.
 */
final class ClockWatch {
  private static final long PERIOD_MICROS = 100 * Micros.MILLI;

  /** Peers keep their samples of a node for less than this. */
  private static final long REMEMBERED_MICROS = 7 * Micros.SECOND;

  private final World world;
  private final Excuses excuses;
  private final IntPredicate knowsTheTime;
  private final Map<Integer, Long> ignorantAtByRegion = new HashMap<>();

  ClockWatch(World world, Excuses excuses, IntPredicate knowsTheTime) {
    this.world = world;
    this.excuses = excuses;
    this.knowsTheTime = knowsTheTime;
    world.loop().every(PERIOD_MICROS, this::look);
  }

  /** To be called when a node is about to start, or a lie has begun. */
  void look() {
    if (excuses.mostClocksLieNow() && world.skippedMicros() > 0) {
      // To a node that has heard nothing for days, a lie looks like the drift of so long a time.
      excuses.lieMayPassForDrift();
    }
    Cluster cluster = world.layout().cluster();
    int[] members = world.layout().members();
    long now = world.now() - world.skippedMicros();
    int[] ignorant = IntStream.of(members).filter(knowsTheTime.negate()).toArray();
    for (int node : ignorant) {
      ignorantAtByRegion.put(cluster.region(node), now);
    }
    if (ignorant.length == 0) {
      return;
    }
    long regions = IntStream.of(members).map(cluster::region).distinct().count();
    long lately =
        ignorantAtByRegion.values().stream().filter(at -> now - at < REMEMBERED_MICROS).count();
    if ((excuses.mostClocksLieNow() || excuses.wasAnySuspended()) && 2 * lately > regions) {
      excuses.timeMayBeLost();
    }
  }
}
