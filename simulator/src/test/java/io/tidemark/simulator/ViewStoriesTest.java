package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Schema;
import io.tidemark.event.Event;
import io.tidemark.host.Counter;
import io.tidemark.host.MessageTopic;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.simulator.check.Inventory;
import io.tidemark.simulator.check.ModelView;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.AlertSubscriber;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Stamp;
import io.tidemark.views.AlertScreen;
import io.tidemark.views.sql.SqlChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Views with more keys, and over more steps, than a seed has. Each answer is held to brute force.
 */
@Tag("slow")
class ViewStoriesTest {
  private static final ModelView.Column KEY = new ModelView.Column("key", Event::key);
  private static final ModelView.Column DEVICE = new ModelView.Column("device", Event::device);
  private static final ModelView.Column ID = new ModelView.Column("id", Event::id);
  private static final ViewKey D1 = ViewKey.of(List.of("d1"));

  private LossStory story = new LossStory(3, "2s");
  private World world = story.world;
  private SimulatedCluster nodes = story.nodes;
  private final SplittableRandom random = new SplittableRandom(1);
  private int sent;

  @Test
  void aLongWindowGivesEveryAlertOnceThroughARestartOfAllAndWithNextToNoMemory() {
    world.machine(1).setMemoryBudget(16 << 10);
    restart(1);
    story.awaitWhole();
    ViewOutline byDevice = create("by_device", 66, DEVICE, KEY, 6);
    ViewOutline byShop = create("by_shop", 20, KEY, ID, 75);
    List<AlertSubscriber> subscribers =
        new ArrayList<>(List.of(follow(byDevice, 0), follow(byShop, 1)));
    send(90, 40, 200);
    IntStream.range(0, nodes.size()).forEach(this::restart);
    story.awaitWhole();
    send(10, 40, 200);
    subscribers.add(follow(byDevice, 1));

    long old = byDevice.firstEndMicros() + 70 * SECOND;
    for (int owner = 0; owner < nodes.size(); owner++) {
      assertThat(statusAt(owner, byDevice, D1, old)).isEqualTo(Status.FINAL);
    }
    end(subscribers, 500);
  }

  @Test
  void subqueriesGiveEveryAlertOnceThroughAStandInARestartOfAllAndWithNextToNoMemory() {
    useSixNodesWithGrace();
    world.machine(1).setMemoryBudget(16 << 10);
    restart(1);
    story.awaitWhole();
    ViewOutline unpaired = create(model("unpaired", 3, DEVICE, ID, 1).with(exists(true, "=")));
    ViewOutline strangers = create(model("strangers", 1, ID, KEY, 0).with(exists(false, "<>")));
    List<AlertSubscriber> subscribers =
        new ArrayList<>(List.of(follow(unpaired, 0), follow(strangers, 1)));
    sendPairs(5, 10, 20);
    world.machine(2).crash();
    sendPairs(15, 10, 20);
    world.machine(2).start();
    // One merchant's pairs fill several pages of each window.
    sendPairs(2, 150, 1);
    IntStream.range(0, nodes.size()).forEach(this::restart);
    story.awaitWhole();
    sendPairs(5, 10, 20);
    subscribers.addAll(List.of(follow(unpaired, 1), follow(strangers, 2)));

    end(subscribers, 5_000);
  }

  /**
   * A quarter of the events are one device's, whose frames don't fit in the small node's memory.
   */
  @Test
  void eachEventIsJudgedOnceThroughAStandInANewRuleARestartOfAllAndWithNextToNoMemory() {
    useSixNodesWithGrace();
    world.machine(1).setMemoryBudget(64 << 10);
    restart(1);
    story.awaitWhole();
    ViewOutline busy = create(framed("busy", 12, DEVICE, 2));
    ViewOutline lonely = create(framed("lonely", 1, KEY, 0).with(exists(true, "=")));
    List<AlertSubscriber> subscribers =
        new ArrayList<>(List.of(follow(busy, 1), follow(lonely, 0)));
    sendPairs(5, 5, 20);
    world.machine(2).crash();
    sendPairs(15, 5, 20);
    world.machine(2).start();
    create(framed("busy", 12, DEVICE, 3));
    sendPairs(3, 5, 20);
    IntStream.range(0, nodes.size()).forEach(this::restart);
    story.awaitWhole();
    sendPairs(5, 5, 20);
    subscribers.addAll(List.of(follow(busy, 2), follow(lonely, 1)));

    end(subscribers, 4_000);
  }

