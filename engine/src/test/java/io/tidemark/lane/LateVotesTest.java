package io.tidemark.lane;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.MessageTopic;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 votes for node 1 in lane 0, and the vote arrives when a later leader has long gone on. */
class LateVotesTest {
  private final LaneFixture fixture = new LaneFixture(1, 3, 3);
  private final World world = fixture.world;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatLacksWhatALaterLeaderCommittedDoesNotStopTheLane(boolean knowsOfIt) {
    fixture.assertRecovers();
    List<byte[]> votes = holdBackVotes();
    assertThat(fixture.confirmsWithin(0, 10 * SECOND)).isTrue();
    world.runFor(2 * SECOND);
    Lane sound = fixture.lane(2, 0);
    Lane stale = fixture.lane(1, 0);
    long number = sound.committed();
    assertThat(number).isGreaterThan(stale.committed());
    if (knowsOfIt) {
      var entry = new CommitPoint(0, number, sound.termAt(number), sound.promisedMicros());
      onNodeOne(() -> fixture.lanes(1).check(0, entry));
    }

    boolean led = false;
    for (byte[] vote : votes) {
      WireReader in = new WireReader(vote);
      onNodeOne(() -> fixture.lanes(1).receive(MessageTopic.of(in.int8()), 2, in));
      led |= world.runUntil(stale::leads, 20 * MILLI);
    }

    assertThat(led).isEqualTo(!knowsOfIt);
    assertThat(stale.rolledBackToMicros()).isEmpty();
    world.network().heal();
    fixture.assertRecovers();
  }

  /** Leaves node 1 cut off. */
  private List<byte[]> holdBackVotes() {
    // Node 1 gets the best log.
    Cancellable behind = world.network().drop((from, to, message) -> from == 0 && to == 2);
    world.runFor(100 * MILLI);
    world.machine(0).pause();
    world.runFor(100 * MILLI);
    behind.cancel();
    List<byte[]> votes = new ArrayList<>();
    Cancellable held =
        world
            .network()
            .drop(
                (from, to, message) -> {
                  if (from == 2
                      && to == 1
                      && LaneFixture.isReport(message)
                      && LaneFixture.isAbout(0, message)) {
                    votes.add(message);
                  }
                  return to == 1;
                });
    world.runFor(1_500 * MILLI);
    held.cancel();
    world.network().isolate(1);
    world.machine(0).resume();
    return votes;
  }

  private void onNodeOne(Runnable action) {
    world.machine(1).host().loop().execute(action);
  }
}
