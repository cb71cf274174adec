package io.tidemark.query;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Kind;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A reader of three owners, which all have too many look-ups for the first five seconds. */
class BusyLookUpsTest implements QuerySender {
  private static final Answer ABSENT = new Answer.NotFound(0, World.EPOCH_MICROS, true);

  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private final long busyUntilMicros = world.nowMicros() + 5 * SECOND;
  private final List<Answer> answers = new ArrayList<>();

  @Test
  void aLookUpWithAShortWaitIsRefusedAtOnce() {
    lookUp(SECOND);
    world.runFor(10 * MILLI);

    assertThat(answers).containsExactly(Query.FindEvent.BUSY);
  }

  @Test
  void oneWithALongWaitIsAskedAgain() {
    lookUp(30 * SECOND);
    world.runFor(6 * SECOND);

    assertThat(answers).containsExactly(ABSENT);
  }

  private void lookUp(long waitMicros) {
    var query = new Query.FindEvent(world.layout().partitionOf("m"), "m", Kind.SIGNAL, "e", 1L);
    new HedgedReads(world::layout, 0, this, world.loop()).ask(query, waitMicros, answers::add);
  }

  @Override
  public Cancellable ask(int node, Query query, long waitMicros, Consumer<Answer> reply) {
    Answer answer =
        !(query instanceof Query.FindEvent)
            ? new Answer.Owners(List.of(0, 1, 2))
            : world.nowMicros() < busyUntilMicros ? Query.FindEvent.BUSY : ABSENT;
    return world.loop().schedule(MILLI, () -> reply.accept(answer));
  }
}
