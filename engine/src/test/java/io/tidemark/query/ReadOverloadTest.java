package io.tidemark.query;

import static io.tidemark.testkit.world.World.EPOCH_MICROS;
import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One reader's steady reads of three owners, each of which answers 1,000 asks a second in turn. */
class ReadOverloadTest implements QuerySender {
  private static final class Ask {
    final Query.KeyResult query;
    final Consumer<Answer> reply;
    boolean isWithdrawn;

    Ask(Query.KeyResult query, Consumer<Answer> reply) {
      this.query = query;
      this.reply = reply;
    }
  }

  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private final Layout layout = world.layout();
  private final HedgedReads reads =
      new HedgedReads(() -> layout, 0, this, world.loop()).withWallClock(world::nowMicros);
  private final List<Deque<Ask>> queues =
      IntStream.range(0, 3).<Deque<Ask>>mapToObj(node -> new ArrayDeque<>()).toList();
  private final boolean[] isStopped = new boolean[3];
  private final List<Long> answeredAfterMicros = new ArrayList<>();
  private Stage stage = Stage.FINAL;

  /** An ask that waits in a socket is read, and perhaps answered, before its withdrawal. */
  private boolean skipsWithdrawn;

  private int unavailable;

  ReadOverloadTest() {
    world.loop().every(MILLI, () -> IntStream.range(0, 3).forEach(this::answerOne));
  }

  @ParameterizedTest
  @CsvSource({"FINAL,false", "FINAL,true", "PROVISIONAL,false", "PROVISIONAL,true"})
  void aLoadThatWasBorneBeforeAPauseIsBorneAfterIt(Stage stage, boolean skipsWithdrawn) {
    this.stage = stage;
    this.skipsWithdrawn = skipsWithdrawn;
    read(700, 2);
    assertThat(answeredAfterMicros).hasSizeGreaterThan(1_300).allMatch(took -> took < 250 * MILLI);

    IntStream.range(0, 3).forEach(node -> isStopped[node] = true);
    read(700, 2);
    IntStream.range(0, 3).forEach(node -> isStopped[node] = false);
    read(700, 10);

    read(700, 2);
    assertThat(unavailable).isZero();
    assertThat(answeredAfterMicros).hasSizeGreaterThan(1_300).allMatch(took -> took < 250 * MILLI);
  }

  @Test
  void allReadsGetRoundADeadOwnerAtOnce() {
    read(700, 2);
    isStopped[reads.nearestOwner(0)] = true;

    read(700, 6);

    assertThat(unavailable).isZero();
    assertThat(answeredAfterMicros).hasSizeGreaterThan(4_000).allMatch(took -> took < 500 * MILLI);
  }

  @Test
  void readsGetRoundADeadOwnerThoughTheOthersAreLate() {
    read(700, 2);
    IntStream.range(0, 3).forEach(node -> isStopped[node] = true);
    read(700, 1);
    IntStream.range(0, 3).forEach(node -> isStopped[node] = node == reads.nearestOwner(0));

    read(700, 10);

    assertThat(unavailable).isZero();
  }

  private void read(int perSecond, int seconds) {
    answeredAfterMicros.clear();
    unavailable = 0;
    for (int i = 0; i < perSecond * seconds; i++) {
      long askedAt = world.nowMicros();
      reads.ask(
          new Query.KeyResult(layout.partitionOf("m42"), "m42", EPOCH_MICROS),
          0,
          answer -> {
            if (answer instanceof Answer.OneResult) {
              answeredAfterMicros.add(world.nowMicros() - askedAt);
            } else {
              unavailable++;
            }
          });
      world.runFor(SECOND / perSecond);
    }
  }

  @Override
  public Cancellable ask(int node, Query query, long waitMicros, Consumer<Answer> reply) {
    if (!(query instanceof Query.KeyResult result)) {
      return world.loop().schedule(0, () -> reply.accept(new Answer.Owners(List.of(0, 1, 2))));
    }
    Ask ask = new Ask(result, reply);
    queues.get(node).add(ask);
    return () -> ask.isWithdrawn = true;
  }

  private void answerOne(int node) {
    Deque<Ask> queue = queues.get(node);
    while (skipsWithdrawn && !queue.isEmpty() && queue.getFirst().isWithdrawn) {
      queue.removeFirst();
    }
    Ask ask = isStopped[node] ? null : queue.poll();
    if (ask != null && !ask.isWithdrawn) {
      var result =
          new Result(ask.query.key(), ask.query.window(), stage, Totals.ZERO, PairCounts.ZERO);
      ask.reply.accept(new Answer.OneResult(node, result.completeBefore(world.nowMicros())));
    }
  }
}
