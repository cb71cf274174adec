package io.tidemark.lane.fenced;

import io.tidemark.cluster.Availability;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.host.Host;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The nodes that take part in a lane, as this node sees them, and the rules for who may lead.
 *
 * <p>A holder votes by fencing its log at a term. The term's owner leads once a quorum has done so,
 * if its log covers all of theirs.
 */
final class Holders {
  final int lane;
  final int self;
  private final Host host;
  private final AwakeClock clock;
  private final Replica replica;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private long helloNonce;
  private Incarnation own = Incarnation.NONE;

  Holders(Host host, AwakeClock clock, Replica replica, int lane) {
    this.host = host;
    this.clock = clock;
    this.replica = replica;
    this.lane = lane;
    self = host.self();
    helloNonce = host.random().nextLong() | 1;
    refreshPeers();
  }

  Configuration configuration() {
    return replica.membership().configuration();
  }

  Replica.State saved() {
    return replica.saved();
  }

  long membershipSavedAt() {
    return replica.membershipSavedAt();
  }

  /** This process's incarnation, or {@code NONE} before it has taken one. */
  Incarnation own() {
    return own;
  }

  /** Takes an incarnation above that one and all that are known here, and ends every session. */
  void reincarnateAbove(Incarnation rival) {
    LaneMembership known = replica.membership().with(self, rival);
    own = known.incarnationOf(self).next(host.random());
    peers.values().forEach(Peer::endSession);
    adopt(known.with(self, own));
  }

  /** Gives up its incarnation and every session. Replies to earlier hellos no longer count. */
  void withdrawClaim() {
    own = Incarnation.NONE;
    // It stays odd, and so differs from the 0 of a reply that nobody asked for.
    helloNonce += 2;
    for (Peer peer : peers.values()) {
      peer.endSession();
      peer.forgetHelloReply();
    }
  }

  /** Whether this process's incarnation is on its disk, so that it may send reports. */
  boolean maySpeak() {
    return own.number() > 0 && saved().membership().incarnationOf(self).equals(own);
  }

  void adopt(LaneMembership membership) {
    if (membership != replica.membership()) {
      replica.save(membership);
      refreshPeers();
    }
  }

  void adopt(Configuration configuration) {
    adopt(replica.membership().with(configuration));
  }

  /** For any node but this one. */
  Peer peer(int node) {
    Peer peer = peers.get(node);
    if (peer == null) {
      peer = new Peer(this, new Detours(host, clock, node, this::goBetweens), clock, node);
      peer.expect(replica.membership().incarnationOf(node));
      peers.put(node, peer);
    }
    return peer;
  }

  /** All that this process has had to do with. */
  Collection<Peer> peers() {
    return peers.values();
  }

  List<Peer> otherVoters() {
    List<Peer> others = new ArrayList<>();
    for (int node : configuration().voters()) {
      if (node != self) {
        others.add(peer(node));
      }
    }
    return others;
  }

  /**
   * Whether a starting process has had that node's answer. A voter needs one that names it as such:
   * then either it sees a later process's fence, or that process sees that it is a voter.
   */
  boolean hasInformed(Peer peer) {
    return isVoter() ? peer.namesThisVoter() : peer.answeredHello();
  }

  /** Whether those nodes are all of the voters that are not gone. */
  boolean hasHeardAll(IntPredicate heard) {
    return configuration().voters().stream()
        .allMatch(node -> node == self || isGone(node) || heard.test(node));
  }

  boolean isVoter() {
    return configuration().hasVoter(self);
  }

  boolean isGone(int node) {
    return replica.membership().incarnationOf(node).isGone();
  }

  /** Whether a node's disk is known to lack what it once acknowledged. */
  boolean isLost(int node) {
    if (node == self) {
      return replica.state().blank();
    }
    Report report = peer(node).lastKnown();
    return isGone(node) || report != null && report.is(Report.BLANK);
  }

  /** Whether the lane has ever had a leader, as far as is known here. */
  boolean hasLived() {
    return configuration().hasRun()
        || !mayBeUnborn()
        || replica.end().number() > 0
        || otherVoters().stream()
            .anyMatch(peer -> peer.lastKnown() != null && peer.lastKnown().end().number() > 0);
  }

  /** A change to the members is accepted only once every lane that is counted has run. */
  boolean mayBeUnborn() {
    return host.layout().version() == 0 || host.layout().state(lane) == MemberState.JOINING;
  }

