package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.simulator.fault.GoneCommand;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.views.sql.SqlChange;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nodes that were given up in a cut judge a statement only after the record has lost it. */
@Tag("slow")
class StatementBeyondACutTest {
  @Test
  void theyAskToBeEmptiedAndAreThenFilledWithoutIt() {
    var story = new LossStory(7, "2s");
    World world = story.world;
    Layout before = world.layout();
    Set<Integer> far = new TreeSet<>(story.holders(0));
    Cancellable cut = world.network().isolate(far.stream().mapToInt(node -> node).toArray());
    long proposedAtMicros = world.nowMicros();
    far.forEach(story.nodes.allowances()::damaged);
    story.nodes.losses().strike();
    world.runFor(SECOND);
    story.finish(new GoneCommand(story.nodes, far, DiskLoss.Declaration.ACCEPT_LOSS, far));

    var statement =
        SqlChange.compile(
                "ALTER TABLE events ADD card STRING",
                before.schema(),
                before.settings(),
                proposedAtMicros)
            .orElseThrow();
    Layout judged = before.after(new Proposal(proposedAtMicros, 0, statement));
    far.forEach(node -> story.nodes.call(node, one -> one.learn(judged, one.descent())));
    world.runFor(SECOND);
    assertThat(story.nodes.changes().isGivenUp(judged)).isTrue();
    far.forEach(story.nodes.allowances()::mislaid);
    cut.cancel();
    world.runFor(5 * SECOND);
    // Each has exited when it heard of the record.
    far.stream().map(world::machine).filter(one -> !one.isUp()).forEach(one -> one.start());
    world.runFor(5 * SECOND);

    for (int node : far) {
      assertThat(story.nodes.notReady(node)).anyMatch(why -> why.endsWith("start it empty."));
      story.empty(List.of(node));
    }
    story.end();
    assertThat(IntStream.range(0, 7).map(node -> world.machine(node).host().layout().version()))
        .containsOnly(0);
  }
}
