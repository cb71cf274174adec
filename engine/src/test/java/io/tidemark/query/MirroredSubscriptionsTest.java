package io.tidemark.query;

import static io.tidemark.testkit.world.World.EPOCH_MICROS;
import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Mirrors;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.read.QueryTransport;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.testkit.world.NetworkConditions;
import io.tidemark.testkit.world.World;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many subscribers of one partition, on the nodes of a region without owners. */
@Tag("slow")
class MirroredSubscriptionsTest {
  private static final int NODES = 36;
  private static final int PARTITION = 0;

  private final List<FakeOwner> owners = new ArrayList<>();
  private final List<Host> hosts = new ArrayList<>();
  private final Map<Integer, HedgedReads> reads = new HashMap<>();
  private final List<Integer> catchingUp = new ArrayList<>();
  private World world;
  private List<String> keys;
  private int[] mirrors;
  private int[] others;

  private void start(long seed) {
    world = new World(seed, Cluster.standard(NODES, Settings.DEFAULTS));
    Layout layout = world.layout();
    keys =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "m" + i)
            .filter(key -> layout.partitionOf(key) == PARTITION)
            .limit(200)
            .toList();
    int region = layout.cluster().regions().names().indexOf("virginia");
    assertThat(layout.ownerRegions()).doesNotContain("virginia");
    mirrors = Mirrors.of(layout, region, PARTITION);
    others =
        IntStream.of(layout.nodesIn(region))
            .filter(node -> IntStream.of(mirrors).noneMatch(mirror -> mirror == node))
            .toArray();
    IntStream.range(0, NODES).forEach(node -> owners.add(new FakeOwner(world, node)));
    owners.forEach(owner -> owner.keys = keys);
    world.boot(
        host -> {
          var queries = new QueryTransport(host, other -> false, owners.get(host.self()));
          queries.mirrorNothingWhile(() -> catchingUp.contains(host.self()));
          hosts.add(host);
          reads.put(host.self(), HedgedReads.at(host.self(), host::layout, queries, host.loop()));
          return (from, message) ->
              queries.receive(from, new WireReader(message, 1, message.length - 1));
        });
    world.runFor(500 * MILLI);
  }

  @Test
  void subscribersThatComeOneByOneEndUpSharingOnePushFromEachOfTwoOwners() {
    start(1);
    new Subscriber(others[0], keys);
    world.runFor(3 * SECOND);
    long bytesOfOne = inSeconds(5, () -> count(Counter.CROSS_REGION_RESULT_BYTES_SENT));
    List<Subscriber> many = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      many.add(new Subscriber(i % 3 == 0 ? mirrors[i % 4] : others[i % 2], someKeys()));
      world.runFor(20 * MILLI);
    }
    world.runFor(5 * SECOND);

    assertThat(inSeconds(5, () -> count(Counter.CROSS_REGION_RESULT_BYTES_SENT)))
        .isEqualTo(bytesOfOne);
    assertThat(inSeconds(5, () -> owners.stream().mapToInt(one -> one.windowsSent.size()).sum()))
        .isEqualTo(2 * 5);
    assertThat(many).allMatch(Subscriber::isUpToDate);
  }

  @Test
  void nothingIsAskedAcrossRegionsWhileWindowsArePushed() {
    start(1);
    Subscriber subscriber = new Subscriber(others[0], keys);
    world.runFor(5 * SECOND);
    Cluster cluster = world.layout().cluster();
    int region = cluster.region(others[0]);

    world.network().drop((from, to, message) -> cluster.region(to) != region);
    world.runFor(20 * SECOND);

    assertThat(subscriber.delays).hasSize(25).allMatch(delay -> delay < 160 * MILLI);
  }

  @Test
  void keysCrossOnlyWhileSomebodyReadsThemAndAPausedSubscriberDelaysNobody() {
    start(1);
    Subscriber ofFew = new Subscriber(others[0], someKeys());
    world.runFor(3 * SECOND);
    LongSupplier bytes = () -> count(Counter.CROSS_REGION_RESULT_BYTES_SENT);
    long bytesOfFew = inSeconds(5, bytes);
    Subscriber ofAll = new Subscriber(others[1], keys);
    world.runFor(5 * SECOND);
    assertThat(inSeconds(5, bytes)).isGreaterThan(10 * bytesOfFew);

    ofAll.subscription.pause();
    world.runFor(25 * SECOND);
    assertThat(inSeconds(5, bytes)).isEqualTo(bytesOfFew);
    ofAll.subscription.resume();
    world.runFor(5 * SECOND);

    assertThat(ofAll.isUpToDate()).isTrue();
    assertThat(ofFew.delays).hasSize(53).allMatch(delay -> delay < 160 * MILLI);
    ofAll.subscription.cancel();
    ofFew.subscription.cancel();
    world.runFor(7 * SECOND);
    assertThat(inSeconds(5, () -> count(Counter.MESSAGES_SENT))).isZero();
    assertThat(hosts).allMatch(host -> host.memory().heldBytes(MemoryBudget.Use.WORK) == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneSilentMirrorDelaysNoWindow(int which) {
    start(1);
    Subscriber subscriber = new Subscriber(others[0], keys);
    world.runFor(5_620 * MILLI);

    world.machine(mirrors[which]).pause();
    world.runFor(40 * SECOND);

    long usual = Collections.min(subscriber.delays);
    assertThat(subscriber.delays).hasSize(45).allMatch(delay -> delay < usual + 15 * MILLI);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aMirrorThatKeepsPausingDelaysNoWindowAndCostsTheOwnersLittle(int which) {
    start(1);
    List<Subscriber> all =
        IntStream.of(others[0], others[1], mirrors[2], mirrors[3])
            .mapToObj(node -> new Subscriber(node, someKeys()))
            .toList();
    world.runFor(5 * SECOND);
    owners.forEach(owner -> owner.windowsSent.clear());

    while (world.nowMicros() < EPOCH_MICROS + 105_500 * MILLI) {
      world.machine(mirrors[which]).pause();
      world.runFor(world.random().nextLong(20 * MILLI, 80 * MILLI));
      world.machine(mirrors[which]).resume();
      world.runFor(world.random().nextLong(20 * MILLI, 80 * MILLI));
    }

    for (Subscriber one : all) {
      long usual = Collections.min(one.delays);
      assertThat(one.delays.subList(5, 105)).allMatch(delay -> delay < usual + 15 * MILLI);
    }
    assertThat(owners.stream().mapToInt(one -> one.windowsSent.size()).sum()).isLessThan(230);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aHubThatStaysLateDelaysNoWindow(int rank) {
    start(1);
    Subscriber subscriber = new Subscriber(others[0], keys);
    world.runFor(5 * SECOND);

    int region = world.layout().cluster().region(others[0]);
    IntStream.of(world.layout().owners(PARTITION))
        .filter(owner -> Mirrors.ownersBefore(world.layout(), region, PARTITION, owner) == rank)
        .forEach(owner -> owners.get(owner).lag += 80 * MILLI);
    world.runFor(60 * SECOND);

    long usual = Collections.min(subscriber.delays);
    assertThat(subscriber.delays).hasSize(65).allMatch(delay -> delay < usual + 15 * MILLI);
  }

  @Test
  void whileTheTwoSoonestOwnersAreLateTheThirdIsFollowedToo() {
    start(1);
    Subscriber subscriber = new Subscriber(others[0], keys);
    world.runFor(5 * SECOND);
    Layout layout = world.layout();
    int region = layout.cluster().region(others[0]);
    int[] inOrder = new int[3];
    for (int owner : layout.owners(PARTITION)) {
      inOrder[Mirrors.ownersBefore(layout, region, PARTITION, owner)] = owner;
    }
    long byThird =
        Collections.min(subscriber.delays)
            + (layout
                        .cluster()
                        .regions()
                        .roundTripMicros(region, layout.cluster().region(inOrder[2]))
                    - layout
                        .cluster()
                        .regions()
                        .roundTripMicros(region, layout.cluster().region(inOrder[0])))
                / 2;

    IntStream.of(inOrder).limit(2).forEach(owner -> owners.get(owner).lag += 200 * MILLI);
    world.runFor(60 * SECOND);
    assertThat(subscriber.delays.subList(7, 65)).allMatch(delay -> delay < byThird + 15 * MILLI);

    IntStream.of(inOrder).limit(2).forEach(owner -> owners.get(owner).lag -= 200 * MILLI);
    world.runFor(25 * SECOND);
    assertThat(inSeconds(5, () -> owners.stream().mapToInt(one -> one.windowsSent.size()).sum()))
        .isEqualTo(2 * 5);
  }

  @Test
  void aReaderOfAllKeysDoesNotDependOnTheMirrorsOfItsLateHub() {
    start(1);
    Layout layout = world.layout();
    int own = layout.owners(PARTITION)[0];
    int hub = layout.cluster().region(own);
    List<Integer> inHub = IntStream.of(Mirrors.of(layout, hub, PARTITION)).boxed().toList();
    int reader =
        IntStream.of(layout.nodesIn(hub)).filter(node -> !inHub.contains(node)).min().orElseThrow();
    Subscriber subscriber = new Subscriber(reader, KeyFilter.ALL);
    world.runFor(5 * SECOND);

    owners.get(own).lag += 200 * MILLI;
    world.runFor(SECOND);
    owners.get(own).lag += 500 * MILLI;
    world.runFor(3 * SECOND);
    long byFarOwner = subscriber.delays.get(8);
    assertThat(byFarOwner).isLessThan(250 * MILLI);

    // They still answer pings.
    world
        .network()
        .drop((from, to, any) -> inHub.contains(to) && layout.cluster().region(from) != hub);
    world.runFor(8 * SECOND);
    assertThat(subscriber.delays.subList(9, 17)).allMatch(delay -> delay < byFarOwner + 15 * MILLI);
  }

  @Test
  void mirrorsThatCatchUpPassTheirReadersOnToOthers() {
    start(1);
    List<Subscriber> both =
        List.of(new Subscriber(others[0], keys), new Subscriber(others[1], keys));
    world.runFor(5_500 * MILLI);

    catchingUp.addAll(List.of(mirrors[0], mirrors[1]));
    world.runFor(3 * SECOND);
    world.network().resetTraffic();

    assertThat(inSeconds(20, () -> owners.stream().mapToInt(one -> one.windowsSent.size()).sum()))
        .isEqualTo(2 * 20);
    for (int mirror : catchingUp) {
      assertThat(world.network().traffic(mirror).messages()).isLessThan(5);
    }
    for (Subscriber one : both) {
      long usual = Collections.min(one.delays);
      assertThat(one.delays).hasSize(28).allMatch(delay -> delay < usual + 15 * MILLI);
    }
  }

  @Test
  void whenAllMirrorsFallSilentTheOwnersAreAskedAndLaterTheMirrorsAgain() {
    start(1);
    Subscriber subscriber = new Subscriber(others[0], keys);
    new Subscriber(others[1], keys);
    world.runFor(5 * SECOND);

    IntStream.of(mirrors).forEach(mirror -> world.machine(mirror).pause());
    world.runFor(40 * SECOND);
    IntStream.of(mirrors).forEach(mirror -> world.machine(mirror).resume());
    world.runFor(40 * SECOND);

    long usual = Collections.min(subscriber.delays);
    assertThat(subscriber.delays).hasSize(85).allMatch(delay -> delay < usual + 110 * MILLI);
    assertThat(inSeconds(5, () -> owners.stream().mapToInt(one -> one.windowsSent.size()).sum()))
        .isEqualTo(2 * 5);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void eachGetsItsOwnKeysOnceThroughStormsKillsPausesAndMoves(long seed) {
    start(seed);
    world.network().setConditions(NetworkConditions.STORMY);
    List<Subscriber> all =
        IntStream.range(0, 30).mapToObj(i -> new Subscriber(others[i % 2], someKeys())).toList();
    int[] victims =
        IntStream.concat(IntStream.of(mirrors), IntStream.of(world.layout().owners(PARTITION)))
            .toArray();
    for (int round = 0; round < 30; round++) {
      var victim = world.machine(victims[world.random().nextInt(victims.length)]);
      Subscriber slow = all.get(world.random().nextInt(all.size()));
      victim.kill();
      slow.subscription.pause();
      world.runFor(world.random().nextLong(6 * SECOND));
      victim.start();
      slow.subscription.resume();
      all.get(round).moveTo(others[world.random().nextInt(2)]);
      world.runFor(world.random().nextLong(SECOND));
    }

    assertThat(world.runUntil(() -> all.stream().allMatch(Subscriber::isUpToDate), 20 * SECOND))
        .isTrue();
  }

  private List<String> someKeys() {
    return world.random().ints(4, 0, keys.size()).distinct().mapToObj(keys::get).toList();
  }

  private long count(Counter counter) {
    return hosts.stream().mapToLong(host -> host.counters().get(counter)).sum();
  }

  private long inSeconds(int seconds, LongSupplier count) {
    long before = count.getAsLong();
    world.runFor(seconds * SECOND);
    return count.getAsLong() - before;
  }

  /** Starts at the first window, and requires each one in turn, with just its own keys. */
  private final class Subscriber implements Subscription.Listener {
    final List<Long> delays = new ArrayList<>();
    private final Interest interest;
    Subscription subscription;

    Subscriber(int node, List<String> wanted) {
      this(node, KeyFilter.only(wanted));
    }

    Subscriber(int node, KeyFilter wanted) {
      interest = Interest.ALL_FINALS.withKeys(wanted);
      subscription = new Subscription(reads.get(node), interest, Position.at(EPOCH_MICROS), this);
    }

    void moveTo(int node) {
      subscription.cancel();
      subscription = new Subscription(reads.get(node), interest, subscription.position(), this);
    }

    boolean isUpToDate() {
      return delays.size() == (world.nowMicros() - EPOCH_MICROS) / SECOND;
    }

    @Override
    public void onFinal(ResultBlock block, int owner) {
      if (interest.keys().isAll() && block.partition() != PARTITION) {
        return;
      }
      assertThat(block.window()).isEqualTo(EPOCH_MICROS + delays.size() * SECOND);
      assertThat(block.toList().stream().map(Result::key).sorted().toList())
          .isEqualTo(
              (interest.keys().isAll() ? keys : interest.keys().keys()).stream().sorted().toList());
      delays.add(world.nowMicros() - block.window() - SECOND);
    }

    @Override
    public void onEnd(Answer why) {
      throw new AssertionError(why);
    }
  }
}
