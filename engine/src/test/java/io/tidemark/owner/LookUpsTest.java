package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.history.Ranges;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A look-up names one saved copy, and gets the copy that counts in its place. */
class LookUpsTest {
  private static final Event FIRST = authorization("a", 100, 1000, 1000);

  @Test
  void aRepeatLeadsToTheCopyThatCountsHoweverLongAgoThatWasSaved() {
    OwnerFixture fixture =
        new OwnerFixture(
            LongStream.of(1000, 56_000, 116_000, 170_000)
                .mapToObj(at -> authorization("a", 100, at, at))
                .toList());

    for (long repeat : new long[] {56_000, 116_000, 170_000}) {
      fixture.settle(ms(repeat + 20_000));
      assertFinal(find(fixture, ms(repeat)), FIRST);
      assertFinal(find(fixture, null), FIRST);
    }
    fixture.settle(ms(400_000));
    assertFinal(find(fixture, ms(170_000)), FIRST);
  }

  @Test
  void aWalkThatIsTooLongForOneLookUpIsFinishedByLaterOnes() {
    OwnerFixture fixture =
        new OwnerFixture(
            LongStream.range(0, 40)
                .mapToObj(n -> authorization("a", 100, 1000 + n * 50_000, 1000 + n * 50_000))
                .toList());
    fixture.settle(ms(2_100_000));
    fixture.settle(ms(2_101_000));
    fixture.machine.disk().setDelay(100_000);
    Query query =
        new Query.FindEvent(fixture.partitionOf(KEY), KEY, Kind.AUTHORIZATION, "a", ms(1_951_000));

    List<Answer> answers = new ArrayList<>();
    int tries = 0;
    for (; tries < 20 && answers.isEmpty(); tries++) {
      Cancellable asking = fixture.owner.ask(query, "reader", 0, answers::add);
      fixture.world.runFor(1_000_000);
      asking.cancel();
    }

    assertThat(tries).isGreaterThan(1);
    assertThat(answers).hasSize(1);
    assertFinal(answers.get(0), FIRST);
  }

  @Test
  void aRepeatOfACopyThatKeepHasRemovedIsNotDenied() {
    OwnerFixture fixture =
        new OwnerFixture(List.of(FIRST, authorization("a", 100, 56_000, 56_000)));
    fixture.settle(ms(100_000));
    fixture.owner.removeBefore(ms(10_000));
    fixture.settle(ms(100_000));

    assertThat(find(fixture, ms(56_000))).isInstanceOf(Answer.Removed.class);
    assertThat(find(fixture, null)).isInstanceOf(Answer.Removed.class);
  }

  @Test
  void aRepeatLeadsAcrossLostWindowsToTheCopyThatCounts() {
    OwnerFixture fixture = withLostWindows(30_000, 40_000, 1000, 56_000);

    assertFinal(find(fixture, ms(56_000)), FIRST);
    assertFinal(find(fixture, ms(27_000)), FIRST);
    fixture.settle(ms(400_000));
    assertFinal(find(fixture, ms(56_000)), FIRST);
  }

  /** The first is just over two horizons before the last, and only the second links them. */
  @Test
  void aCopyThatARepeatBeyondLostWindowsLinksIsFound() {
    OwnerFixture fixture = withLostWindows(10_000, 30_000, 1000, 4000, 61_600);
    fixture.settle(ms(400_000));

    assertFinal(find(fixture, ms(61_600)), FIRST);
  }

  /** The first two are just over two horizons apart, so the second counts. */
  @Test
  void aCopyThatCountsInLostWindowsIsNotTakenForAnEarlierOne() {
    OwnerFixture fixture = withLostWindows(55_000, 62_000, 1100, 61_200, 61_900, 100_000);

    assertThat(find(fixture, ms(61_900))).isInstanceOf(Answer.Missing.class);
    assertThat(find(fixture, ms(100_000))).isInstanceOf(Answer.Missing.class);
  }

  private static OwnerFixture withLostWindows(long from, long until, long... copiesAt) {
    OwnerFixture fixture =
        new OwnerFixture(
            LongStream.of(copiesAt).mapToObj(at -> authorization("a", 100, at, at)).toList());
    fixture.settle(ms(from - 5000));
    Ranges later = Ranges.of(ms(until), Micros.NEVER);
    var losses =
        new AcceptedLosses(
            IncompleteWindows.inAllPartitions(later, later), Ranges.of(ms(from), ms(until)));
    ((PartitionGroup) fixture.feed().sink)
        .tellAll(shard -> shard.allowFor(losses, Micros.BEGINNING));
    fixture.settle(ms(copiesAt[copiesAt.length - 1] + 4000));
    return fixture;
  }

