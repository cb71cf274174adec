package io.tidemark.lane.fenced;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Asks every member which committed entries of a lane it knows of. Any one of them may be the only
 * one that knows, but finals must go on without a dead node. So each is waited for until it counts
 * as away. But most must answer, or reverted machines that are merely started first would find
 * their lanes sound. The cold store is asked too, and counts as away after the least wait.
 */
final class EvidencePoll {
  /** So many members are asked in each round trip, since each costs a connection. */
  private static final int MEMBERS_PER_PERIOD = 96;

  /** A node that was cut off takes all others for away, until it has heard their gossip. */
  private static final long LEAST_WAIT_MICROS = 2 * Timing.SILENCE_MICROS;

  /** The voters' processes when it began. Its answers say nothing about the disk of a later one. */
  final List<Incarnation> voters;

  private final FencedLane.Shared shared;
  private final Host host;
  private final LaneHolders holders;
  private final long nonce;
  private final long openedAtMicros;
  private final BitSet answered = new BitSet();
  private int nextNode;
  private long askedAtMicros = Micros.BEGINNING;

  private final LongConsumer onStoredFrontier;
  private final LongConsumer onHeir;
  private boolean isAskingStore;
  private boolean hasHeardStore;

  EvidencePoll(
      FencedLane.Shared shared,
      LaneHolders holders,
      List<Incarnation> voters,
      LongConsumer onStoredFrontier,
      LongConsumer onHeir) {
    this.onStoredFrontier = onStoredFrontier;
    this.onHeir = onHeir;
    this.shared = shared;
    this.holders = holders;
    this.voters = voters;
    host = shared.host();
    nonce = host.random().nextLong() | 1;
    openedAtMicros = shared.clock().nowMicros();
    answered.set(host.self());
  }

  long ageMicros() {
    return shared.clock().nowMicros() - openedAtMicros;
  }

  /** May be called at any rate. */
  void ask() {
    long nowMicros = shared.clock().nowMicros();
    if (nowMicros - askedAtMicros < Timing.ROUND_TRIP_MICROS) {
      return;
    }
    askedAtMicros = nowMicros;
    int[] left = unheard().filter(node -> node >= nextNode).sorted().toArray();
    byte[] question =
        new NamedEntries(nonce, List.of())
            .toBytes(holders.lane, LaneMessageHeader.Kind.EVIDENCE_REQUEST);
    IntStream.of(left)
        .limit(MEMBERS_PER_PERIOD)
        .forEach(node -> host.network().send(node, question, 0));
    nextNode = left.length > MEMBERS_PER_PERIOD ? left[MEMBERS_PER_PERIOD] : 0;
    if (awaitsStore() && !isAskingStore) {
      isAskingStore = true;
      shared
          .storedFrontiers()
          .get()
          .orElseThrow()
          .askFrontier(holders.lane, onStoredFrontier, onHeir, this::noteStoreAsked);
    }
  }

  private void noteStoreAsked(boolean hasAnswered) {
    isAskingStore = false;
    hasHeardStore = hasAnswered;
  }

  boolean awaitsStore() {
    return shared.storedFrontiers().get().isPresent()
        && !hasHeardStore
        && ageMicros() < LEAST_WAIT_MICROS;
  }

  /** Returns whether that is the sender's first answer to this poll. */
  boolean take(int sender, NamedEntries answer) {
    boolean isFirst = answer.nonce() == nonce && !answered.get(sender);
    if (isFirst) {
      answered.set(sender);
    }
    return isFirst;
  }

  /** The members that it still waits for. */
  IntStream awaited() {
    boolean awaitsAll = ageMicros() < LEAST_WAIT_MICROS || !hasHeardMost();
    return unheard()
        .filter(node -> awaitsAll || shared.available().isAvailable(node))
        .filter(this::counts);
  }

  /**
   * Most members have answered, or all but as many regions as the cluster must survive, which are
   * never half of them. Half of the members will do if the lane had replaced so many of the others
   * that it must survive the rest.
   */
  boolean hasHeardMost() {
    Layout layout = host.layout();
    int[] silent = unheard().filter(this::counts).toArray();
    long heard = IntStream.of(layout.members()).filter(this::counts).count() - silent.length;
    long replaced =
        IntStream.of(layout.holders(holders.lane))
            .filter(node -> !answered.get(node) && !holders.configuration().hasVoter(node))
            .filter(this::counts)
            .count();
    return heard > silent.length
        || (heard == silent.length
            && silent.length - replaced <= layout.placement().survive().nodes()
            && replaced > 0)
        || (regionsOf(silent) <= layout.placement().survive().regions()
            && 2 * regionsOf(silent) < regionsOf(layout.members()));
  }

  private long regionsOf(int[] nodes) {
    return IntStream.of(nodes).map(host.layout().cluster()::region).distinct().count();
  }

  /** One that is joining may never have been started. */
  private boolean counts(int node) {
    return host.layout().state(node) != MemberState.JOINING
        && !shared.stillGone().test(node)
        && !holders.isGone(node);
  }

  private IntStream unheard() {
    return IntStream.of(host.layout().members()).filter(node -> !answered.get(node));
  }
}
