package io.tidemark.server.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.binary.Frame;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.server.limits.LimitException.Kind;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.Permission;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Who is refused and who gives way, whatever the protocol. */
class ClientLimitsTest {
  private static final Caller GREEDY = new Caller("greedy", Set.of(Permission.READ));
  private static final Caller MODEST = new Caller("modest", Set.of(Permission.READ));
  private static final Caller THIRD = new Caller("third", Set.of(Permission.READ));

  private final ClientLimits limits =
      new ClientLimits(
          ClientCapacity.of(0, 1 << 20)
              .with(Resource.UNAUTHENTICATED_CONNECTIONS, 4)
              .with(Resource.CONNECTIONS, 8)
              .with(Resource.REPLY_BYTES, 100));

  @Test
  void clientsGetHalfOfTheFilesAndUnderHalfOfTheHeap() {
    for (long heap : List.of(2L << 30, 30L << 30)) {
      assertThat(ClientCapacity.of(heap, 2_048).sockets()).isEqualTo(1_024);
      ClientCapacity capacity = ClientCapacity.of(heap, 1 << 20);
      long bytes =
          capacity.sockets() * (64 << 10)
              + capacity.total(Resource.REQUEST_BYTES)
              + capacity.total(Resource.REPLY_BYTES)
              + capacity.total(Resource.QUERIES) * (2 << 10);
      assertThat(bytes).isLessThan(heap * 2 / 5);
    }
  }

  @Test
  void requestsGetAnEighthOfASmallHeapAndTheLargestFrameStillFits() {
    for (long heap : List.of(96L << 20, 128L << 20, 160L << 20, 200L << 20)) {
      ClientCapacity capacity = ClientCapacity.of(heap, 1 << 20);
      assertThat(capacity.total(Resource.REQUEST_BYTES)).isEqualTo(heap / 8);
      assertThat(capacity.tokenShare(Resource.REQUEST_BYTES))
          .isGreaterThan(Frame.MAX_REQUEST_BYTES);
    }
    // The serial collector reports 247 MB of -Xmx256m.
    for (long heap : List.of(247L << 20, 256L << 20, 512L << 20)) {
      assertThat(ClientCapacity.of(heap, 1 << 20).total(Resource.REQUEST_BYTES))
          .isEqualTo(64 << 20);
    }
  }

  @Test
  void theLargestLimitsAdmitEverybody() {
    for (Resource resource : Resource.values()) {
      ClientCapacity capacity = overridden(resource, String.valueOf(Long.MAX_VALUE));
      assertThat(new ClientLimits(capacity).admitPeer(new EmbeddedChannel())).isTrue();
    }
  }

  @Test
  void aLimitThatIsNoAmountIsNotIgnored() {
    for (String text : List.of("64m", "0", "-1", "")) {
      assertThatThrownBy(() -> overridden(Resource.REPLY_BYTES, text))
          .hasMessageContaining("tidemark.limit.reply_bytes must be a whole number above 0");
    }
  }

  private static ClientCapacity overridden(Resource resource, String text) {
    Properties properties = new Properties();
    properties.setProperty("tidemark.limit." + resource.label(), text);
    return ClientCapacity.of(0, 1 << 20).overriddenBy(properties);
  }

  @Test
  void aTokenMayOpenAProvisionalStreamOfTheMostPartitions() {
    Settings settings = Settings.of(Map.of("partitions", "4096"));
    for (int nodes = 3; nodes < 20; nodes++) {
      int partitions = new Layout(Cluster.standard(nodes, settings)).partitions();
      assertThat(ClientCapacity.of(0, 1 << 20).withRoomFor(partitions).tokenShare(Resource.QUERIES))
          .isGreaterThanOrEqualTo(3L * partitions);
    }
  }

  @Test
  void aFloodOfAnonymousClientsDisplacesOnlyItsOwnOldest() {
    EmbeddedChannel known = connectAs(MODEST);
    EmbeddedChannel shakingHands = connectFrom("10.0.0.1");

    List<EmbeddedChannel> flood = Stream.generate(() -> connectFrom("10.0.0.2")).limit(20).toList();

    assertThat(open(flood)).isEqualTo(flood.subList(17, 20));
    assertThat(open(List.of(known, shakingHands))).hasSize(2);
    assertThat(limits.usage().evictions())
        .containsEntry(label(Resource.UNAUTHENTICATED_CONNECTIONS, Caller.ANONYMOUS), 17L);
  }

