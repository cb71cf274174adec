package io.tidemark.query;

import static io.tidemark.testkit.world.World.EPOCH_MICROS;
import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.result.ResultBlock;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client that has history to read, and whose answers queue on the way, in simulated time. */
class SlowLinkTest {
  private static final int NODES = 3;
  private static final int WINDOWS = 30;

  private final World world = new World(1, Cluster.standard(NODES, Settings.DEFAULTS));
  private final Link link = new Link();
  private Loop loop;
  private HedgedReads reads;
  private long completeBefore;

  /** How long the finals of the history need on the link, if each crosses it once. */
  private long neededMicros;

  @BeforeEach
  void start() {
    world.boot(host -> (from, message) -> {});
    world.runFor((WINDOWS + 1) * SECOND);
    loop = world.machine(0).host().loop();
    loop.every(Link.STEP_MICROS, link::carry);
    reads = new HedgedReads(world::layout, 0, link, loop);
    neededMicros = WINDOWS * world.layout().partitions() * Link.BLOCK_MICROS;
  }

  @Test
  void historyTakesLittleLongerThanItsBytesNeed() {
    assertThat(readsHistoryWithin(Interest.ALL_FINALS, 3 * neededMicros / 2)).isTrue();
  }

  @Test
  void provisionalResultsDoNotCrowdOutTheFinals() {
    assertThat(readsHistoryWithin(Interest.ALL_FINALS.withProvisional(), 3 * neededMicros))
        .isTrue();
  }

  @Test
  void aLateAnswerIsTakenEvenIfNothingShowedThatItWasComing() {
    link.lateMicros = 30 * SECOND;
    link.isSlowFrom = node -> false;

    assertThat(readsHistoryWithin(Interest.ALL_FINALS, WINDOWS * link.lateMicros)).isTrue();
  }

  @Test
  void oneOwnerWithASlowLinkIsPassedOver() {
    int slow = reads.soonestOwner(0);
    link.isSlowFrom = node -> node == slow;

    assertThat(readsHistoryWithin(Interest.ALL_FINALS, 5 * SECOND)).isTrue();
  }

  private boolean readsHistoryWithin(Interest interest, long limitMicros) {
    new Subscription(
        reads,
        interest,
        Position.at(EPOCH_MICROS),
        new Subscription.Listener() {
          @Override
          public void onFinal(ResultBlock block, int owner) {}

          @Override
          public void onCompleteBefore(long window) {
            completeBefore = window;
          }

          @Override
          public void onEnd(Answer why) {
            throw new AssertionError(why);
          }
        });
    return world.runUntil(() -> completeBefore >= EPOCH_MICROS + WINDOWS * SECOND, limitMicros);
  }

  /** Each node's answers arrive in order, wanted or not, and the nodes share the link fairly. */
  private final class Link implements QuerySender {
    static final long STEP_MICROS = 10 * MILLI;
    static final long BLOCK_MICROS = SECOND;

    final List<FakeOwner> owners =
        IntStream.range(0, NODES).mapToObj(node -> new FakeOwner(world, node)).toList();

    /** For each node, what happens at each step that it gets. */
    final List<Deque<Runnable>> queues =
        IntStream.range(0, NODES).<Deque<Runnable>>mapToObj(node -> new ArrayDeque<>()).toList();

    IntPredicate isSlowFrom = node -> true;
    long lateMicros;
    int turn;

    @Override
    public Cancellable ask(int node, Query query, long waitMicros, Consumer<Answer> reply) {
      boolean[] withdrawn = {false};
      Consumer<Answer> send =
          answer ->
              send(
                  node,
                  answer,
                  () -> {
                    if (!withdrawn[0]) {
                      reply.accept(answer);
                    }
                  });
      Cancellable asked = owners.get(node).ask(query, "", waitMicros, send);
      return () -> {
        withdrawn[0] = true;
        asked.cancel();
      };
    }

    @Override
    public boolean isReceivingFrom(int node) {
      return !queues.get(node).isEmpty();
    }

    private void send(int node, Answer answer, Runnable arrive) {
      if (!isSlowFrom.test(node)) {
        loop.schedule(lateMicros, arrive);
        return;
      }
      int blocks =
          answer instanceof Answer.Blocks finals
              ? finals.blocks().size()
              : answer instanceof Answer.Changes ? 1 : 0;
      for (int step = 1; step < blocks * BLOCK_MICROS / STEP_MICROS; step++) {
        queues.get(node).add(() -> {});
      }
      queues.get(node).add(arrive);
    }

    void carry() {
      for (int tried = 0; tried < NODES; tried++) {
        Deque<Runnable> queue = queues.get(turn++ % NODES);
        if (!queue.isEmpty()) {
          queue.remove().run();
          return;
        }
      }
    }
  }
}
