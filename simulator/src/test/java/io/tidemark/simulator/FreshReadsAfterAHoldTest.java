package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.event.Event;
import io.tidemark.query.FreshRead;
import io.tidemark.query.FreshReader;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.simulator.check.ModelView;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import io.tidemark.views.sql.SqlChange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a hold ends, the frontier leaps, and every view is far behind it for a moment. */
@Tag("slow")
class FreshReadsAfterAHoldTest {
  private final LossStory story = new LossStory(3, "30s");
  private final World world = story.world;
  private final SimulatedCluster nodes = story.nodes;

  @ParameterizedTest
  @CsvSource({"60, false", "60, true", "2, false"})
  void noneFailsAndEachIsRight(int windowSeconds, boolean isANodeDead) {
    ViewOutline view = create(windowSeconds);
    var reader = new FreshReader(nodes.reads(0, false));
    List<FreshRead> reads = new ArrayList<>();
    long from = world.nowMicros();
    nodes.call(0, node -> assertThat(node.hold("batch", from, "")).isNull());
    if (isANodeDead) {
      world.loop().schedule(10 * SECOND, () -> world.machine(2).kill());
    }
    world.loop().schedule(25 * SECOND, () -> nodes.call(0, node -> node.liftHold("batch", "")));

    for (int tick = 0; tick < 320; tick++) {
      Event payment = Event.authorization("p" + tick, "m" + tick % 13, 5).withDevice("d");
      nodes.submit(0, List.of(payment.withSent(world.nowMicros())), receipts -> {});
      if (tick >= 200) {
        var wanted = new FreshRead.Wanted(view, ViewKey.of(List.of("d")));
        reads.add(new FreshRead(world.layout(), List.of(wanted), null));
        reader.start(reads.get(reads.size() - 1), () -> {});
      }
      world.runFor(100 * MILLI);
    }
    world.runFor(5 * SECOND);

    assertThat(reads).extracting(FreshRead::failure).containsOnlyNulls();
    nodes.checkResults();
    assertThat(nodes.views().fresh().exactResults()).isPositive();
  }

  private ViewOutline create(int seconds) {
    var count = new ModelView.Sum(null, false, null);
    var view =
        new ModelView(
            "held",
            SECOND,
            seconds * SECOND,
            0,
            new ModelView.Filter("amount > 0", event -> event.amount() > 0),
            List.of(new ModelView.Column("device", Event::device)),
            List.of(count),
            List.of(List.of(new ModelView.Limit(count, true, 3))));
    nodes.views().proposed(view);
    MemberChange change =
        SqlChange.compile(view.sql(), world.layout().schema(), world.layout().settings(), 0)
            .orElseThrow();
    nodes.call(0, node -> node.propose(change, outcome -> {}));
    world.runFor(3 * SECOND);
    ViewOutline outline = ViewOutline.find(world.layout().schema(), view.name()).orElseThrow();
    nodes.views().opened(outline, view.sql());
    return outline;
  }
}
