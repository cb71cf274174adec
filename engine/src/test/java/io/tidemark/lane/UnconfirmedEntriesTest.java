package io.tidemark.lane;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.world.World;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry that may be the only proof of a rollback is kept until a holder has it too. */
class UnconfirmedEntriesTest {
  private static final CommitPoint LOST = new CommitPoint(0, 367, 1, 40 * SECOND);

  private final SeenEntries seen = new SeenEntries();

  @Test
  void anEntryOfALaterTermDoesNotDisplaceTheProofUntilALossIsAccepted() {
    seen.note(0, LOST, 0, SECOND);
    for (int number = 35; number < 500; number++) {
      seen.note(0, new CommitPoint(0, number, 2, number * SECOND), 0, SECOND);
    }

    WireWriter saved = new WireWriter();
    seen.writeTo(saved);
    SeenEntries restarted = SeenEntries.read(new WireReader(saved.toBytes()));
    assertThat(restarted.all(0)).contains(LOST).hasSize(3);
    assertThat(restarted.showsRollback(0)).isTrue();

    var resumed = new CommitPoint(1, 35, 9, 600 * SECOND);
    restarted.note(0, resumed, 0, SECOND);
    restarted.note(0, LOST, 0, SECOND);
    assertThat(restarted.all(0)).containsExactly(resumed);
  }

  /** All that tells the two apart is an entry's frontier, since the term is used a second time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatHeardNothingForAWhileHasItsEntryChecked(boolean wentBack) {
    var fixture = new LaneFixture(1, 6, 3);
    World world = fixture.world;
    fixture.assertRecovers();
    assertThat(Arrays.stream(world.layout().holders(0))).doesNotContain(5);
    CommitPoint first = newestOf(fixture.lane(0, 0), wentBack ? -1 : 0);
    seen.note(0, first, 0, SECOND);
    world.machine(0).crash();
    world.machine(0).start();
    world.runFor(2 * SECOND);
    fixture.assertRecovers();
    Lane lane = fixture.lane(0, 0);
    seen.note(0, newestOf(lane, 0), 2 * SECOND, SECOND);
    assertThat(seen.unconfirmedLanes()).containsExactly(0);

    fixture.lanes(5).holdAgainst(seen, new Trails());
    world.runFor(2 * SECOND);

    assertThat(lane.stranded()).isEqualTo(wentBack);
    assertThat(seen.unconfirmedLanes().isEmpty()).isEqualTo(!wentBack);
  }

  @Test
  void anEntryFromAfterAForgottenLossStopsALaneThatHasPassedIt() {
    var fixture = new LaneFixture(1, 3, 3);
    fixture.assertRecovers();
    Lane lane = fixture.lane(0, 0);
    var entry = new CommitPoint(1, 5, 1L << 50, lane.newest().frontier() - 1);

    fixture.world.machine(0).host().loop().execute(() -> fixture.lanes(0).check(0, entry));

    assertThat(fixture.world.runUntil(lane::stranded, SECOND)).isTrue();
  }

  private static CommitPoint newestOf(Lane lane, long errorMicros) {
    long number = lane.committed();
    return new CommitPoint(0, number, lane.termAt(number), lane.newest().frontier() + errorMicros);
  }
}