  @Test
  void aBusyKeysFramesAreReadOnceAndQuietKeysNever() {
    useSixNodesWithGrace();
    List<AlertSubscriber> subscribers = List.of(follow(create(framed("busy", 20, DEVICE, 30)), 0));
    sendPairs(30, 4, 20);

    assertThat(
            world.machines().stream()
                .mapToLong(one -> one.host().counters().get(Counter.VIEW_KEYS_LOADED))
                .max()
                .orElseThrow())
        .isBetween(1L, 3L);
    end(subscribers, 200);
  }

  /** Each stamp is 400 ms wide, so two fifths of the events straddle each switch. */
  @Test
  void everyEventIsJudgedByExactlyOneVersion() {
    useSixNodesWithGrace();
    List<String> ids = new ArrayList<>();
    ViewOutline first = create(plain(0));
    Cancellable paying =
        world
            .loop()
            .every(
                50 * MILLI,
                () -> {
                  ids.add("p" + sent++);
                  long now = world.nowMicros();
                  nodes.submit(
                      0,
                      List.of(
                          Event.authorization(ids.get(ids.size() - 1), "m", 5)
                              .withStamp(new Stamp(now - 400 * MILLI, now))),
                      receipts -> {});
                });
    world.runFor(2 * SECOND);
    IntStream.rangeClosed(1, 4).forEach(limit -> create(plain(limit)));
    paying.cancel();
    List<String> judged = new ArrayList<>();
    Set<Integer> versions = new TreeSet<>();
    var subscription = new AlertSubscription(nodes.reads(1, false), first, AlertPosition.before(0));
    for (long end = world.nowMicros() + SECOND; subscription.nextEndMicros() <= end; ) {
      subscription.next(
          batch ->
              batch
                  .alerts()
                  .forEach(
                      alert -> {
                        judged.add(requireNonNull(alert.event()).id());
                        versions.add(alert.version());
                      }));
      world.runFor(2 * SECOND);
    }

    assertThat(judged).isEqualTo(ids);
    assertThat(versions).containsExactly(1, 2, 3, 4, 5);
    end(List.of(), ids.size() - 1);
  }

  private void useSixNodesWithGrace() {
    story = new LossStory(6, Map.of("horizon", "2s", "grace", "500ms"));
    world = story.world;
    nodes = story.nodes;
  }

  /** Every second has alerts, so the lists are made anew from each other. */
  @Test
  void raisedKeysAreListedInPagesFromOneSweepAndTheAlertsSince() {
    world.machine(0).setMemoryBudget(256 << 10);
    restart(0);
    story.awaitWhole();
    ViewOutline view = create("listed", 10, DEVICE, KEY, 3);
    long listed = 0;
    for (int round = 0; round < 12; round++) {
      send(7, 100, 200);
      long end = view.endFrom(world.nowMicros() - 3 * SECOND);
      for (int partition : view.partitions(world.layout().partitions())) {
        for (AlertPosition from = AlertPosition.before(end); from.endMicros() == end; ) {
          var page =
              (Answer.ViewResults) story.ask(0, new Query.Raised(partition, view.id(), from, 7));
          listed += page.results().size();
          from = page.next();
        }
      }
    }

    assertThat(listed).isGreaterThan(1_000);
    end(List.of(), listed - 1);
    run("DROP VIEW listed");
    world.runFor(40 * SECOND);
    assertThat(world.machines()).allMatch(machine -> scratchOf(machine).isEmpty());
  }

  @Test
  void aPageOfNoRaisedKeysOrTooManyIsInvalidAndStopsNoOwner() {
    ViewOutline view = create("listed", 10, DEVICE, KEY, 3);
    send(7, 100, 200);
    send(7, 100, 200);
    AlertPosition from = AlertPosition.before(view.endFrom(world.nowMicros() - 3 * SECOND));

    for (int limit : new int[] {0, Query.Raised.MAX_KEYS + 1}) {
      for (int partition : view.partitions(world.layout().partitions())) {
        assertThat(askDirectly(new Query.Raised(partition, view.id(), from, limit)))
            .isInstanceOf(Answer.Invalid.class);
      }
    }
  }

