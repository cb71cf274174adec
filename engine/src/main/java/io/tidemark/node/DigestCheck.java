package io.tidemark.node;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.query.QuerySender;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this node's finals with those of the other owners of its partitions, and raises the
 * alarm if they differ. Owners never vote: a difference means a bug or a damaged lane.
 *
 * <p>It asks itself and a peer for the digest of the same windows, and moves on only when both have
 * answered. So a lost message or an owner that is behind delays a comparison, but never skips it.
 * One cursor follows the new windows. Another goes through the older ones on the disk after each
 * start, and then again and again, because a restart or a repair computes finals anew. What is cold
 * is left out: two owners agreed on it, and all would read the same objects.
 */
public final class DigestCheck {
  private static final Logger LOG = LoggerFactory.getLogger(DigestCheck.class);

  /** A step through history reads up to 2 MB on both nodes, so a node takes one at a time. */
  private static final long HISTORY_STEP_MICROS = Timing.REFRESH_MICROS / 4;

  private record OtherOwner(int partition, int node) {}

  private final Host host;
  private final Clock clock;
  private final QuerySender querySender;
  private final Supplier<PartitionSet> partitions;
  private final IntFunction<List<Integer>> owners;
  private final IntToLongFunction coldUntilMicros;

  /** In the order in which they get their next step through history. */
  private final Map<OtherOwner, Comparison> comparisons = new LinkedHashMap<>();

  /** Starts to compare, and goes on for as long as the node runs. */
  public DigestCheck(
      Host host,
      Clock clock,
      QuerySender querySender,
      Supplier<PartitionSet> partitions,
      IntFunction<List<Integer>> owners,
      IntToLongFunction coldUntilMicros) {
    this.coldUntilMicros = coldUntilMicros;
    this.partitions = partitions;
    this.owners = owners;
    this.host = host;
    this.clock = clock;
    this.querySender = querySender;
    host.loop()
        .every(host.layout().settings().paced(2 * Timing.REFRESH_MICROS), this::compareRecent);
    host.loop().every(host.layout().settings().paced(HISTORY_STEP_MICROS), this::compareHistory);
  }

  private void compareRecent() {
    long passed = clock.passedMicros();
    if (passed == Micros.BEGINNING) {
      return;
    }
    Set<OtherOwner> replicas = replicas();
    comparisons.keySet().retainAll(replicas);
    long recentFrom =
        host.layout().settings().windowOf(passed - host.layout().settings().horizonMicros());
    for (OtherOwner replica : replicas) {
      comparisons
          .computeIfAbsent(replica, unused -> new Comparison(replica, recentFrom))
          .recent
          .step();
    }
  }

  private Set<OtherOwner> replicas() {

    Set<OtherOwner> replicas = new LinkedHashSet<>();
    for (int partition : partitions.get().stream().toArray()) {
      for (int node : owners.apply(partition)) {
        if (node != host.self()) {
          replicas.add(new OtherOwner(partition, node));
        }
      }
    }
    return replicas;
  }

  private void compareHistory() {
    comparisons.values().stream()
        .filter(Comparison::hasHistoryDue)
        .findFirst()
        .ifPresent(
            next -> {
              comparisons.put(next.replica, comparisons.remove(next.replica));
              next.stepThroughHistory();
            });
  }

  /** How far one partition has been compared with one other owner. */
  private final class Comparison {
    private final OtherOwner replica;
    private final Cursor recent;
    private Cursor history;
    private long passBeganAtMicros;

    Comparison(OtherOwner replica, long recentFromMicros) {
      this.replica = replica;
      this.recent = new Cursor(replica, recentFromMicros, Micros.NEVER);
      beginPass();
    }

    boolean hasHistoryDue() {
      return history.isAtEnd()
          ? host.loop().nowMicros() - passBeganAtMicros >= Timing.BACKGROUND_MICROS
          : !history.isAsking();
    }

    void stepThroughHistory() {
      if (history.isAtEnd()) {
        beginPass();
      }
      history.fromMicros =
          Math.max(history.fromMicros, coldUntilMicros.applyAsLong(replica.partition()));
      if (!history.isAtEnd()) {
        history.step();
      }
    }

    private void beginPass() {
      history = new Cursor(replica, Micros.BEGINNING, recent.fromMicros);
      passBeganAtMicros = host.loop().nowMicros();
    }
  }

  /** The windows that are still to be compared: from {@code fromMicros} up to {@code endMicros}. */
  private final class Cursor {
    private final OtherOwner replica;
    private final long endMicros;
    private long fromMicros;
    private Cancellable asking = Cancellable.NOTHING;
    private long askedAtMicros = Micros.BEGINNING;

    Cursor(OtherOwner replica, long fromMicros, long endMicros) {
      this.replica = replica;
      this.fromMicros = host.layout().settings().windowOf(fromMicros);
      this.endMicros = endMicros;
    }

    boolean isAtEnd() {
      return fromMicros >= endMicros;
    }

    boolean isAsking() {
      return host.loop().nowMicros() - askedAtMicros < Timing.EXPIRY_MICROS;
    }

    void step() {
      if (!isAsking()) {
        asking.cancel();
        ask(host.self(), endMicros, null);
      }
    }

    /** {@code other} is what the other of the two owners has said about the same windows. */
    private void ask(int node, long untilMicros, Answer.@Nullable Digest other) {
      askedAtMicros = host.loop().nowMicros();
      Query query = new Query.Digest(replica.partition(), fromMicros, untilMicros);
      asking =
          querySender.ask(node, query, 0, answer -> onAnswer(node, untilMicros, other, answer));
    }

    private void onAnswer(
        int node, long askedMicros, Answer.@Nullable Digest other, Answer answer) {
      askedAtMicros = Micros.BEGINNING;
      if (answer instanceof Answer.Removed removed) {
        fromMicros = Math.max(fromMicros, removed.oldestWindow());
      } else if (answer instanceof Answer.Missing gap) {
        // A later pass through history compares these, once they have been filled.
        fromMicros = Math.max(fromMicros, gap.untilMicros());
      } else if (answer instanceof Answer.Digest digest
          && digest.untilMicros() > fromMicros
          && digest.untilMicros() <= askedMicros) {
        if (other == null || digest.untilMicros() < other.untilMicros()) {
          ask(node == host.self() ? replica.node() : host.self(), digest.untilMicros(), digest);
          return;
        }
        if (digest.checksum() != other.checksum()) {
          raiseAlarm(digest.untilMicros());
        }
        fromMicros = digest.untilMicros();
      }
    }

    private void raiseAlarm(long untilMicros) {
      host.counters().add(Counter.DIGEST_MISMATCHES, 1);
      LOG.error(
          "The finals of partition {} from {} up to {} differ from those on {}. Run 'tidemark audit'.",
          replica.partition(),
          Math.max(0, fromMicros),
          untilMicros,
          host.layout().cluster().name(replica.node()));
    }
  }
}