  @Test
  void anotherEventOfTheSameIdIsNotGivenForTheOneThatWasSent() {
    Event second = authorization("a", 200, 120_000, 120_000);
    OwnerFixture fixture = new OwnerFixture(List.of(FIRST, second));

    fixture.settle(ms(5000));
    assertThat(find(fixture, ms(120_000))).isInstanceOf(Answer.NotFound.class);

    fixture.settle(ms(125_000));
    assertFinal(find(fixture, ms(1000)), FIRST);
    assertFinal(find(fixture, ms(120_000)), second);
    assertThat(find(fixture, ms(60_000))).isInstanceOf(Answer.NotFound.class);

    fixture.owner.removeBefore(ms(50_000));
    fixture.settle(ms(125_000));
    assertThat(find(fixture, ms(1000))).isInstanceOf(Answer.Removed.class);
  }

  @Test
  void aFileThatKeepDeletesDuringTheSearchDoesNotHideAnEventThatIsKept() {
    Event kept = authorization("a", 100, 130_000, 130_000);

    assertFinal(findWhileKeepPasses(kept, ms(129_000)), kept);
    assertThat(findWhileKeepPasses(kept, ms(131_000))).isEqualTo(new Answer.Removed(ms(131_000)));
    assertThat(findWhileKeepPasses(kept, ms(250_000))).isEqualTo(new Answer.Removed(ms(250_000)));
  }

  private static Answer findWhileKeepPasses(Event wanted, long keptFromMicros) {
    List<Event> events = new ArrayList<>(List.of(wanted));
    for (long at = 1000; at < 400_000; at += 10_000) {
      events.add(authorization("other" + at, 1, at, at));
    }
    OwnerFixture fixture = new OwnerFixture(events);
    fixture.settle(ms(400_000));
    fixture.settle(ms(401_000));
    int partition = fixture.partitionOf(KEY);
    Runnable goOn = fixture.machine.disk().stall("owner-search-" + partition);
    long sent = wanted.savedStamp().earliest() - fixture.settings.horizonMicros();
    List<Answer> answers =
        fixture.askLater(new Query.FindEvent(partition, KEY, Kind.AUTHORIZATION, "a", sent), 0);
    fixture.world.runFor(100_000);

    fixture.owner.removeBefore(keptFromMicros);
    fixture.settle(ms(401_000));
    assertThat(answers).isEmpty();
    goOn.run();
    fixture.world.runFor(1_000_000);

    assertThat(answers).hasSize(1);
    return answers.get(0);
  }

  private static Answer find(OwnerFixture fixture, Long sent) {
    return fixture.ask(
        new Query.FindEvent(fixture.partitionOf(KEY), KEY, Kind.AUTHORIZATION, "a", sent), 0);
  }

  private static void assertFinal(Answer answer, Event counted) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Found.class,
            found -> {
              assertThat(found.event()).isEqualTo(counted);
              assertThat(found.isFinal()).isTrue();
            });
  }

  /** The first copy's page ends within two horizons of the second, so it has to be read. */
  @Test
  void aCopyIsNotDeniedWhileTheDiskIsReadToSeeWhetherItIsARepeat() {
    Event again = authorization("a", 1, 60_500, 60_500);
    var owner =
        new OwnerFixture(
            1,
            Settings.DEFAULTS,
            1 << 10,
            List.of(
                authorization("a", 1, 0, 0),
                authorization("a", 1, 100, 100),
                authorization("b", 1, 900, 900),
                again));
    owner.settle(ms(30_000));
    owner.settle(ms(60_000));
    owner.machine.disk().hang(SimulatedDisk.Hang.BEFORE_JOBS);
    owner.settle(ms(60_600));

    Query find =
        new Query.FindEvent(owner.partitionOf(KEY), KEY, Kind.AUTHORIZATION, "a", ms(60_500));
    List<Answer> answers = owner.askLater(find, 0);
    owner.world.runFor(Micros.SECOND / 2);
    owner.machine.disk().respond();
    owner.world.runFor(Micros.SECOND);

    assertThat(answers).singleElement().isInstanceOf(Answer.Unavailable.class);
    assertThat(owner.ask(find, Answer.Found.class).event()).isEqualTo(again);
  }

  @Test
  void aDenialSaysHowFarBackItLooked() {
    OwnerFixture fixture = new OwnerFixture(List.of(FIRST));
    fixture.settle(ms(200_000));

    assertThat(find(fixture, null)).isEqualTo(new Answer.NotFound(ms(140_000), ms(200_000), false));
    assertThat(find(fixture, ms(100_000)))
        .isEqualTo(new Answer.NotFound(ms(70_000), ms(200_000), true));
  }

  @Test
  void aDenialIsFinalOnlyOnceTheFrontierIsOverAHorizonPastSent() {
    OwnerFixture fixture = new OwnerFixture(List.of(FIRST));
    fixture.settle(ms(200_000));

    assertThat(find(fixture, ms(170_000)))
        .isEqualTo(new Answer.NotFound(ms(140_000), ms(200_000), false));
    assertThat(find(fixture, ms(170_000) - 1))
        .isEqualTo(new Answer.NotFound(ms(140_000) - 1, ms(200_000), true));
  }
}