  /** The simulation's checks would take a refusal for a wrong answer. */
  private Answer askDirectly(Query query) {
    List<Answer> answers = new ArrayList<>();
    nodes.call(0, node -> node.querySender().ask(0, query, SECOND, answers::add));
    world.runFor(2 * SECOND);
    return answers.get(0);
  }

  private static ModelView plain(int limit) {
    var where = new ModelView.Filter("amount >= " + limit, event -> event.amount() >= limit);
    return new ModelView(
        "plain", SECOND, SECOND, 0, where, List.of(KEY), List.of(), List.of(), null, 0L);
  }

  private static ModelView framed(String name, int seconds, ModelView.Column group, long limit) {
    var ids = new ModelView.Sum(ID, true, null);
    return new ModelView(
        name,
        SECOND,
        (seconds + 2) * SECOND,
        0,
        new ModelView.Filter("1 = 1", any -> true),
        List.of(group),
        List.of(ids, new ModelView.Sum(null, false, null)),
        List.of(List.of(new ModelView.Limit(ids, true, limit))),
        null,
        seconds * SECOND);
  }

  private static ModelView.Exists exists(boolean isNegated, String comparison) {
    return new ModelView.Exists(
        isNegated,
        -10 * MILLI,
        10 * MILLI,
        "s.device " + comparison + " a.device",
        (a, s) -> Objects.equals(a.device(), s.device()) == comparison.equals("="));
  }

