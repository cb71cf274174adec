package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.Counter;
import io.tidemark.node.DigestCheck;
import io.tidemark.query.Query;
import io.tidemark.query.QuerySender;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two real owners are fed different events, and a third machine compares their finals. */
class DigestCheckTest {
  private static final long SECOND = Micros.SECOND;
  private static final List<Event> SAME = EventFixtures.steady(400, 1);

  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private OwnerFixture[] owners;
  private boolean losesMessages;
  private long coldUntilMicros = Micros.BEGINNING;

  @Test
  void equalFinalsRaiseNoAlarmHoweverEachOwnerStoredThem() {
    feed(
        with(authorization("x", 42, 450_000, 450_000)),
        with(authorization("x", 42, 450_000, 450_000)));
    for (int second = 15; second <= 495; second += 15) {
      owners[0].settle(EventFixtures.ms(1000L * second));
    }
    settle(1, 480);
    startAt(0);
    run(30);
    startAt(495);

    assertThat(run(30)).isZero();
  }

  @Test
  void aWindowThatIsEmptyOnEitherOwnerRaisesIt() {
    List<Event> one = List.of(authorization("x", 4200, 2_000, 2_000));
    for (boolean emptyHere : new boolean[] {true, false}) {
      feed(emptyHere ? List.of() : one, emptyHere ? one : List.of());
      settle(0, 5);
      settle(1, 5);
      startAt(5);
      assertThat(run(3)).isEqualTo(1);
    }
  }

  @Test
  void aResultThatMovedToAnotherWindowRaisesIt() {
    feed(
        List.of(authorization("x", 1, 1_500, 1_500)), List.of(authorization("x", 1, 2_500, 2_500)));
    settle(0, 5);
    settle(1, 5);
    startAt(5);

    assertThat(run(3)).isEqualTo(1);
  }

  @Test
  void anOwnerThatIsHundredsOfWindowsBehindIsComparedWhenItGetsThere() {
    for (int behind = 0; behind < 2; behind++) {
      feed(SAME, with(authorization("x", 42, 3_000, 3_000)));
      startAt(0);
      settle(1 - behind, 400);
      assertThat(run(5)).isZero();
      settle(behind, 4);
      assertThat(run(5)).isEqualTo(1);
    }
  }

  @Test
  void lostMessagesOnlyDelayIt() {
    feed(SAME, with(authorization("x", 42, 3_000, 3_000)));
    losesMessages = true;
    startAt(0);
    settle(0, 10);
    settle(1, 10);
    assertThat(run(10)).isZero();
    losesMessages = false;

    assertThat(run(10)).isEqualTo(1);
  }

  @Test
  void anOldDifferenceIsFoundAfterAllHaveRestarted() {
    feed(SAME, with(authorization("x", 42, 300_000, 300_000)));
    for (int owner = 0; owner < 2; owner++) {
      settle(owner, 400);
      owners[owner].machine.kill();
      owners[owner].machine.start();
    }
    startAt(400);

    assertThat(run(20)).isEqualTo(1);
  }

  @Test
  void whatIsColdIsNotReadAgain() {
    feed(
        with(authorization("cold", 42, 3_000, 3_000)),
        with(authorization("local", 42, 300_000, 300_000)));
    settle(0, 400);
    settle(1, 400);
    coldUntilMicros = EventFixtures.ms(290_000);
    startAt(400);

    assertThat(run(20)).isEqualTo(1);
  }

  @Test
  void windowsThatFilledAGapAreComparedAsTheyWereFilled() {
    for (int differences = 0; differences < 2; differences++) {
      feed(SAME, differences == 0 ? SAME : with(authorization("x", 42, 71_000, 71_000)));
      settle(0, 100);
      owners[1].removedBefore = EventFixtures.ms(10_000);
      settle(1, 100);
      assertThat(owners[1].owner.missingHistory()).isNotEmpty();
      owners[1].removedBefore = Micros.BEGINNING;
      owners[1].fillGaps(EventFixtures.ms(100_000));
      startAt(100);

      assertThat(run(10)).isEqualTo(differences);
    }
  }

  @Test
  void aComparisonStopsAtAGapThatOpenedWhileTheOwnerRan() {
    feed(SAME, SAME);
    settle(0, 50);
    settle(1, 20);
    owners[1].removedBefore = EventFixtures.ms(30_000);
    settle(1, 50);
    assertThat(owners[1].owner.missingHistory()).isNotEmpty();
    startAt(40);

    assertThat(run(10)).isZero();
  }

  private static List<Event> with(Event extra) {
    List<Event> events = new ArrayList<>(SAME);
    events.add(extra);
    return events;
  }

  private void feed(List<Event> here, List<Event> there) {
    owners = new OwnerFixture[] {new OwnerFixture(here), new OwnerFixture(there)};
  }

  private void settle(int owner, int second) {
    owners[owner].settle(EventFixtures.ms(1000L * second));
  }

  /** Starts the check anew as node 0, with a clock that stands at that second. */
  private void startAt(int second) {
    owners[0].passed = EventFixtures.ms(1000L * second);
    Clock clock = owners[0];
    int used = world.layout().partitionOf(KEY);
    QuerySender querySender =
        (node, query, wait, reply) -> {
          if (query.partition() == used && !(losesMessages && node == 1)) {
            Query.Digest range = (Query.Digest) query;
            OwnerFixture fixture = owners[node];
            var loop = world.machine(0).host().loop();
            fixture.owner.ask(
                new Query.Digest(fixture.partitionOf(KEY), range.fromMicros(), range.untilMicros()),
                "",
                wait,
                answer -> loop.execute(() -> reply.accept(answer)));
          }
          return Cancellable.NOTHING;
        };
    world.machine(0).kill();
    world
        .machine(0)
        .install(
            host -> {
              new DigestCheck(
                  host,
                  clock,
                  querySender,
                  () -> PartitionSet.of(IntStream.of(host.layout().partitionsOf(host.self()))),
                  partition -> List.of(0, 1),
                  partition -> coldUntilMicros);
              return (from, message) -> {};
            });
    world.machine(0).start();
  }

  /** Runs the three worlds side by side, and returns the alarms since the check started. */
  private long run(int seconds) {
    for (int step = 0; step < 50 * seconds; step++) {
      List.of(world, owners[0].world, owners[1].world).forEach(one -> one.runFor(SECOND / 50));
    }
    return world.machine(0).host().counters().get(Counter.DIGEST_MISMATCHES);
  }
}
