package io.tidemark.owner;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Cancellable;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EndedCallTest {

  /** What holds the query also holds its shard, which may be closed long before the caller ends. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itKeepsNothingOfTheShardOnTheHeap(boolean isCancelled) throws InterruptedException {
    var fixture = new OwnerFixture(List.of());
    Query[] query = {new Query.Digest(0, 0, SECOND)};
    var held = new WeakReference<>(query[0]);
    Cancellable call = fixture.owner.ask(query[0], "", 0, answer -> {});
    query[0] = null;
    if (isCancelled) {
      call.cancel();
    }
    fixture.world.runFor(SECOND);

    assertCollected(held);
    Reference.reachabilityFence(call);
  }

  /** The reader of a list leads to the answers of all the other partitions. */
  @Test
  void aJobThatStillWaitsKeepsNothingOfAReaderThatHasGone() throws InterruptedException {
    var fixture = new OwnerFixture(List.of());
    fixture.settle(EventFixtures.ms(10_000));
    fixture.machine.disk().stall("owner-query-0");

    WeakReference<?> held = askAndLeave(fixture, new Query.Window(0, EventFixtures.ms(0)));

    assertCollected(held);
    Reference.reachabilityFence(fixture);
  }

  private static WeakReference<?> askAndLeave(OwnerFixture fixture, Query query) {
    List<Answer> answers = new ArrayList<>();
    Cancellable call = fixture.owner.ask(query, "", 0, answers::add);
    fixture.world.runFor(SECOND);
    call.cancel();
    fixture.world.runFor(SECOND);
    assertThat(answers).isEmpty();
    return new WeakReference<>(answers);
  }

  private static void assertCollected(WeakReference<?> held) throws InterruptedException {
    // Java 17 skips a collection while any other test's thread is in a critical native call.
    for (int tries = 0; tries < 100 && !held.refersTo(null); tries++) {
      System.gc();
      Thread.sleep(tries);
    }

    assertThat(held.get()).isNull();
  }
}
