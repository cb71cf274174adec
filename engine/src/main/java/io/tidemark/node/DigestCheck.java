package io.tidemark.node;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.query.Answer;
import io.tidemark.query.Asker;
import io.tidemark.query.Query;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this node's finals with those of the other owners of its partitions, and raises the
 * alarm if they differ. Owners never vote: a difference means a bug or a damaged lane.
 *
 * <p>It asks itself and a peer for the digest of the same windows, and moves on only when both have
 * answered. So a lost message or an owner that is behind delays a comparison, but never skips it.
 * One cursor follows the new windows. Another goes through all the older ones after each start, and
 * then again and again, because a restart or a repair computes finals anew.
 */
public final class DigestCheck {
  private static final Logger LOG = LoggerFactory.getLogger(DigestCheck.class);
  private static final long RECENT_PERIOD_MICROS = 2 * Micros.SECOND;

  /** A step through history reads up to 2 MB on both nodes, so a node takes one at a time. */
  private static final long HISTORY_STEP_MICROS = 250 * Micros.MILLI;

  private static final long BETWEEN_PASSES_MICROS = 600 * Micros.SECOND;
  private static final long PATIENCE_MICROS = 5 * Micros.SECOND;

  private record Replica(int partition, int node) {}

  private final Host host;
  private final Clock clock;
  private final Asker asker;
  private final Supplier<PartitionSet> partitions;
  private final IntFunction<List<Integer>> owners;

  /** In the order in which they get their next step through history. */
  private final Map<Replica, Comparison> comparisons = new LinkedHashMap<>();

  private DigestCheck(
      Host host,
      Clock clock,
      Asker asker,
      Supplier<PartitionSet> partitions,
      IntFunction<List<Integer>> owners) {
    this.partitions = partitions;
    this.owners = owners;
    this.host = host;
    this.clock = clock;
    this.asker = asker;
  }

  public static void start(
      Host host,
      Clock clock,
      Asker asker,
      Supplier<PartitionSet> partitions,
      IntFunction<List<Integer>> owners) {
    DigestCheck check = new DigestCheck(host, clock, asker, partitions, owners);
    host.loop().every(host.layout().settings().paced(RECENT_PERIOD_MICROS), check::compareRecent);
    host.loop().every(host.layout().settings().paced(HISTORY_STEP_MICROS), check::compareHistory);
  }

  private void compareRecent() {
    long passed = clock.passed();
    if (passed == Micros.BEGINNING) {
      return;
    }
    Set<Replica> replicas = replicas();
    comparisons.keySet().retainAll(replicas);
    long recentFrom =
        host.layout().settings().windowOf(passed - host.layout().settings().horizon());
    for (Replica replica : replicas) {
      comparisons
          .computeIfAbsent(replica, unused -> new Comparison(replica, recentFrom))
          .recent
          .step();
    }
  }

  private Set<Replica> replicas() {

    Set<Replica> replicas = new LinkedHashSet<>();
    for (int partition : partitions.get().stream().toArray()) {
      for (int node : owners.apply(partition)) {
        if (node != host.self()) {
          replicas.add(new Replica(partition, node));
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
    private final Replica replica;
    private final Cursor recent;
    private Cursor history;
    private long passBeganAt;

    Comparison(Replica replica, long recentFrom) {
      this.replica = replica;
      this.recent = new Cursor(replica, recentFrom, Micros.NEVER);
      beginPass();
    }

    boolean hasHistoryDue() {
      return history.isAtEnd()
          ? host.loop().now() - passBeganAt >= BETWEEN_PASSES_MICROS
          : !history.isAsking();
    }

    void stepThroughHistory() {
      if (history.isAtEnd()) {
        beginPass();
      }
      history.step();
    }

    private void beginPass() {
      history = new Cursor(replica, Micros.BEGINNING, recent.from);
      passBeganAt = host.loop().now();
    }
  }

  /** The windows that are still to be compared: from {@code from} up to {@code end}. */
  private final class Cursor {
    private final Replica replica;
    private final long end;
    private long from;
    private Cancellable asking = Cancellable.NOTHING;
    private long askedAt = Micros.BEGINNING;

    Cursor(Replica replica, long from, long end) {
      this.replica = replica;
      this.from = host.layout().settings().windowOf(from);
      this.end = end;
    }

    boolean isAtEnd() {
      return from >= end;
    }

    boolean isAsking() {
      return host.loop().now() - askedAt < PATIENCE_MICROS;
    }

    void step() {
      if (!isAsking()) {
        asking.cancel();
        ask(host.self(), end, null);
      }
    }

    /** {@code other} is what the other of the two owners has said about the same windows. */
    private void ask(int node, long until, Answer.Digest other) {
      askedAt = host.loop().now();
      Query query = new Query.Digest(replica.partition(), from, until);
      asking = asker.ask(node, query, 0, answer -> onAnswer(node, until, other, answer));
    }

    private void onAnswer(int node, long asked, Answer.Digest other, Answer answer) {
      askedAt = Micros.BEGINNING;
      if (answer instanceof Answer.Removed removed) {
        from = Math.max(from, removed.oldestWindow());
      } else if (answer instanceof Answer.Missing gap) {
        // A later pass through history compares these, once they have been filled.
        from = Math.max(from, gap.until());
      } else if (answer instanceof Answer.Digest digest
          && digest.until() > from
          && digest.until() <= asked) {
        if (other == null || digest.until() < other.until()) {
          ask(node == host.self() ? replica.node() : host.self(), digest.until(), digest);
          return;
        }
        if (digest.checksum() != other.checksum()) {
          raiseAlarm(digest.until());
        }
        from = digest.until();
      }
    }

    private void raiseAlarm(long until) {
      host.counters().add(Counter.DIGEST_MISMATCHES, 1);
      LOG.error(
          "The finals of partition {} from {} up to {} differ from those on {}. Run 'tidemark audit'.",
          replica.partition(),
          Math.max(0, from),
          until,
          host.layout().cluster().name(replica.node()));
    }
  }
}
