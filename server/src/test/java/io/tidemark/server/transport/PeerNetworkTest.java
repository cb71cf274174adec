package io.tidemark.server.transport;

import static io.tidemark.server.transport.PeerFixture.connect;
import static io.tidemark.server.transport.PeerFixture.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.SavedIdentity;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SharedThreads;
import io.tidemark.server.security.Credentials;
import io.tidemark.server.security.Tls;
import io.tidemark.server.transport.PeerFixture.Peer;
import io.tidemark.time.Micros;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerNetworkTest {
  private PeerFixture fixture;
  private ClusterFile file;

  @BeforeEach
  void plan(@TempDir Path folder) throws IOException {
    fixture = new PeerFixture(folder);
    file = fixture.file(3);
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void onlyBytesThatLeaveTheRegionCountAsCrossing() throws Exception {
    ClusterFile seven = fixture.file(7);
    Peer a = fixture.start(seven, 0);
    Peer far = fixture.start(seven, 1);
    Peer near = fixture.start(seven, 6);
    connect(a, 1, far);
    connect(a, 6, near);
    long before = a.counters.get(Counter.CROSS_REGION_BYTES_SENT);

    a.send(6, "x".repeat(50_000));
    a.send(1, "x".repeat(5_000));
    near.next();
    far.next();

    assertThat(a.counters.get(Counter.CROSS_REGION_BYTES_SENT) - before).isBetween(5_000L, 10_000L);
  }

  @Test
  void messagesOfAnySizeArriveInOrderOverOneConnection() throws Exception {
    Peer a = fixture.start(file, 0);
    Peer b = fixture.start(file, 1);
    connect(a, 1, b);
    connect(b, 0, a);
    until(() -> a.network.connections() == 1 && b.network.connections() == 1);
    long bytesBefore = a.counters.get(Counter.GOSSIP_BYTES_SENT);

    List<String> texts =
        Stream.of(1, 1_016, 1_017, 70_000, 5, 3_000_000, 2).map("x"::repeat).toList();
    texts.forEach(text -> a.send(1, text));
    a.send(0, "to myself");

    for (String text : texts) {
      assertThat(b.next()).isEqualTo("0:" + text);
    }
    assertThat(a.next()).isEqualTo("0:to myself");
    assertThat(a.counters.get(Counter.GOSSIP_BYTES_SENT) - bytesBefore)
        .isEqualTo(
            texts.stream().mapToInt(text -> text.length() + PeerFrameCodec.HEADER_BYTES).sum());
  }

  @Test
  void aPeerThatRestartsIsReachedAgain() throws Exception {
    Peer a = fixture.start(file, 0);
    Peer b = fixture.start(file, 1);
    connect(a, 1, b);

    b.stop();
    a.send(1, "ping");
    b = fixture.start(file, 1);
    connect(a, 1, b);

    a.send(1, "again");
    assertThat(b.next()).isEqualTo("0:again");
  }

  @Test
  void theEndOfAPeersProcessIsReported() throws Exception {
    Peer a = fixture.start(file, 0);
    Peer b = fixture.start(file, 1);
    Set<Integer> lost = ConcurrentHashMap.newKeySet();
    a.network.reportLostConnectionsTo(lost::add);
    connect(b, 0, a);
    // A connection that has gone quiet ends without a report, so this one is kept in use.
    b.loop.execute(() -> b.loop.every(10 * Micros.MILLI, () -> b.network.send(0, new byte[1], 0)));

    b.stop();
    until(() -> lost.contains(1));
  }

  @Test
  void oneEndAloneKeepsACutInBothDirections() throws Exception {
    Peer a = fixture.start(file, 0);
    Peer b = fixture.start(file, 1);
    connect(a, 1, b);
    connect(b, 0, a);

    a.network.impairments().cut(Set.of(1));
    a.send(1, "lost");
    b.send(0, "lost");
    // The close follows the message, so by then it has been read and dropped.
    b.send(1, "flushed");
    assertThat(b.next()).isEqualTo("1:flushed");
    b.stop();
    until(() -> a.network.connections() == 0);
    assertThat(b.received).doesNotContain("0:lost");
    assertThat(a.received).doesNotContain("1:lost");

    a.network.impairments().cut(Set.of());
    connect(fixture.start(file, 1), 0, a);
  }

  @Test
  void aMessageDoesNotOvertakeASlowedOne() throws Exception {
    Peer a = fixture.start(file, 0);
    Peer b = fixture.start(file, 1);
    connect(b, 0, a);
    connect(a, 1, b);
    until(() -> a.network.connections() == 1);

    a.network.impairments().slow(200 * Micros.MILLI);
    long sent = System.nanoTime();
    a.send(1, "first");
    a.send(0, "flushed");
    a.next();
    a.network.impairments().slow(0);
    a.send(1, "second");

    assertThat(b.next()).isEqualTo("0:first");
    assertThat(Duration.ofNanos(System.nanoTime() - sent)).isGreaterThan(Duration.ofMillis(199));
    assertThat(b.next()).isEqualTo("0:second");
  }

  @Test
  void aNodeThatDiffersStopsItselfAndNobodyElseEvenIfItCameFirst() throws Exception {
    Cluster odd = Cluster.standard(3, Settings.of(Map.of("within", "20ms")));
    Peer c = fixture.start(new ClusterFile(file.id(), odd, file.nodes(), false, false, 1, null), 2);
    Peer a = fixture.start(file, 0);
    Peer b = fixture.start(file, 1);

    assertThat(c.halted.get(60, TimeUnit.SECONDS)).contains("within is 20ms here, but 10ms on");
    connect(a, 1, b);
    assertThat(a.halted).isNotDone();
    assertThat(b.halted).isNotDone();
  }

  @Test
  void peersLearnAndRememberAReplacementsAddress() throws Exception {
    Peer a = fixture.start(file, 0);
    Peer b = fixture.start(file, 1);
    NodeEntry elsewhere = fixture.entry("new-disk");
    Peer replacement = fixture.start(with(2, elsewhere), 2);

    connect(a, 2, replacement);
    connect(b, 2, replacement);
    a.stop();

    assertThat(new AddressBook(file, a.layout, 0, Runnable::run).client(2))
        .isEqualTo(elsewhere.client());
    NodeEntry edited = fixture.entry("third-disk");
    assertThat(new AddressBook(with(2, edited), a.layout, 0, Runnable::run).peer(2))
        .isEqualTo(edited.peer());
    assertThat(new AddressBook(file, a.layout, 0, Runnable::run).peer(2))
        .as("once the file has gone back")
        .isEqualTo(file.node(2).peer());
  }

  @Test
  void aSecondProcessOfOneNameIsNotHeardButGetsTheEnginesNotice() throws Exception {
    Peer a = fixture.start(file, 0);
    a.network.tellDuplicates(node -> List.of(("about " + node).getBytes(StandardCharsets.UTF_8)));
    Peer running = fixture.start(with(2, fixture.entry("new-disk")), 2);
    connect(running, 0, a);
    Peer woken = fixture.start(file, 2);

    until(
        () -> {
          running.send(0, "ping");
          woken.send(0, "hear me");
          return woken.received.contains("0:about 2");
        });
    a.send(0, "nothing came before this");
    assertThat(a.next()).isEqualTo("0:nothing came before this");
  }

  @Test
  void aPeerThatWasDrawnBackToAnOldAddressFindsTheReplacementAgain() throws Exception {
    Peer a = fixture.start(file, 0);
    NodeEntry elsewhere = fixture.entry("new-disk");
    fixture.start(file, 1);
    Peer replacement = fixture.start(with(2, elsewhere), 2);
    until(() -> a.addresses.peer(2).equals(elsewhere.peer()));

    a.network.moved(2, file.node(2).peer(), file.node(2).client());
    until(() -> a.network.connections() <= 1);

    connect(a, 2, replacement);
  }

  /** Its file has other addresses for all founders, and its history the real one of node 3. */
  @Test
  void aRehearsalIsNotTakenForNodesThatHaveMoved() throws Exception {
    Layout layout = withNewNode();
    Peer live = fixture.start(file, layout, 3);
    Peer founder = fixture.start(file, layout, 1);
    connect(live, 1, founder);
    ClusterFile elsewhere = fixture.file(3);
    Peer twin = fixture.start(elsewhere, layout, 0);
    connect(twin, 1, fixture.start(elsewhere, layout, 1));

    for (int tries = 0; tries < 100; tries++) {
      twin.send(3, "freeze");
      Thread.sleep(20);
    }

    assertThat(live.received).isEmpty();
    assertThat(live.addresses.peer(0)).isEqualTo(file.node(0).peer());
  }

  @Test
  @Tag("slow")
  void aCurrentFolderIsNoProofAfterALossThatTheMemberLacks() throws Exception {
    Layout layout = withNewNode();
    Peer live = fixture.start(file, layout, 3);
    Peer twin = fixture.start(fixture.file(3), layout, 0);
    twin.loop.execute(
        () -> {
          twin.network.greetAs(() -> SavedIdentity.NONE, () -> 1);
          twin.network.greetWarily(peer -> false);
        });

    for (int tries = 0; tries < 100; tries++) {
      twin.send(3, "record");
      Thread.sleep(20);
    }
    assertThat(live.received).isEmpty();

    // The live cluster's loss is another one.
    live.loop.execute(() -> live.network.greetAs(() -> SavedIdentity.NONE, () -> 1));
    for (int tries = 0; tries < 150; tries++) {
      twin.send(3, "record");
      Thread.sleep(20);
    }
    assertThat(live.received).isEmpty();

    twin.loop.execute(() -> twin.network.greetAs(() -> SavedIdentity.NONE, () -> 0));
    connect(twin, 3, live);
  }

  @Test
  @Tag("slow")
  void aCurrentFolderIsProofAfterTheSameLoss() throws Exception {
    Layout layout = withNewNode();
    Peer added = fixture.start(file, layout, 3);
    Peer moved = fixture.start(fixture.file(3), layout, 0);
    for (Peer peer : List.of(added, moved)) {
      peer.loop.execute(
          () -> {
            peer.network.greetAs(() -> SavedIdentity.NONE, () -> 1);
            peer.network.greetWithLastLoss(peer.equals(added) ? 7 : 8);
            peer.network.greetWarily(other -> false);
          });
    }

    for (int tries = 0; tries < 100; tries++) {
      moved.send(3, "record");
      Thread.sleep(20);
    }
    assertThat(added.received).isEmpty();

    moved.loop.execute(() -> moved.network.greetWithLastLoss(7));
    connect(moved, 3, added);
  }

  @Test
  void aNodeThatHasMovedReachesAMemberThatItsFileLacks() throws Exception {
    Layout layout = withNewNode();
    Peer added = fixture.start(file, layout, 3);
    connect(added, 1, fixture.start(file, layout, 1));
    NodeEntry elsewhere = fixture.entry("new-disk");

    connect(fixture.start(with(0, elsewhere), layout, 0), 3, added);

    assertThat(added.addresses.peer(0)).isEqualTo(elsewhere.peer());
  }

  @Test
  void aNodeThatMissedAChangeLearnsItFromTheNewNodeAlone() throws Exception {
    Peer old = fixture.start(file, 0);
    Peer joined = fixture.start(file, withNewNode(), 3);

    connect(joined, 0, old);
    connect(old, 3, joined);
    assertThat(old.layout.get().cluster().name(3)).isEqualTo("new");
  }

  @Test
  void aNodeWithNothingButTheFoundersFileIsToldItsPlace() throws Exception {
    fixture.start(file, withNewNode(), 0);

    try (var threads = new SharedThreads(1)) {
      Layout told =
          LayoutRequest.ask(file, Tls.NONE, "new", SavedIdentity.NONE, 0, threads.nextNodeLoop())
              .get()
              .layout();
      assertThat(told.cluster().numberOf("new")).isEqualTo(3);
    }
  }

  @Test
  void aRemovedNodeIsToldSoAndNeverHeard() throws Exception {
    Layout before = withNewNode();
    Layout after = before.after(new Proposal(2, 2, new MemberChange.Leave(List.of(3))));
    Peer member = fixture.start(file, after, 0);
    Peer removed = fixture.start(file, before, 3);

    until(
        () -> {
          removed.send(0, "hear me");
          return !removed.layout.get().isMember(3);
        });
    removed.send(0, "hear me");
    until(() -> member.network.connections() == 0);
    member.send(0, "nothing came before this");
    assertThat(member.next()).isEqualTo("0:nothing came before this");
  }

  @Test
  void aRemovedNodeCannotPassOnChangesOfItsOwn() throws Exception {
    Layout after = withNewNode().after(new Proposal(2, 2, new MemberChange.Leave(List.of(3))));
    var accomplice =
        new MemberChange.Joiner("accomplice", 0, fixture.entry("other").addresses().toDetails());
    Peer member = fixture.start(file, after, 0);

    Peer removed =
        fixture.start(
            file, after.after(new Proposal(3, 3, new MemberChange.Join(List.of(accomplice)))), 3);

    until(
        () -> {
          removed.send(0, "hear me");
          return member.counters.get(Counter.MESSAGES_SENT) > 1;
        });
    removed.stop();
    until(() -> member.network.connections() == 0);
    assertThat(member.layout.get().version()).isEqualTo(2);
  }

  /** A node that has no identity yet may still join a third cluster. */
  @ParameterizedTest
  @ValueSource(ints = {7, SavedIdentity.NONE})
  void noChangeOfMembersPassesToANodeWithoutTheSameIdentity(int identity) throws Exception {
    Peer changed = fixture.start(file, withNewNode(), 0, 5);
    Peer other = fixture.start(file, new Layout(file.cluster()), 1, identity);

    until(
        () -> {
          other.send(0, "hear me");
          changed.send(1, "hear me");
          return other.counters.get(Counter.MESSAGES_SENT) > 20;
        });

    assertThat(other.layout.get().version()).isZero();
    if (identity == SavedIdentity.NONE) {
      assertThat(other.next()).endsWith("hear me");
    } else {
      assertThat(other.received).isEmpty();
      assertThat(changed.received).isEmpty();
    }
  }

  @Test
  void noChangeOfMembersIsTakenFromAPeerThatKnowsOfFewerLosses() throws Exception {
    Peer survivor = fixture.start(file, new Layout(file.cluster()), 1, 5);
    survivor.network.greetAs(() -> 5, () -> 1);
    Peer givenUp = fixture.start(file, withNewNode(), 0, 5);

    givenUp.send(1, "hear me");

    assertThat(survivor.next()).endsWith("hear me");
    assertThat(survivor.layout.get().version()).isZero();
  }

  private Layout withNewNode() {
    var joiner = new MemberChange.Joiner("new", 0, fixture.entry("new").addresses().toDetails());
    return new Layout(file.cluster())
        .after(new Proposal(1, 1, new MemberChange.Join(List.of(joiner))));
  }

  @Test
  void noiseOnThePeerPortIsCountedAndHarmless() throws Exception {
    Peer a = fixture.start(file, 0);
    try (var socket = new Socket("127.0.0.1", file.node(0).peer().port())) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    assertThat(a.counters.get(Counter.MALFORMED_MESSAGES)).isEqualTo(1);
    connect(fixture.start(file, 1), 0, a);
  }

  /** The dialer has no keys yet, so its goodbye is in plain text. The other end expects none. */
  @Test
  void aDialerThatGivesUpJustBeforeTheAnswerToItsTlsHelloIsNoNoise(@TempDir Path secrets)
      throws Exception {
    SecurityConfig security = new Credentials(secrets).create(file.cluster(), file.nodes());
    var secure = new ClusterFile("test", file.cluster(), file.nodes(), false, false, 1, security);
    Peer a = fixture.start(secure, 0);
    var dialer = new EmbeddedChannel();
    Tls.of(security, file.cluster().name(1)).dialPeer(dialer);

    try (var socket = new Socket("127.0.0.1", file.node(0).peer().port())) {
      passOn(dialer, socket);
      assertThat(socket.getInputStream().read()).isNotNegative();
      dialer.close();
      passOn(dialer, socket);
      socket.getInputStream().readAllBytes();
    }

    connect(fixture.start(secure, 1), 0, a);
    assertThat(a.counters.get(Counter.MALFORMED_MESSAGES)).isZero();
  }

  private static void passOn(EmbeddedChannel from, Socket to) throws IOException {
    var all = new ByteArrayOutputStream();
    for (ByteBuf bytes; (bytes = from.readOutbound()) != null; bytes.release()) {
      bytes.readBytes(all, bytes.readableBytes());
    }
    assertThat(all.size()).isPositive();
    all.writeTo(to.getOutputStream());
  }

  private ClusterFile with(int node, NodeEntry entry) {
    List<NodeEntry> nodes = new ArrayList<>(file.nodes());
    nodes.set(node, entry);
    return new ClusterFile(file.id(), file.cluster(), nodes, false, false, 1, null);
  }
}