  @Test
  void socketsThatAreStillClosingAreBoundedToo() {
    long sockets = limits.capacity().sockets();
    // Nothing runs these channels' tasks, so no eviction is ever carried out.
    long admitted =
        Stream.generate(() -> limits.admitClient(new EmbeddedChannel()))
            .limit(2 * sockets)
            .filter(taken -> taken)
            .count();

    assertThat(admitted).isBetween(sockets, sockets + 32);
  }

  @Test
  void aTokenAtItsShareDisplacesItsIdleConnectionsAndNobodyElses() {
    EmbeddedChannel other = connectAs(MODEST);
    ClientConnection.of(other).await(ClientDeadline.NEXT_REQUEST);
    List<EmbeddedChannel> own = Stream.generate(() -> connectAs(GREEDY)).limit(6).toList();
    pass(2);
    assertRefused(() -> connectAs(GREEDY), Kind.TOKEN_FULL);

    ClientConnection.of(own.get(3)).await(ClientDeadline.NEXT_REQUEST);
    assertRefused(() -> connectAs(GREEDY), Kind.TOKEN_FULL);
    pass(2);
    connectAs(GREEDY);

    assertThat(open(own)).hasSize(5).doesNotContain(own.get(3));
    assertThat(open(List.of(other))).hasSize(1);
    assertThat(limits.usage().refusals()).containsEntry(label(Resource.CONNECTIONS, GREEDY), 2L);
  }

  @Test
  void twoBusyTokensCannotLockOutAThird() {
    EmbeddedChannel large = connectAs(GREEDY);
    EmbeddedChannel small = connectAs(MODEST);
    take(large, 75);
    take(small, 25);
    assertRefused(() -> take(large, 1), Kind.TOKEN_FULL);
    assertRefused(() -> take(connectFrom("10.0.0.1"), 1), Kind.NODE_FULL);

    take(connectAs(THIRD), 10);

    assertThat(open(List.of(large, small))).containsExactly(small);
    assertRefused(() -> take(small, 76), Kind.TOO_LARGE);
  }

  @Test
  void withoutTokensTheOneCallerMayHaveEverything() {
    take(connectAs(Caller.ANYONE), 100);

    assertRefused(() -> take(connectAs(Caller.ANYONE), 1), Kind.NODE_FULL);
  }

  @Test
  void workCountsUntilItEndsEvenIfItsConnectionHasGone() {
    EmbeddedChannel gone = connectAs(GREEDY);
    Lease lease = take(gone, 75);
    gone.close();
    pass(2);
    EmbeddedChannel next = connectAs(GREEDY);
    assertRefused(() -> take(next, 1), Kind.TOKEN_FULL);

    lease.close();
    take(next, 75).close();
    next.close();

    assertThat(limits.usage().held().values()).containsOnly(0L);
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds * ClientLimits.TICKS_PER_SECOND; i++) {
      limits.tick();
    }
  }

  @Test
  void aConnectionWhoseWorkIsDroppedHoldsNothingEvenIfALeaseIsClosedLater() {
    EmbeddedChannel channel = connectAs(MODEST);
    take(channel, 10);
    Lease late = take(channel, 20);

    ClientConnection.of(channel).releaseAll();
    channel.close();
    late.close();

    assertThat(limits.usage().held().values()).containsOnly(0L);
  }

  private static void assertRefused(Runnable attempt, Kind kind) {
    assertThatThrownBy(attempt::run).hasFieldOrPropertyWithValue("kind", kind);
  }

  private static ClientLimits.Label label(Resource resource, Caller caller) {
    return new ClientLimits.Label(resource, caller.name());
  }

  private static Lease take(EmbeddedChannel channel, long bytes) {
    Lease lease = ClientConnection.of(channel).newLease();
    lease.take(Resource.REPLY_BYTES, bytes);
    return lease;
  }

  private static List<EmbeddedChannel> open(List<EmbeddedChannel> channels) {
    channels.forEach(EmbeddedChannel::runPendingTasks);
    return channels.stream().filter(EmbeddedChannel::isOpen).toList();
  }

  /** The node is at work for it. */
  private EmbeddedChannel connectAs(Caller caller) {
    EmbeddedChannel channel = connectFrom("10.0.0.9");
    ClientConnection.of(channel).identify(caller);
    ClientConnection.of(channel).await(ClientDeadline.NOTHING);
    return channel;
  }

  private EmbeddedChannel connectFrom(String address) {
    var channel =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(address, 1);
          }
        };
    assertThat(limits.admitClient(channel)).isTrue();
    return channel;
  }
}
