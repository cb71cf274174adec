package io.tidemark.node;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Schema;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.membership.ChangeLog;
import io.tidemark.survey.ClusterSurvey;
import io.tidemark.survey.PeerStatus;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Makes statements take effect on all nodes before they are answered, without waiting for a node
 * that is down. A node relies on its schema only while it has judged all changes up to a few
 * seconds ago: its lease. So an answer need only wait until each other node has saved the change,
 * or has lost its lease.
 *
 * <p>Only refusals rest on this: no saved event and no result does. Use it on the node's loop.
 */
final class SchemaLease {
  static final long LEASE_MICROS = 3 * Timing.REFRESH_MICROS;

  private final Host host;
  private final Clock clock;
  private final ChangeLog changes;
  private final ClusterSurvey survey;
  private final BooleanSupplier leadsOwnLane;
  private List<Consumer<Boolean>> waiting = new ArrayList<>();
  private boolean asking;
  private final long startedAtMicros;

  SchemaLease(
      Host host,
      Clock clock,
      ChangeLog changes,
      ClusterSurvey survey,
      BooleanSupplier leadsOwnLane) {
    this.leadsOwnLane = leadsOwnLane;
    this.host = host;
    this.clock = clock;
    this.changes = changes;
    this.survey = survey;
    startedAtMicros = host.loop().nowMicros();
    if (changes.hasLostRecord()) {
      host.loop().every(Timing.REFRESH_MICROS, this::noteStart);
    }
  }

  /** See {@link NodeService#confirmNewest}. */
  void confirmNewest(Schema schema, Consumer<Boolean> done) {
    Consumer<Boolean> unlessChanged =
        sure -> done.accept(sure && schema.version() == host.layout().schema().version());
    if (hasLease()) {
      unlessChanged.accept(true);
    } else {
      waiting.add(unlessChanged);
      askHolders();
    }
  }

  private boolean hasLease() {
    Stamp now = clock.trusted();
    return now != null && changes.knownBeforeMicros() > now.latest() - LEASE_MICROS;
  }

  /** Whether this node may have saved a change before its start, and not have it again yet. */
  private boolean mayHaveForgotten() {
    noteStart();
    return changes.hasLostRecord();
  }

  private void noteStart() {
    Stamp now = clock.trusted();
    if (now != null) {
      changes.noteStartedBy(now.latest() - (host.loop().nowMicros() - startedAtMicros));
    }
  }

  /** A hold or a stall ends every node's lease, and typing errors should still be called that. */
  private void askHolders() {
    if (asking || waiting.isEmpty()) {
      return;
    }
    List<Consumer<Boolean>> asked = waiting;
    waiting = new ArrayList<>();
    asking = true;
    int[] holders = host.layout().holders(host.self());
    survey.ask(
        holders,
        2 * Timing.ROUND_TRIP_MICROS,
        seen -> {
          boolean sure =
              leadsOwnLane.getAsBoolean()
                  && !mayHaveForgotten()
                  && 2 * seen.size() > holders.length
                  && versions(seen).allMatch(theirs -> theirs <= host.layout().version());
          asking = false;
          asked.forEach(done -> done.accept(sure));
          askHolders();
        });
  }

  /** See {@link NodeService#awaitInForce}. */
  void awaitInForce(long beginMicros, Consumer<Boolean> done) {
    Layout layout = host.layout();
    check(
        layout,
        new HashSet<>(),
        host.loop().nowMicros() + LEASE_MICROS,
        isKnown -> {
          if (isKnown) {
            awaitBeginning(beginMicros, done);
          } else {
            done.accept(false);
          }
        });
  }

  private void check(
      Layout layout, Set<Integer> having, long leasesEndMicros, Consumer<Boolean> done) {
    if (host.loop().nowMicros() >= leasesEndMicros) {
      done.accept(
          hasLease()
              || IntStream.of(host.layout().members())
                  .allMatch(member -> wouldBeTold(member, having)));
      return;
    }
    survey.all(
        seen -> {
          seen.stream()
              .filter(one -> one.copies().savedLayoutVersion() >= layout.version())
              .forEach(one -> having.add(one.node()));
          if (IntStream.of(host.layout().members()).allMatch(having::contains)) {
            done.accept(true);
          } else {
            host.loop()
                .schedule(
                    Timing.HEARTBEAT_MICROS, () -> check(layout, having, leasesEndMicros, done));
          }
        });
  }

  /** While finals stall, a member may be leading its lane beyond a cut, and asking its holders. */
  private boolean wouldBeTold(int member, Set<Integer> having) {
    int[] holders = host.layout().holders(member);
    return having.contains(member)
        || 2 * IntStream.of(holders).filter(having::contains).count() >= holders.length;
  }

  /** Waits until an event that is stamped now enters a view that begins at that time. */
  private void awaitBeginning(long beginMicros, Consumer<Boolean> done) {
    long passedMicros =
        Math.max(
            changes.knownBeforeMicros(),
            clock.passedMicros() - host.layout().settings().maxUncertaintyMicros() / 2);
    if (beginMicros <= passedMicros || clock.passedMicros() == Micros.BEGINNING) {
      done.accept(beginMicros <= passedMicros);
    } else {
      // The frontier may get there first.
      long pauseMicros = Math.max(Timing.HEARTBEAT_MICROS, (beginMicros - passedMicros) / 2);
      host.loop().schedule(pauseMicros, () -> awaitBeginning(beginMicros, done));
    }
  }

  private static IntStream versions(Collection<PeerStatus> seen) {
    return seen.stream().mapToInt(one -> one.copies().layoutVersion());
  }
}