  /** The holders that the layout gives when all are well. */
  List<Integer> usual() {
    return Configuration.listOf(host.layout().holders(lane));
  }

  /** The nodes that would stand in first, and so would know of a lane that has moved away. */
  List<Integer> firstStandIns() {
    List<Integer> usual = usual();
    return placed(node -> !usual.contains(node));
  }

  List<Integer> placed(Availability available) {
    return Configuration.listOf(host.layout().holders(lane, available));
  }

  Hello hello() {
    return Hello.request(helloNonce, saved().membership());
  }

  boolean answers(Hello reply) {
    return reply.nonce() == helloNonce;
  }

  Address address(int to, Address.Kind kind) {
    return new Address(lane, self, to, kind);
  }

  int ownerOf(long term) {
    return Terms.ownerOf(term, lane);
  }

  /** The peer that a term belongs to; null if it is this node, or one that was never heard of. */
  Peer owner(long term) {
    return peers.get(ownerOf(term));
  }

  long longestRoundTrip() {
    return otherVoters().stream().mapToLong(Peer::roundTrip).max().orElse(0);
  }

  /** How long a message takes to the nearest voter other than the leader; 0 if there is none. */
  long oneWayToFollower(Peer leader) {
    long least = Micros.NEVER;
    for (int node : configuration().holders()) {
      if (node != self && node != leader.node) {
        least = Math.min(least, peer(node).roundTrip() / 2);
      }
    }
    return least == Micros.NEVER ? 0 : least;
  }

  /** The delay within which a quorum last answered. */
  long delay() {
    return -configuration().reachedByQuorum(node -> node == self ? 0 : -peer(node).delay());
  }

  /** Whether the node that the term belongs to has said that it will not lead in it. */
  boolean ownerGaveUp(long term) {
    Report report = owner(term) == null ? null : owner(term).current();
    return report != null && report.term() == term && report.is(Report.ADRIFT);
  }

  /** Whether a quorum, this node among them, has fenced at its term and backs its log. */
  boolean elect(Report own) {
    IntPredicate backs =
        node -> {
          Report report = node == self ? own : peer(node).current();
          return report != null && report.term() == own.term() && report.backs(own.end());
        };
    // A holder that missed a lane's birth would later pass for a lost disk, and use up the slack.
    boolean premature = own.end().number() == 0 && !otherVoters().stream().allMatch(this::isBorn);
    // After a forced change, any one voter may have the only copy of the last entries.
    boolean enough =
        configuration().isQuorum(backs) && (!configuration().isForced() || hasHeardAll(backs));
    return isVoter() && backs.test(self) && enough && !premature;
  }

  /**
   * Who should lead next, or -1 unless a quorum is adrift: the best log, and among equals the
   * nearest to home that does not feed the relays. That one learns of a commit half a round trip
   * sooner as a follower. All who see the same reports choose alike, and vote without being asked.
   */
  int successor(Report own, long slack) {
    Map<Integer, Report> adrift = new LinkedHashMap<>();
    for (int node : configuration().voters()) {
      Report report = node == self ? own : peer(node).inTouch(slack) ? peer(node).current() : null;
      if (report != null && report.term() == own.term() && report.is(Report.ADRIFT)) {
        adrift.put(node, report);
      }
    }
    // A forced lane's first leader needs every voter, so the best log of a mere quorum may not do.
    if (configuration().isForced() && !hasHeardAll(adrift::containsKey)) {
      return -1;
    }
    Position best = adrift.values().stream().map(Report::end).reduce(Position.START, Position::max);
    adrift.values().removeIf(report -> !report.backs(best));
    return !configuration().isQuorum(adrift::containsKey)
        ? -1
        : adrift.keySet().stream()
            .filter(node -> adrift.get(node).end().equals(best))
            .min(Comparator.comparing(this::feedsRelays))
            .orElse(-1);
  }

  private boolean feedsRelays(int node) {
    return node != lane && node == host.layout().speaker(lane, configuration().holders());
  }

  private boolean isBorn(Peer peer) {
    return isGone(peer.node) || peer.current() != null && !peer.current().is(Report.BLANK);
  }

  private void refreshPeers() {
    otherVoters();
    peers.values().forEach(peer -> peer.expect(replica.membership().incarnationOf(peer.node)));
  }

  private List<Integer> goBetweens() {
    Layout layout = host.layout();
    return Stream.concat(
            configuration().voters().stream(), IntStream.of(layout.goBetweens(lane)).boxed())
        .distinct()
        .filter(layout::isMember)
        .toList();
  }
}