  /**
   * Ten times a second. The two of a pair go to different nodes, and often to different windows.
   */
  private void sendPairs(int seconds, int pairs, int merchants) {
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      List<List<Event>> batches = List.of(new ArrayList<>(), new ArrayList<>());
      for (int pair = 0; pair < pairs; pair++) {
        String key = "m" + random.nextInt(merchants);
        String device = "d" + random.nextInt(200);
        long start = world.nowMicros() - random.nextLong(25 * MILLI, 125 * MILLI);
        for (Event event :
            List.of(Event.authorization("a" + sent++, key, 5), Event.signal("s" + sent++, key))) {
          long earliest = start + random.nextLong(25 * MILLI);
          long width =
              random.nextInt(4) == 0 ? random.nextLong(400 * MILLI) : random.nextLong(5 * MILLI);
          batches
              .get(sent % 2)
              .add(
                  event
                      .withDevice(random.nextInt(4) == 0 ? "d1" : device)
                      .withStamp(new Stamp(earliest, earliest + width)));
        }
      }
      nodes.submit(0, batches.get(0), receipts -> {});
      nodes.submit(3 + tenth % 3, batches.get(1), receipts -> {});
      world.runFor(100 * MILLI);
    }
  }

  @Test
  void aRestartedOwnerCopiesTheStepsAndNobodyReadsTheirEventsAgain() {
    ViewOutline view = create("copied", 20, DEVICE, KEY, 6);
    send(40, 100, 200);
    world.runFor(3 * SECOND);
    long readByOthers = eventsRead(0) + eventsRead(2);
    restart(1);
    story.awaitWhole();
    world.runFor(5 * SECOND);

    assertThat(eventsRead(0) + eventsRead(1) + eventsRead(2)).isEqualTo(readByOthers);
    checkPresentAt(1, view);
  }

  @Test
  void aViewTakesNothingFromAnOwnerWhoseGapIsStillOpen() {
    ViewOutline view = create("across", 20, DEVICE, KEY, 6);
    List<AlertSubscriber> subscribers = List.of(follow(view, 0), follow(view, 2));
    send(10, 100, 200);
    world.machine(1).crash();
    send(3, 100, 200);
    Cancellable slow = GapCopyTest.copySlowly(world, 1);
    world.machine(1).start();
    send(4, 100, 200);
    assertThat(nodes.status(1).ownerCaughtUp()).isFalse();
    slow.cancel();
    send(10, 100, 200);
    story.awaitWhole();
    world.runFor(3 * SECOND);

    checkPresentAt(1, view);
    end(subscribers, 200);
  }

  @Test
  void aCopyWhoseSourceDiesInTheMiddleOfAStepCountsNothingTwice() {
    ViewOutline view = create("torn", 120, DEVICE, ID, 25);
    send(3, 2_000, 200);
    world.machine(1).setMemoryBudget(256 << 10);
    for (int source : List.of(0, 2)) {
      restart(1);
      long before = world.network().traffic(source).bytes(MessageTopic.VIEWS);
      world.runUntil(
          () -> world.network().traffic(source).bytes(MessageTopic.VIEWS) > before + 12_000,
          15 * SECOND);
      restart(source);
      story.awaitWhole();
      world.runFor(15 * SECOND);
      checkPresentAt(1, view);
    }
  }

  @Test
  void anOwnerThatHasFallenFarBehindCatchesUpWithoutTheEventsThatItMissed() {
    // Of three nodes, each would make all partials itself.
    story = new LossStory(6, "2s");
    world = story.world;
    nodes = story.nodes;
    List<AlertSubscriber> subscribers =
        List.of(follow(create("overtaken", 120, DEVICE, KEY, 3), 1));
    send(5, 20, 200);
    int partialsKind = 1;
    Cancellable withheld =
        world
            .network()
            .drop(
                (from, to, message) ->
                    to == 1
                        && message[0] == MessageTopic.VIEWS.code()
                        && message[1] == partialsKind);
    send(80, 20, 200);
    Map<String, Long> lags = new HashMap<>();
    nodes.call(1, node -> lags.putAll(node.viewLoad().lagMicros()));
    world.runFor(100 * MILLI);

    assertThat(lags.get("overtaken")).isBetween(SECOND, 20 * SECOND);
    withheld.cancel();
    send(15, 20, 200);
    end(subscribers, 100);
  }

  @Test
  void anOwnerDoesNotReadWhatOthersHaveGivenWhileItWasBusy() {
    ViewOutline view = create("by_device", 120, DEVICE, ID, 1_000);
    send(30, 200, 200);
    int partitions = world.layout().partitions();
    IntStream.range(0, nodes.size()).forEach(this::restart);
    List<Runnable> resumptions =
        IntStream.range(0, partitions)
            .mapToObj(partition -> world.machine(0).disk().stall("owner-old_views-" + partition))
            .toList();
    world.runFor(40 * SECOND);
    assertThat(eventsRead(0)).isZero();

    resumptions.forEach(Runnable::run);
    world.runFor(10 * SECOND);

    assertThat(eventsRead(0)).as("the two scans that had begun").isLessThan(sent / 2);
    checkPresentAt(0, view);
  }

  @Test
  void theAlertsOfAViewThatHasEndedNeedNoEventsFromAfterItsEnd() {
    ViewOutline view = create("brief", 2, DEVICE, KEY, 0);
    send(3, 200, 200);
    run("DROP VIEW brief");
    int ofItsTime = sent;
    send(30, 1_000, 200);
    IntStream.range(0, nodes.size()).forEach(this::restart);
    story.awaitWhole();

    end(List.of(follow(view, 0)), 100);

    assertThat(eventsRead(0) + eventsRead(1) + eventsRead(2))
        .isBetween((long) ofItsTime, (long) sent - ofItsTime);
  }

  private long eventsRead(int node) {
    return world.machine(node).host().counters().get(Counter.VIEW_EVENTS_READ);
  }

  /** Holds that owner's results for all 200 devices to brute force. */
  private void checkPresentAt(int owner, ViewOutline view) {
    long end = view.endFrom(world.nowMicros() - 3 * SECOND);
    long checked = nodes.views().resultsChecked();
    for (int device = 0; device < 200; device++) {
      assertThat(statusAt(owner, view, ViewKey.of(List.of("d" + device)), end))
          .isEqualTo(Status.FINAL);
    }
    end(List.of(), checked + 199);
  }

  @Test
  void aFloodOfKeysIsSplitInTimeAndItsAlertsAreSortedOnTheDisk() {
    world.machines().forEach(machine -> machine.setMemoryBudget(256 << 10));
    IntStream.range(0, nodes.size()).forEach(this::restart);
    story.awaitWhole();
    List<AlertSubscriber> subscribers = List.of(follow(create("flood", 2, DEVICE, KEY, 0), 0));
    send(2, 2_000, 1_000_000);
    world.runFor(3 * SECOND);
    end(subscribers, 7_000);
  }

  @Test
  void damagedRunsAreComputedAgainAndADroppedViewLeavesNothing() {
    ViewOutline view = create("damaged", 5, DEVICE, KEY, 2);
    List<AlertSubscriber> subscribers = List.of(follow(view, 0));
    send(4, 40, 20);
    for (SimulatedMachine machine : world.machines()) {
      String path = scratchOf(machine).get(0);
      LongStream.range(0, machine.disk().size(path) / 16)
          .forEach(n -> machine.disk().corrupt(path, 16 * n));
    }
    send(8, 40, 20);
    end(subscribers, 20);

    run("DROP VIEW damaged");
    world.runFor(10 * SECOND);
    long messages = world.network().traffic(0).messages(MessageTopic.VIEWS);
    send(3, 40, 20);
    // Its files stay for half a minute, for the readers of its closing alerts.
    world.runFor(20 * SECOND);
    assertThat(world.network().traffic(0).messages(MessageTopic.VIEWS)).isEqualTo(messages);
    assertThat(world.machines()).allMatch(machine -> scratchOf(machine).isEmpty());
  }

  @Test
  void theLargestViewGivesItsRoomBackToEventsAndReturnsWhenThereIsMore() {
    ViewOutline large = create("large", 600, ID, DEVICE, 1);
    AlertSubscriber small = follow(create("small", 2, KEY, KEY, 0), 0);
    send(4, 1_000, 1_000_000);
    world.runFor(3 * SECOND);
    SimulatedDisk disk = world.machine(0).disk();
    long before = scratchOf(world.machine(0)).stream().mapToLong(disk::size).sum();
    disk.fill(before / 2);
    world.runFor(3 * SECOND);

    Query alerts = new Query.Alerts(0, large.id(), AlertPosition.before(large.firstEndMicros()));
    assertThat(story.ask(0, alerts).toString()).contains("has stopped the view large");
    assertThat(scratchOf(world.machine(0)).stream().mapToLong(disk::size).sum())
        .isBetween(1L, before / 10);
    disk.fill(1L << 40);
    world.runFor(10 * SECOND);
    assertThat(story.ask(0, alerts)).isInstanceOf(Answer.ViewResults.class);
    end(List.of(small), 10);
  }

  @Test
  void aReaderOfOldAlertsGivesWayToThePresentOnAShortDisk() {
    ViewOutline view = create("large", 600, ID, DEVICE, 1);
    send(4, 1_000, 1_000_000);
    world.runFor(15 * SECOND);
    // Owners then have only the alerts of the last seconds at hand.
    IntStream.range(0, nodes.size()).forEach(this::restart);
    story.awaitWhole();
    world.runFor(5 * SECOND);
    SimulatedDisk disk = world.machine(0).disk();
    AlertPosition start = AlertPosition.before(view.firstEndMicros() + 5 * SECOND);
    for (int partition : view.partitions(world.layout().partitions())) {
      nodes.querySender(0).ask(0, new Query.Alerts(partition, view.id(), start), 0, any -> {});
    }
    world.runFor(2 * SECOND);
    // Half of that is for the reader.
    nodes.call(0, node -> disk.fill(node.viewLoad().diskBytes() * 3 / 4));
    world.runFor(4 * SECOND);

    assertThat(statusAt(0, view, D1, view.endFrom(world.nowMicros() - 3 * SECOND)))
        .isEqualTo(Status.FINAL);
    disk.fill(1L << 40);
    end(List.of(follow(view, 0)), 0);
  }

  @Test
  void aKeyThatIsManyTimesTheMemoryIsCountedInFewCallsToTheDisk() {
    world.machine(0).setMemoryBudget(256 << 10);
    restart(0);
    story.awaitWhole();
    ViewOutline view = create("hot", 60, DEVICE, ID, 9_000);
    List<AlertSubscriber> subscribers = List.of(follow(view, 0));
    send(2, 10_000, 1);
    world.runFor(5 * SECOND);
    long end = view.endFrom(world.nowMicros() - 2 * SECOND);
    world.machine(0).disk().refuseCall(2_000);

    assertThat(statusAt(0, view, ViewKey.of(List.of("d0")), end)).isEqualTo(Status.FINAL);
    world.machine(0).disk().refuseCall(0);
    end(subscribers, 1);
  }

  @Test
  void aReadOfAnOldWindowReadsNoEventsFromLongAfterIt() {
    ViewOutline view = create("brief", 2, DEVICE, KEY, 6);
    send(30, 100, 200);
    world.runFor(3 * SECOND);
    IntStream.range(0, nodes.size()).forEach(this::restart);
    story.awaitWhole();
    world.runFor(5 * SECOND);
    long before = eventsRead(0);

    assertThat(statusAt(0, view, D1, view.firstEndMicros() + 5 * SECOND)).isEqualTo(Status.FINAL);
    assertThat(eventsRead(0) - before).isBetween(200L, 800L);
    end(List.of(), 0);
  }

  @Test
  void aBacklogOfReadsOfOldKeysDoesNotKeepAViewFromCatchingUp() {
    ViewOutline view = create("crowded", 2, DEVICE, KEY, 6);
    send(2, 20, 10);
    world.runFor(15 * SECOND);
    IntStream.range(0, nodes.size()).forEach(this::restart);
    story.awaitWhole();
    world.runFor(3 * SECOND);
    world.machines().forEach(machine -> machine.disk().setDelay(200 * MILLI));
    long old = view.firstEndMicros() + 2 * SECOND;
    for (int device = 0; device < 60; device++) {
      ViewKey key = ViewKey.of(List.of("d" + device));
      int partition = view.partitionOf(key, world.layout().partitions());
      nodes
          .querySender(0)
          .ask(0, new Query.KeyOfView(partition, view.id(), key, old), 0, any -> {});
    }
    world.runFor(SECOND);

    // These need whole shares of the past, as a shard does that catches up.
    Answer alerts = story.ask(0, new Query.Alerts(0, view.id(), AlertPosition.before(old)));
    assertThat(((Answer.ViewResults) alerts).status()).isEqualTo(Status.FINAL);
  }

  @Test
  void twoKeysOfOneHashEachHaveTheirAlertsOnce() {
    long factor = world.machine(0).host().tableHash().of("views") | 1;
    ViewOutline view = create("twins", 1, DEVICE, ID, 2);
    Map<List<Long>, String> byHash = new HashMap<>();
    List<String> twins = List.of();
    for (int n = 0; twins.isEmpty(); n++) {
      ViewKey key = ViewKey.of(List.of("d" + n));
      long hash =
          (KeyHash.hash(key.bytes(), 0, key.bytes().length) * factor)
              >>> (Long.SIZE - AlertScreen.HASH_BITS);
      String other =
          byHash.put(
              List.of(hash, (long) view.partitionOf(key, world.layout().partitions())), "d" + n);
      twins = other == null ? twins : List.of(other, "d" + n);
    }
    // The second comes just as the first leaves, which clears the first's alert.
    for (String device : twins) {
      story.beginWindow();
      nodes.submit(
          0,
          Stream.generate(
                  () ->
                      Event.authorization("event-" + sent++, "m", 5)
                          .withDevice(device)
                          .withSent(world.nowMicros()))
              .limit(3)
              .toList(),
          receipts -> {});
    }
    world.runFor(4 * SECOND);
    int partition = view.partitionOf(ViewKey.of(twins.subList(0, 1)), world.layout().partitions());
    Answer alerts =
        story.ask(
            0, new Query.Alerts(partition, view.id(), AlertPosition.before(view.firstEndMicros())));

    assertThat(((Answer.ViewResults) alerts).results()).hasSize(4);
    end(List.of(), 3);
  }

  @Test
  void aWindowIsIncompleteForAsLongAsItHoldsLostTime() {
    ViewOutline view = create("lost", 8, DEVICE, KEY, 1);
    List<AlertSubscriber> subscribers = List.of(follow(view, 2));
    send(6, 20, 10);
    story.empty(List.of(0, 1));
    story.acceptLoss(List.of(0, 1));
    story.awaitWhole();
    IncompleteSpan lost =
        nodes.status(2).incomplete().stream()
            .filter(IncompleteSpan::totalsToo)
            .findFirst()
            .orElseThrow();
    send(20, 20, 10);

    assertThat(
            LongStream.of(
                    lost.fromMicros(),
                    lost.fromMicros() + SECOND,
                    lost.untilMicros() + 7 * SECOND,
                    lost.untilMicros() + 8 * SECOND)
                .mapToObj(end -> statusAt(0, view, D1, end)))
        .containsExactly(Status.FINAL, Status.INCOMPLETE, Status.INCOMPLETE, Status.FINAL);
    Inventory.takeAll(nodes, SECOND);
    end(subscribers, 10);
  }

  @Test
  void andItsProvisionalResultDoesNotClaimToHaveThatTimesEvents() {
    ViewOutline view = create("lost", 60, DEVICE, KEY, 1);
    send(6, 20, 10);
    story.empty(List.of(0, 1));
    story.acceptLoss(List.of(0, 1));
    story.awaitWhole();
    long lostUntilMicros = nodes.status(2).incomplete().get(0).untilMicros();
    send(10, 20, 10);

    int partition = view.partitionOf(D1, world.layout().partitions());
    long endMicros = view.endFrom(world.nowMicros() + 10 * SECOND);
    var answer =
        (Answer.ViewResults) story.ask(0, new Query.KeyOfView(partition, view.id(), D1, endMicros));

    assertThat(answer.status()).isEqualTo(Status.PROVISIONAL);
    assertThat(answer.completeBeforeMicros()).isLessThanOrEqualTo(lostUntilMicros);
  }

  @Test
  void withLittleMemoryCatchingUpReadsEachEventOnlyAFewTimes() {
    create("by_device", 120, DEVICE, ID, 1_000);
    send(60, 200, 200);
    world.machines().forEach(machine -> machine.setMemoryBudget(256 << 10));
    IntStream.range(0, nodes.size()).forEach(this::restart);
    story.awaitWhole();
    world.runFor(40 * SECOND);

    // Each owner of each share may have the events read for itself.
    long shards = (long) nodes.size() * world.layout().partitions();
    assertThat(
            world.machines().stream()
                .mapToLong(machine -> machine.host().counters().get(Counter.VIEW_EVENTS_READ))
                .sum())
        .isBetween((long) sent, 3 * shards * sent);
  }

  @Test
  void theAggregatesOfEarlierRulesGetNoNewEvents() {
    ViewOutline view = create("tuned", 3, DEVICE, KEY, 6);
    List<AlertSubscriber> subscribers = List.of(follow(view, 0));
    tune(0);
    long atFirst = diskBytesOfABurst();
    IntStream.rangeClosed(1, 20).forEach(this::tune);

    assertThat(diskBytesOfABurst()).isLessThan(2 * atFirst);
    end(subscribers, 100);
  }

  private long diskBytesOfABurst() {
    List<Long> bytes = new ArrayList<>();
    nodes.call(0, node -> bytes.add(node.viewLoad().diskBytes()));
    send(2, 5_000, 200);
    world.runFor(3 * SECOND);
    nodes.call(0, node -> bytes.add(node.viewLoad().diskBytes()));
    world.runFor(100 * MILLI);
    return bytes.get(1) - bytes.get(0);
  }

  @Test
  void aggregatesThatComeAndGoAndReturnGiveTheSameAlertsLiveAndAfterARestart() {
    ViewOutline view = create("tuned", 3, DEVICE, KEY, 6);
    List<AlertSubscriber> subscribers = new ArrayList<>(List.of(follow(view, 0)));
    for (int rule : List.of(0, 1, 0, -1, 0, 2, -1, 1)) {
      propose(tuned(rule));
      send(4, 100, 20);
    }
    IntStream.range(0, nodes.size()).forEach(this::restart);
    story.awaitWhole();
    subscribers.add(follow(view, 1));
    end(subscribers, 200);
  }

  @Test
  void aRuleThatOnlyDropsAnAggregateHasNoEventReadAgain() {
    ViewOutline view = create("tuned", 3, DEVICE, KEY, 6);
    tune(0);
    send(2, 100, 20);
    world.runFor(2 * SECOND);
    long before = eventsRead(0);
    tune(-1);

    assertThat(eventsRead(0)).isEqualTo(before);
    end(List.of(follow(view, 0)), 10);
  }

  @Test
  void manyRaisedKeysAreHandedOverAndClearedInPagesAlsoAfterARestartOfAll() {
    ViewOutline view = create("many", 60, ID, KEY, 0);
    List<AlertSubscriber> subscribers = new ArrayList<>(List.of(follow(view, 0)));
    send(2, 2_000, 20);
    ModelView.Sum ofSome =
        new ModelView.Sum(
            null, false, new ModelView.Filter("device = 'd1'", e -> "d1".equals(e.device())));
    propose(
        model("many", 60, ID, KEY, 0).with(List.of(List.of(new ModelView.Limit(ofSome, true, 0)))));
    send(3, 2_000, 2);
    run("DROP VIEW many");
    IntStream.range(0, nodes.size()).forEach(this::restart);
    story.awaitWhole();
    subscribers.get(0).moveTo(nodes.reads(2, false));
    subscribers.add(follow(view, 1));
    end(subscribers, 20_000);
  }

  /** Each rule has an aggregate of its own, but a negative one has only a selected one. */
  private static ModelView tuned(int rule) {
    var filter = new ModelView.Filter("amount < " + (100 + rule), e -> e.amount() < 100 + rule);
    var counted =
        rule < 0 ? new ModelView.Sum(KEY, true, null) : new ModelView.Sum(ID, true, filter);
    return model("tuned", 3, DEVICE, KEY, 6)
        .with(List.of(List.of(new ModelView.Limit(counted, true, rule < 0 ? 7 : 13 + rule))));
  }

  private void tune(int rule) {
    nodes.views().proposed(tuned(rule));
    run(tuned(rule).sql());
  }

  private void propose(ModelView view) {
    nodes.views().proposed(view);
    propose(view.sql());
  }

  private void propose(String sql) {
    MemberChange change =
        SqlChange.compile(sql, world.layout().schema(), world.layout().settings(), 0).orElseThrow();
    nodes.call(0, node -> node.propose(change, outcome -> {}));
  }

  private static ModelView model(
      String name, int seconds, ModelView.Column group, ModelView.Column counted, long limit) {
    ModelView.Sum distinct = new ModelView.Sum(counted, true, null);
    return new ModelView(
        name,
        SECOND,
        seconds * SECOND,
        0,
        new ModelView.Filter("amount > 0", event -> event.amount() > 0),
        List.of(group),
        List.of(distinct, new ModelView.Sum(null, false, null)),
        List.of(List.of(new ModelView.Limit(distinct, true, limit))));
  }

  private ViewOutline create(
      String name, int seconds, ModelView.Column group, ModelView.Column counted, long limit) {
    return create(model(name, seconds, group, counted, limit));
  }

  private ViewOutline create(ModelView view) {
    nodes.views().proposed(view);
    run(view.sql());
    ViewOutline outline = ViewOutline.find(world.layout().schema(), view.name()).orElseThrow();
    nodes.views().opened(outline, view.sql());
    return outline;
  }

  private void run(String sql) {
    Schema before = world.layout().schema();
    propose(sql);
    world.runFor(2 * SECOND);
    assertThat(world.layout().schema().version()).isEqualTo(before.version() + 1);
  }

  private AlertSubscriber follow(ViewOutline view, int node) {
    return new AlertSubscriber(nodes, view, 0, nodes.reads(node, false));
  }

  private void send(int seconds, int perSecond, int devices) {
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      List<Event> batch =
          Stream.generate(
                  () ->
                      Event.authorization("event-" + sent++, "m" + random.nextInt(10), 5)
                          .withDevice("d" + random.nextInt(devices))
                          .withSent(world.nowMicros()))
              .limit(perSecond / 10)
              .toList();
      nodes.submit(tenth % nodes.size(), batch, receipts -> {});
      world.runFor(100 * MILLI);
    }
  }

  private void restart(int node) {
    world.machine(node).crash();
    world.machine(node).start();
  }

  private Status statusAt(int owner, ViewOutline view, ViewKey key, long endMicros) {
    Query query =
        new Query.KeyOfView(
            view.partitionOf(key, world.layout().partitions()), view.id(), key, endMicros);
    Answer answer = story.ask(owner, query);
    assertThat(answer).isInstanceOf(Answer.ViewResults.class);
    return ((Answer.ViewResults) answer).status();
  }

  private static List<String> scratchOf(SimulatedMachine machine) {
    return machine.disk().paths().stream().filter(path -> path.startsWith("spill/")).toList();
  }

  private void end(List<AlertSubscriber> subscribers, long leastResults) {
    long now = world.nowMicros();
    assertThat(
            world.runUntil(
                () -> subscribers.stream().allMatch(one -> one.nextEndMicros() > now), 30 * SECOND))
        .isTrue();
    subscribers.forEach(AlertSubscriber::close);
    nodes.checkResults();
    assertThat(nodes.views().resultsChecked()).isGreaterThan(leastResults);
  }
}
