package io.tidemark.route;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.gossip.Liveness;
import io.tidemark.gossip.Progress;
import io.tidemark.host.Host;
import io.tidemark.host.Milestone;
import io.tidemark.host.Size;
import io.tidemark.lane.Activity;
import io.tidemark.route.stream.Credit;
import io.tidemark.route.stream.Follow;
import io.tidemark.route.stream.Mark;
import io.tidemark.route.stream.Outlet;
import io.tidemark.route.stream.Streams;
import io.tidemark.time.Micros;
import io.tidemark.wire.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Passes one row's events on to one column's owners, with the row's lowest frontier. It keeps
 * nothing durable and exists only while it is followed, so any node can stand in for it.
 */
final class Relay implements Merge.Drain {
  /** A new relay reads back this far at most, for owners whose last relay has just failed. */
  private static final long LOOK_BACK = 2 * Micros.SECOND;

  /** Those owners' frontiers differ by about this much. */
  private static final long SPREAD = 300 * Micros.MILLI;

  private static final long LONGEST_WAIT = Micros.SECOND;
  private static final long TALLY_PERIOD = 200 * Micros.MILLI;

  private final Host host;
  private final Clock clock;
  private final Streams streams;
  private final Progress progress;
  private final Liveness liveness;
  private final Activity activity;
  private final int row;
  private final int[] lanes;
  private final int column;
  private final Runnable onClose;
  private final long since;
  private final Merge shared;
  private final Replay replay;
  private final List<Customer> customers = new ArrayList<>();
  private final Writer scratch = new Writer();
  private long[] flushed;
  private long talliedAt = Micros.BEGINNING;
  private long timedEnd;
  private boolean strained;

  Relay(
      Host host,
      Clock clock,
      Streams streams,
      Progress progress,
      Liveness liveness,
      Activity activity,
      int row,
      int[] lanes,
      int column,
      long firstFrom,
      Runnable onClose) {
    this.host = host;
    this.clock = clock;
    this.streams = streams;
    this.progress = progress;
    this.liveness = liveness;
    this.activity = activity;
    this.row = row;
    this.lanes = lanes;
    this.column = column;
    this.onClose = onClose;
    replay = new Replay(host.tuning().get(Size.RELAY_REPLAY_BYTES));
    long passed = clock.passed();
    since =
        passed == Micros.BEGINNING
            ? Micros.NEVER
            : Math.max(
                firstFrom - host.layout().settings().paced(SPREAD),
                passed - host.layout().settings().paced(LOOK_BACK));
    flushed = Merge.nowhere(lanes);
    shared = merge(PartitionSet.of(host.layout().column(column)), since, flushed, this);
  }

  Customer serve(Follow request, Outlet outlet) {
    Customer customer = new Customer(this, request, outlet, host.loop().now());
    customers.add(customer);
    outlet.send(Mark.NOTHING_YET);
    place(customer);
    return customer;
  }

  private void place(Customer customer) {
    long from = customer.request().from();
    long lost = Math.max(shared.skippedReach(), replay.droppedReach());
    boolean gone = lost >= from && lost != Micros.BEGINNING;
    if (!gone && (from >= since || shared.isPositioned())) {
      customer.join(replay.since(from));
    } else if (gone
        || shared.hasSeenEvents() && host.loop().now() - customer.arrivedAt() > LONGEST_WAIT) {
      customer.cutLoose(Merge.nowhere(lanes));
    }
  }

  @Override
  public void take(Round round) {
    long newest = shared.newest();
    boolean rereading = shared.isRereading();
    for (Customer customer : customers) {
      if (customer.isWaiting()) {
        place(customer);
      }
      customer.offer(round, flushed, newest, rereading);
    }
    flushed = shared.positions();
    time(round);
    replay.add(round);
    if (round.madeAt() - talliedAt >= TALLY_PERIOD) {
      talliedAt = round.madeAt();
      tally();
    }
  }

  private void time(Round round) {
    long windowEnd = host.layout().settings().windowOf(round.mark().frontier());
    if (windowEnd > timedEnd && round.mark().frontier() < Micros.NEVER && row < rows()) {
      timedEnd = windowEnd;
      if (host.layout().relays(row, column)[0] == host.self()) {
        host.reached(Milestone.RELAYED, windowEnd);
      }
    }
  }

  /** Sums up what the owners say: how far the column has stored, and whether it needs relief. */
  private void tally() {
    Map<Integer, Long> stored = new HashMap<>();
    Map<Integer, Set<Integer>> strainedOwners = new HashMap<>();
    for (Customer customer : customers) {
      PartitionSet partitions = customer.request().partitions();
      Credit credit = customer.outlet().credit();
      for (int i = 0; i < partitions.size(); i++) {
        stored.merge(partitions.get(i), credit.storedBefore(), Math::max);
        if (credit.strained()) {
          strainedOwners
              .computeIfAbsent(partitions.get(i), unused -> new HashSet<>())
              .add(customer.outlet().follower());
        }
      }
    }
    strained =
        strainedOwners.values().stream()
            .anyMatch(owners -> owners.size() > host.layout().cluster().replicas() / 2);
    if (stored.size() == host.layout().column(column).size()) {
      progress.columnStored(column, Collections.min(stored.values()));
    }
  }

  Merge merge(PartitionSet partitions, long from, long[] positions, Merge.Drain drain) {
    return new Merge(
        host, clock, streams, liveness, activity, lanes, partitions, from, positions, drain);
  }

  void remove(Customer customer) {
    customers.remove(customer);
    if (customers.isEmpty()) {
      shared.close();
      onClose.run();
    }
  }

  /** Limits travel with a delay, so this much may be sent beyond one. */
  int overshootBytes() {
    return host.tuning().get(Size.RELAY_OVERSHOOT_BYTES);
  }

  int rows() {
    return host.layout().rows();
  }

  Writer scratch() {
    return scratch;
  }

  boolean isStrained() {
    return strained;
  }

  @Override
  public int peers() {
    return 2;
  }

  /** The shared merge never waits for an owner. */
  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public Credit credit(long bytes) {
    return new Credit(bytes, Micros.NEVER, Micros.BEGINNING, strained);
  }
}
