package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Schema;
import io.tidemark.event.Event;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Status;
import io.tidemark.result.ViewOutline;
import io.tidemark.views.sql.SqlFault;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every statement is refused, or else is saved, decoded, computed and dropped. {@code
 * -Dstatements=N} searches further.
 */
@Tag("slow")
class LargeStatementsTest {
  private static final int STATEMENTS = Integer.getInteger("statements", 60);

  /** As a node's compiler has. */
  private static final long COMPILER_STACK_BYTES = 8 << 20;

  /** Half of what a node's other threads have, so that there is a margin. */
  private static final long NODE_STACK_BYTES = 512 << 10;

  private final ViewCluster cluster = new ViewCluster(Map.of("partitions", "1"));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void eachIsRefusedOrWorks(int round) throws Exception {
    cluster.run(LargeStatements.FIELDS);
    int computed = 0;
    for (long seed = round * 1_000_000L; seed < round * 1_000_000L + STATEMENTS; seed++) {
      String sql = new LargeStatements(seed).view();
      var change = withStack(COMPILER_STACK_BYTES, seed, () -> compile(sql));
      if (change.isPresent()) {
        computed += withStack(NODE_STACK_BYTES, seed, () -> compute(change.get()));
      }
    }
    assertThat(computed).as("views that were not refused").isGreaterThan(STATEMENTS / 4);
  }

  private Optional<MemberChange.Define> compile(String sql) {
    try {
      return Optional.of(cluster.compile(sql))
          .filter(change -> change.writeTo(new WireWriter()).size() <= Schema.MAX_CHANGE_BYTES);
    } catch (SqlFault refused) {
      return Optional.empty();
    }
  }

  private int compute(MemberChange.Define change) {
    cluster.run(change);
    ViewOutline view = cluster.view("large");
    String id = "e" + view.id();
    cluster.save(
        List.of(
            Event.authorization(id + "a", "shop", 900).withFields(List.of(1L, "c1")),
            Event.authorization(id + "b", "shop", 1).withFields(List.of(0L, "other")),
            Event.authorization(id + "c", "shop", -5),
            Event.signal(id + "d", "shop")));
    long end = view.endFrom(cluster.world.nowMicros() + SECOND);
    Answer alerts =
        cluster.ask(0, new Query.Alerts(0, view.id(), AlertPosition.before(end)), 4 * SECOND);
    assertThat(alerts)
        .isInstanceOfSatisfying(
            Answer.ViewResults.class, page -> assertThat(page.status()).isEqualTo(Status.FINAL));
    cluster.run("DROP VIEW large");
    return 1;
  }

  /** Whatever takes minutes here would take years. */
  private static <T> T withStack(long bytes, long seed, Callable<T> work)
      throws InterruptedException {
    FutureTask<T> task = new FutureTask<>(work);
    Thread thread = new Thread(null, task, "statement", bytes);
    thread.setDaemon(true);
    thread.start();
    try {
      return task.get(2, TimeUnit.MINUTES);
    } catch (ExecutionException | TimeoutException failure) {
      throw new AssertionError(
          "The statement of seed " + seed + " is neither refused nor computed.", failure);
    }
  }
}
