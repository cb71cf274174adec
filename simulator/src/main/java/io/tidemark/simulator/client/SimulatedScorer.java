package io.tidemark.simulator.client;

import io.tidemark.cluster.Layout;
import io.tidemark.query.TotalsRead;
import io.tidemark.query.TotalsReader;
import io.tidemark.result.KeyTotals;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads recent totals as a client in some region does: from an owner there, or else a mirror. */
public final class SimulatedScorer {
  private static final long GAP_MICROS = 150 * Micros.MILLI;

  /** After about so many reads it moves, so that copies begin and end under all kinds of faults. */
  private static final int READS_IN_ONE_PLACE = 40;

  private final SimulatedCluster nodes;
  private final EventGenerator generator;
  private final RandomDraws draws;
  private @Nullable TotalsReader reader;
  private int mostWindows = 1;

  public SimulatedScorer(SimulatedCluster nodes, EventGenerator generator, RandomDraws draws) {
    this.nodes = nodes;
    this.generator = generator;
    this.draws = draws;
  }

  /** A reader beside that node. Every answer that it gets is judged. */
  public static TotalsReader readerBeside(SimulatedCluster nodes, int node) {
    return new TotalsReader(nodes.reads(node, true).withWallClock(nodes.world()::nowMicros));
  }

  public Cancellable start() {
    return nodes.world().loop().every(GAP_MICROS, this::read);
  }

  private void read() {
    Layout layout = nodes.world().layout();
    if (reader == null || draws.oneIn(READS_IN_ONE_PLACE)) {
      reader = readerBeside(nodes, draws.pick(layout.members()));
      long inHorizon = layout.settings().horizonMicros() / layout.settings().windowMicros();
      mostWindows = 1 + draws.below((int) Math.max(1, Math.min(inHorizon, 12)));
    }
    List<String> keys =
        Stream.generate(() -> generator.earlier().key()).limit(1 + draws.below(2)).toList();
    int last = 1 + draws.below(mostWindows);
    TotalsRead read = new TotalsRead(layout, keys, last);
    reader.start(
        read,
        () -> {
          if (read.failure() == null) {
            List<KeyTotals> results = read.results();
            Promise.RIGHT_ANSWERS.require(
                results.stream().map(KeyTotals::window).distinct().count() == last,
                "the keys of one read have different windows: %s",
                results);
          }
        });
  }
}
