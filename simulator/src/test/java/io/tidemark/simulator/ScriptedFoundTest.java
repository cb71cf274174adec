package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Status;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A start script that runs {@code found} whenever a node shows a code for it. */
@Tag("slow")
class ScriptedFoundTest {
  private final BareCluster cluster = new BareCluster(0, 1, 2);
  private final World world = cluster.world;

  @Test
  void aClusterFoundedAnewOnEmptyDisksGivesNoFinalZeroForAnOldWindow() {
    long window = save(1_200);
    world.runFor(5 * SECOND);
    assertThat(read(window)).isEqualTo("FINAL 1200");

    // Disks that are not mounted look like this.
    cluster.empty(Set.of(0, 1, 2));
    world.runFor(10 * SECOND);
    assertThat(read(window)).doesNotStartWith("FINAL");

    String code = Objects.requireNonNull(cluster.node(0).status().foundCode());
    cluster.on(0, node -> node.found(code, outcome -> {}));
    world.runFor(15 * SECOND);

    assertThat(read(window)).startsWith("BeforeStart");
    long later = window + 20 * SECOND;
    assertThat(statusesUpTo(later))
        .containsEntry(window, Status.PROVISIONAL)
        .containsEntry(later, Status.FINAL);
  }

  private Map<Long, Status> statusesUpTo(long window) {
    Query query =
        new Query.RecentTotals(world.layout().partitionOf("shop"), List.of("shop"), window, 30);
    return ((Answer.Blocks) ask(query))
        .blocks().stream().collect(toMap(ResultBlock::window, ResultBlock::totalsStatus));
  }

  private Answer ask(Query query) {
    List<Answer> got = new ArrayList<>();
    cluster.on(0, node -> node.querySender().ask(0, query, 0, got::add));
    cluster.await("an answer", () -> !got.isEmpty());
    return got.get(0);
  }

  private long save(long amount) {
    List<Receipt> got = new ArrayList<>();
    var events = new EventWriter(64);
    events.add(Event.authorization("a", "shop", amount).withSent(world.nowMicros()));
    cluster.on(0, node -> node.submit(events.batch(), receipts -> got.add(receipts.get(0))));
    cluster.await("a receipt", () -> !got.isEmpty());
    return ((Receipt.Saved) got.get(0)).stamp().window(SECOND);
  }

  private String read(long window) {
    Answer answer = ask(new Query.KeyResult(world.layout().partitionOf("shop"), "shop", window));
    return answer instanceof Answer.OneResult one
        ? one.result().totalsStatus() + " " + one.result().totals().sum()
        : answer.toString();
  }
}
