package io.tidemark.route;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.route.BackpressureSignal.Report;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The first step of back-pressure. One slow owner must not slow the producers, since the others
 * give its finals. So an owner whose work waits tells the partition's other owners, and passes on
 * to its relays only the wait that most of them have. No relay could count them, as each hub has
 * its own.
 *
 * <p>Votes cross an ocean and the queues at both ends, while a flood comes in. So in a {@link
 * Surge} they are cast sooner, and any is enough to second an owner's own, newer wait. Only the
 * last owner that gives finals needs no second.
 */
final class OverloadVotes {

  /** Shorter waits are usual in calm, and are worth no message. */
  private static final long TOLD_FROM_MICROS = Timing.QUEUE_MICROS / 2;

  /** With much less, one slow owner would find a second in any steep rise. */
  private static final long TOLD_IN_SURGE_MICROS = TOLD_FROM_MICROS * 7 / 10;

  /** For so long after a wait that was too long, the homes are told of shorter ones too. */
  private static final long STEERING_MICROS = Timing.EXPIRY_MICROS;

  /** By then the other owners' votes are up to date, if they wait too. */
  private static final long ONSET_MICROS = Timing.FAILOVER_MICROS;

  /** A surge's queue grows while its news travels. */
  private static final long ONSET_SURCHARGE_MICROS = Timing.QUEUE_MICROS - TOLD_FROM_MICROS;

  private record Voter(int node, PartitionSet partitions) {}

  private final Host host;
  private final FailureDetector failureDetector;
  private final Map<Voter, Report> heard = new HashMap<>();

  OverloadVotes(Host host, FailureDetector failureDetector) {
    this.host = host;
    this.failureDetector = failureDetector;
  }

  void receive(int from, PartitionSet partitions, long waitMicros) {
    heard.put(new Voter(from, partitions), new Report(waitMicros, host.loop().nowMicros()));
    forgetLapsed();
  }

  private void forgetLapsed() {
    heard.values().removeIf(report -> report.waitAt(host.loop().nowMicros()) == 0);
  }

  /** The longest wait that most of a partition's owners have, this node among them. */
  private long agreedMicros(int partition, long ownMicros) {
    Map<Integer, Long> waits = new HashMap<>(Map.of(host.self(), ownMicros));
    heard.forEach(
        (voter, report) -> {
          if (voter.partitions.contains(partition)) {
            waits.merge(voter.node, report.waitMicros(), Math::max);
          }
        });
    return waits.values().stream()
        .filter(micros -> micros <= ownMicros && mostWait(partition, waits, micros))
        .reduce(0L, Math::max);
  }

  /**
   * Nodes in their slow start are expected to be slow, so most of the other nodes that compute the
   * partition must wait that long too.
   */
  private boolean mostWait(int partition, Map<Integer, Long> waits, long micros) {
    Layout layout = host.layout();
    var slow = waits.keySet().stream().filter(n -> waits.getOrDefault(n, 0L) >= micros).toList();
    if (slow.size() <= layout.cluster().replicas() / 2) {
      return false;
    }
    long warmAndSlow = slow.stream().filter(node -> !failureDetector.isStarting(node)).count();
    long warmAndWell =
        IntStream.of(layout.owners(partition, failureDetector))
            .filter(node -> !failureDetector.isStarting(node) && !slow.contains(node))
            .count();
    return warmAndWell == 0 || warmAndSlow > warmAndWell;
  }

  /** This node's vote on some partitions that share their feeds. */
  final class Vote {
    private final PartitionSet partitions;
    private final IntPredicate isLastOwner;
    private Report told = Report.NONE;
    private Report passedOn = Report.NONE;
    private long calmAtMicros = Micros.BEGINNING;
    private long countedAtMicros = Micros.BEGINNING;
    private long steersUntilMicros = Micros.BEGINNING;

    Vote(PartitionSet partitions, IntPredicate isLastOwner) {
      this.isLastOwner = isLastOwner;
      this.partitions = partitions;
    }

    /**
     * Takes this node's wait, and returns the one for its feeds' credit. Each change of that costs
     * a message on every feed upstream. It may be called at any rate.
     */
    long cast(long waitMicros, boolean isSurge) {
      long now = host.loop().nowMicros();
      long own = waitMicros < (isSurge ? TOLD_IN_SURGE_MICROS : TOLD_FROM_MICROS) ? 0 : waitMicros;
      calmAtMicros = own == 0 ? now : calmAtMicros;
      if (told.isOutdatedBy(own, now) || told.needsRepeating(now)) {
        told = new Report(own, now);
        tell(own);
      }
      if (now - countedAtMicros >= Timing.BATCH_MICROS && (own > 0 || passedOn.waitMicros() > 0)) {
        countedAtMicros = now;
        forgetLapsed();
        long agreed =
            partitions.stream()
                .mapToLong(one -> isLastOwner.test(one) ? own : agreedMicros(one, own))
                .max()
                .orElse(0);
        if (isSurge && agreed > 0 && now - calmAtMicros < ONSET_MICROS) {
          agreed = own + ONSET_SURCHARGE_MICROS;
        }
        if (agreed > Timing.QUEUE_MICROS) {
          steersUntilMicros = now + STEERING_MICROS;
        }
        long wanted = now < steersUntilMicros ? agreed : 0;
        passedOn = passedOn.isOutdatedBy(wanted, now) ? new Report(wanted, now) : passedOn;
      }
      return passedOn.waitMicros();
    }

    /** What the last {@link #cast} returned, unless that is long ago. */
    long passedOnMicros() {
      return new Report(passedOn.waitMicros(), countedAtMicros).waitAt(host.loop().nowMicros());
    }

    private void tell(long waitMicros) {
      Layout layout = host.layout();
      partitions.stream()
          .flatMap(
              partition ->
                  IntStream.concat(
                      IntStream.of(layout.owners(partition)),
                      IntStream.of(layout.owners(partition, failureDetector))))
          .filter(node -> node != host.self())
          .distinct()
          .forEach(
              node ->
                  host.network().send(node, BackpressureSignal.message(partitions, waitMicros)));
    }
  }
}
