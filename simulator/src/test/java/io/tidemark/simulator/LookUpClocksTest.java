package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.host.MessageTopic;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.testkit.StoredIds;
import io.tidemark.testkit.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A saved event is held up on its way to the owners, and is looked up while clocks are wrong. */
@Tag("slow")
class LookUpClocksTest {
  private static final String KEY = "shop";
  private static final String HELD_UP = "the-event-that-is-held-up";
  private static final int HOME = 1;
  private static final int OWNER = 0;

  private final BareCluster cluster = new BareCluster(0, 0, 0);
  private final World world = cluster.world;

  /** The third clock is right but vague, so it backs either of the others. */
  LookUpClocksTest() {
    world.machine(HOME).setClock(0, MILLI, 0);
    world.machine(2).setClock(0, 240 * MILLI, 0);
    world.machine(OWNER).setClock(0, MILLI, 0);
    world.runFor(10 * SECOND);
  }

  @Test
  void itIsNotDeniedIfAllClocksAreRight() {
    assertThat(lookUp("unpaid")).isInstanceOf(Answer.NotFound.class);
    saveAndHoldUp();
    assertThat(lookUp(HELD_UP)).isInstanceOf(Answer.Unavailable.class);
  }

  @Test
  void norIfTheLanesClockIsFast() {
    world.machine(HOME).clock().jump(220 * MILLI);
    world.runFor(10 * SECOND);
    assertThat(lookUp("unpaid")).isInstanceOf(Answer.NotFound.class);
    saveAndHoldUp();
    assertThat(lookUp(HELD_UP)).isNotInstanceOf(Answer.NotFound.class);
  }

  @Test
  void norIfTheOwnersClockIsSlow() {
    world.machine(OWNER).clock().jump(-220 * MILLI);
    world.runFor(10 * SECOND);
    assertThat(lookUp("unpaid")).isInstanceOf(Answer.NotFound.class);
    saveAndHoldUp();
    assertThat(lookUp(HELD_UP)).isNotInstanceOf(Answer.NotFound.class);
  }

  @Test
  void norIfTheOwnerWakesWithBothOfItsClocksStale() {
    world.machine(OWNER).suspend();
    world.runFor(300 * MILLI);
    world.machine(OWNER).clock().jump(-300 * MILLI);
    world.machine(OWNER).resume();
    saveAndHoldUp();
    assertThat(lookUp(HELD_UP)).isNotInstanceOf(Answer.NotFound.class);
  }

  @Test
  void norIfAllClocksJumpBackTogether() {
    saveAndHoldUp();
    world.machines().forEach(machine -> machine.clock().jump(-3 * SECOND));
    world.runFor(SECOND);
    assertThat(lookUp(HELD_UP)).isNotInstanceOf(Answer.NotFound.class);
  }

  @Test
  void anAbsentEventIsStillDeniedAfterAllClocksHaveJumpedBack() {
    world.machines().forEach(machine -> machine.clock().jump(-3 * SECOND));
    world.runFor(SECOND);
    assertThat(lookUp("unpaid")).isInstanceOf(Answer.NotFound.class);
  }

  @Test
  void aLostQuestionToALeaderIsAskedAgain() {
    long untilMicros = world.nowMicros() + 500 * MILLI;
    world
        .network()
        .drop(
            (from, to, message) ->
                message[0] == MessageTopic.READ_INDEX.code() && world.nowMicros() < untilMicros);
    assertThat(lookUp("unpaid")).isInstanceOf(Answer.NotFound.class);
    assertThat(world.nowMicros()).isGreaterThan(untilMicros);
  }

  private void saveAndHoldUp() {
    world
        .network()
        .drop(
            (from, to, message) ->
                message[0] == MessageTopic.ROUTE.code()
                    && new String(message, StandardCharsets.ISO_8859_1)
                        .contains(StoredIds.spelling(HELD_UP)));
    EventWriter run = new EventWriter(64);
    run.add(Event.authorization(HELD_UP, KEY, 42).withSent(world.nowMicros()));
    List<Receipt> got = new ArrayList<>();
    cluster.on(HOME, node -> node.submit(run.batch(), all -> got.add(all.get(0))));
    assertThat(first(got)).isInstanceOf(Receipt.Saved.class);
  }

  private Answer lookUp(String id) {
    Query find =
        new Query.FindEvent(world.layout().partitionOf(KEY), KEY, Kind.AUTHORIZATION, id, null);
    List<Answer> got = new ArrayList<>();
    cluster.on(OWNER, node -> node.querySender().ask(OWNER, find, 0, got::add));
    return first(got);
  }

  private <T> T first(List<T> got) {
    assertThat(world.runUntil(() -> !got.isEmpty(), 10 * SECOND)).isTrue();
    return got.get(0);
  }
}
