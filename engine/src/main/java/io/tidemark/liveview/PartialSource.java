package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.ContainedFailure;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.owner.Owner;
import io.tidemark.owner.answers.FinalEvents;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.query.Answer;
import io.tidemark.result.ViewKey;
import io.tidemark.time.Micros;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the partials of this node's partitions to the {@link PartialFeed}s that ask, its own too.
 *
 * <p>A new round is made once for all shares, and kept a moment for those that ask late. Older ones
 * are read from the archive a few jobs at a time, each for all shares that wait for it or are on
 * their way to it. The share that is furthest behind goes first, so they stay together. Those for
 * single keys take turns with the others, so that no number of reads keeps a view from catching up.
 * Of a feed, only its last position is remembered. Used on the node's loop.
 */
final class PartialSource {
  /** How long an ask waits for its windows to become final. */
  static final long WAIT_MICROS = Timing.EXPIRY_MICROS;

  static final int REPLY_BYTES = 1 << 20;

  /** A share that has not asked for this long is no longer expected. */
  static final long TRAIL_MICROS = Timing.GIVE_UP_MICROS;

  private static final int OLD_SCANS_AT_ONCE = 2;

  /** A share that is further behind than this is read for by itself, and holds up no other. */
  private static final int MOST_ROUNDS_APART = 64;

  private static final long MOST_MICROS = 86_400 * Micros.SECOND;

  private static final Answer OTHER_VERSION =
      new Answer.Unavailable("It has another version of the view.");
  private static final Answer TOO_LATE =
      new Answer.Unavailable("It has given up the events that it had sorted.");
  private static final Answer LINK_IS_BUSY = new Answer.Unavailable("The link from it is busy.");

  /** Asks that agree in this can share a job. */
  private record Scan(long view, long variant, @Nullable ViewKey onlyKey, Exchange.Want want) {
    LargeInstants.Place instant() {
      return new LargeInstants.Place(view, variant, onlyKey, want.partition(), want.fromMicros());
    }

    Trail trail() {
      return new Trail(view, variant, want.partition());
    }
  }

  /** One partition's partials of one view, which each of the view's shares goes through. */
  private record Trail(long view, long variant, int partition) {}

  /** From when on a share last asked for old partials. */
  private record Walker(long fromMicros, long atMicros) {}

  private record Queued(ViewPlan plan, Scan scan) {}

  private final ViewContext context;
  private final Host host;
  private final Owner owner;
  private final ViewMemory.Holding holding;
  private final LargeInstants instants;
  private final Map<Scan, List<Gathering>> waiting = new HashMap<>();
  private final MadeRounds<Scan> recent;
  private final MadeRounds<Scan> old;
  private final Map<Trail, Map<Integer, Walker>> walkers = new HashMap<>();
  private final Deque<Queued> oldScansOfShares = new ArrayDeque<>();
  private final Deque<Queued> oldScansOfKeys = new ArrayDeque<>();
  private boolean isTurnOfKeys;
  private int oldScansRunning;

  /** In all replies that wait for further partitions. */
  private long gatheredBytes;

  PartialSource(ViewContext context, Owner owner) {
    this.context = context;
    this.host = context.host;
    this.owner = owner;
    holding = context.memory.open();
    recent = MadeRounds.ofThePresent(context.memory);
    old = MadeRounds.ofThePast(context.memory);
    instants = new LargeInstants(context);
  }

  /** {@code plan} is this node's, if it has one. */
  void serve(int node, Exchange.Ask ask, @Nullable ViewPlan plan) {
    if (ask.mostRounds() == 0) {
      withdraw(node, ask);
      return;
    }
    Gathering reply = new Gathering(node, ask);
    for (Exchange.Want want : ask.wants()) {
      Scan scan = new Scan(ask.view(), ask.variant(), ask.onlyKey(), want);
      List<Gathering> others = waiting.get(scan);
      if (plan == null || plan.variant() != ask.variant() || ask.share() >= shares(plan, scan)) {
        reply.add(new Exchange.Outcome(want, null, OTHER_VERSION));
        continue;
      }
      noteWalker(plan, scan, ask.share());
      Partials made = recent.take(scan, ask.share());
      made = made == null ? old.take(scan, ask.share()) : made;
      if (made != null) {
        reply.add(new Exchange.Outcome(want, made, null));
      } else if (others == null) {
        waiting.put(scan, new ArrayList<>(List.of(reply)));
        begin(plan, scan);
      } else if (others.stream().anyMatch(other -> other.isFor(node, ask.feed()))) {
        reply.leaveOut();
      } else {
        others.add(reply);
      }
    }
  }

  private void noteWalker(ViewPlan plan, Scan scan, int share) {
    long fromMicros = scan.want().fromMicros();
    if (shares(plan, scan) > 1 && !plan.isCurrent(fromMicros, context.frontierMicros())) {
      walkers
          .computeIfAbsent(scan.trail(), unused -> new HashMap<>())
          .put(share, new Walker(fromMicros, host.loop().nowMicros()));
    }
  }

  private void withdraw(int node, Exchange.Ask ask) {
    for (Exchange.Want want : ask.wants()) {
      List<Gathering> replies =
          waiting.get(new Scan(ask.view(), ask.variant(), ask.onlyKey(), want));
      if (replies != null) {
        replies.stream()
            .filter(reply -> reply.isFor(node, ask.feed()))
            .findFirst()
            .filter(replies::remove)
            .ifPresent(Gathering::leaveOut);
      }
    }
  }

  /** Frees what nobody has lately asked for. */
  void tidy() {
    instants.tidy();
    long now = host.loop().nowMicros();
    recent.tidy(now);
    old.tidy(now);
    for (Map<Integer, Walker> ofTrail : walkers.values()) {
      ofTrail.values().removeIf(walker -> walker.atMicros() < now - TRAIL_MICROS);
    }
    walkers.values().removeIf(Map::isEmpty);
    charge();
  }

  /** Whether it has nothing on the disk. */
  boolean isIdle() {
    return instants.isEmpty();
  }

  private void charge() {
    holding.set(recent.bytes() + old.bytes() + gatheredBytes + instants.heapBytes());
  }

  private int shares(ViewPlan plan, Scan scan) {
    return plan.outline.followsEvents() || scan.onlyKey() != null
        ? 1
        : plan.outline.shares(host.layout().partitions());
  }

  private void begin(ViewPlan plan, Scan scan) {
    if (plan.isCurrent(scan.want().fromMicros(), context.frontierMicros())) {
      BitSet all = new BitSet();
      all.set(0, shares(plan, scan));
      read(plan, scan, all, WAIT_MICROS, () -> {});
      return;
    }
    (scan.onlyKey() == null ? oldScansOfShares : oldScansOfKeys).add(new Queued(plan, scan));
    beginOldScans();
  }

  private void beginOldScans() {
    while (oldScansRunning < OLD_SCANS_AT_ONCE
        && !(oldScansOfShares.isEmpty() && oldScansOfKeys.isEmpty())) {
      boolean takesKey = oldScansOfShares.isEmpty() || (isTurnOfKeys && !oldScansOfKeys.isEmpty());
      Queued next = takesKey ? oldScansOfKeys.remove() : takeRearmost();
      BitSet wanted = new BitSet();
      requireNonNull(waiting.get(next.scan())).forEach(reply -> wanted.set(reply.ask.share()));
      if (wanted.isEmpty()) {
        waiting.remove(next.scan());
        continue;
      }
      addFollowers(next.plan(), next.scan(), wanted);
      oldScansRunning++;
      isTurnOfKeys = !takesKey;
      read(
          next.plan(),
          next.scan(),
          wanted,
          0,
          () -> {
            oldScansRunning--;
            beginOldScans();
          });
    }
  }

  /** Of the scans on the trail whose turn it is, the one that is furthest behind. */
  private Queued takeRearmost() {
    Queued first = oldScansOfShares.element();
    Queued rearmost =
        oldScansOfShares.stream()
            .filter(one -> one.scan().trail().equals(first.scan().trail()))
            .filter(one -> isFollowing(first.plan(), one.scan().want().fromMicros(), first.scan()))
            .min(Comparator.comparingLong(one -> one.scan().want().fromMicros()))
            .orElse(first);
    oldScansOfShares.remove(rearmost);
    if (!rearmost.equals(first)) {
      oldScansOfShares.add(oldScansOfShares.remove());
    }
    return rearmost;
  }

  /** Adds the shares that will soon come to that scan. They would each read its events again. */
  private void addFollowers(ViewPlan plan, Scan scan, BitSet wanted) {
    walkers
        .getOrDefault(scan.trail(), Map.of())
        .forEach(
            (share, walker) -> {
              if (isFollowing(plan, walker.fromMicros(), scan)) {
                wanted.set(share);
              }
            });
  }

  private boolean isFollowing(ViewPlan plan, long fromMicros, Scan scan) {
    long behindMicros = scan.want().fromMicros() - fromMicros;
    return shares(plan, scan) > 1
        && behindMicros > 0
        && behindMicros <= MOST_ROUNDS_APART * plan.roundMicros();
  }

  /** Where the next stretch begins that others have or want. A scan that ends there joins them. */
  private long nextSharedMicros(ViewPlan plan, Scan scan) {
    if (shares(plan, scan) == 1
        || plan.isCurrent(scan.want().fromMicros(), context.frontierMicros())) {
      return Micros.NEVER;
    }
    return Stream.concat(old.stretches(), waiting.keySet().stream())
        .filter(other -> other.onlyKey() == null && other.trail().equals(scan.trail()))
        .mapToLong(other -> other.want().fromMicros())
        .filter(micros -> micros > scan.want().fromMicros())
        .map(micros -> plan.roundEnd(micros - 1))
        .min()
        .orElse(Micros.NEVER);
  }

  private void read(ViewPlan plan, Scan scan, BitSet wanted, long waitMicros, Runnable over) {
    Exchange.Want want = scan.want();
    int shares = shares(plan, scan);
    // A feed may get so much from every partition at once.
    long mostBytes =
        context.memory.jobBytes() * Math.min(shares, 4L * wanted.cardinality()) / shares;
    // A single key is wanted for one window.
    long mostMicros =
        scan.onlyKey() == null ? MOST_MICROS : plan.outline.sizeMicros() + plan.roundMicros();

    long rounds =
        requireNonNull(waiting.get(scan)).stream()
            .mapToInt(reply -> reply.ask.mostRounds())
            .min()
            .orElseThrow();
    long firstEndMicros = plan.roundEnd(want.fromMicros());
    long untilMicros =
        Math.min(
            Math.min(
                plan.settings.windowOf(want.fromMicros() + mostMicros),
                firstEndMicros + (rounds - 1) * plan.roundMicros()),
            Math.max(firstEndMicros, Math.min(plan.stopMicros(), nextSharedMicros(plan, scan))));

    Consumer<Exchange.Outcome> end =
        outcome -> {
          over.run();
          finish(plan, scan, wanted, outcome);
        };
    Consumer<Partials> done = partials -> end.accept(new Exchange.Outcome(want, partials, null));
    Consumer<Answer> declined = refusal -> end.accept(new Exchange.Outcome(want, null, refusal));
    Consumer<Exception> failed =
        error -> {
          if (error instanceof ContainedFailure bug) {
            context.failures.add(plan, want.partition(), ViewFailures.Work.PARTIALS, bug);
          }
          declined.accept(new Answer.Unavailable(ContainedFailure.describe(error)));
        };
    BooleanSupplier readInstant =
        () -> instants.read(scan.instant(), plan, wanted, want.fromHash(), mostBytes, done, failed);
    if (readInstant.getAsBoolean()) {
      return;
    }
    owner.read(
        want.partition(),
        new FinalEvents.Request<Optional<Partials>>(
            want.fromMicros(),
            firstEndMicros,
            untilMicros,
            waitMicros,
            urgency(plan, want, shares),
            plan.hasSubqueries,
            (archive, scope, until) -> make(plan, scan, wanted, mostBytes, archive, scope, until),
            made -> {
              if (made.isPresent()) {
                done.accept(made.get());
              } else if (!readInstant.getAsBoolean()) {
                declined.accept(TOO_LATE);
              }
            },
            declined,
            failed::accept));
  }

  /**
   * Runs in a job. Empty if the stretch begins in a {@link LargeInstant}, which is then on the
   * disk.
   */
  private Optional<Partials> make(
      ViewPlan plan,
      Scan scan,
      BitSet wanted,
      long mostBytes,
      Archive archive,
      PageScope scope,
      long untilMicros)
      throws IOException {
    long fromMicros = scan.want().fromMicros();
    int shares = shares(plan, scan);
    Supplier<PartialMaker> maker =
        () -> new PartialMaker(context, plan, scan.onlyKey(), wanted, shares, mostBytes);
    if (instants.has(scan.instant())) {
      return Optional.empty();
    }
    if (scan.want().fromHash() == 0) {
      Partials partials = maker.get().make(archive, scope, fromMicros, untilMicros);
      if (partials.untilMicros() > fromMicros) {
        return Optional.of(partials);
      }
    }
    instants.write(
        scan.instant(),
        plan.stepOf(fromMicros),
        shares,
        entries -> maker.get().writeInstant(archive, scope, fromMicros, entries));
    return Optional.empty();
  }

  /** Alerts wait only for a step's last round, and partials for other nodes have the longer way. */
  private static int urgency(ViewPlan plan, Exchange.Want want, int shares) {
    long from = want.fromMicros();
    boolean endsStep = plan.stepOf(plan.roundEnd(from)) > plan.stepOf(from);
    return !endsStep ? 0 : shares == 1 ? 1 : 2;
  }

  private void finish(ViewPlan plan, Scan scan, BitSet wanted, Exchange.Outcome outcome) {
    if (outcome.partials() != null) {
      keep(plan, scan, wanted, outcome.partials());
    } else if (outcome.refusal() instanceof Answer.Missing missing) {
      owner.demand(scan.want().partition(), missing.fromMicros());
    }
    List<Gathering> cameLate = new ArrayList<>();
    for (Gathering reply : requireNonNull(waiting.remove(scan))) {
      if (wanted.get(reply.ask.share())) {
        reply.add(outcome);
      } else {
        cameLate.add(reply);
      }
    }
    if (!cameLate.isEmpty()) {
      waiting.put(scan, cameLate);
      begin(plan, scan);
    }
  }

  private void keep(ViewPlan plan, Scan scan, BitSet wanted, Partials partials) {
    long now = host.loop().nowMicros();
    BitSet shares = (BitSet) wanted.clone();
    if (shares.cardinality() == shares(plan, scan)
        && shares.cardinality() > 1
        && plan.isCurrent(scan.want().fromMicros(), context.frontierMicros())) {
      recent.add(scan, partials, shares, now);
    } else {
      requireNonNull(waiting.get(scan)).forEach(reply -> shares.clear(reply.ask.share()));
      if (!shares.isEmpty()) {
        old.add(scan, partials, shares, now);
      }
    }
    charge();
  }

  /** The reply to one ask. It goes once it has an outcome for each partition, or is large. */
  private final class Gathering {
    final int node;
    final Exchange.Ask ask;
    private final List<Exchange.Outcome> outcomes = new ArrayList<>();
    private int left;
    private int bytes;

    Gathering(int node, Exchange.Ask ask) {
      this.node = node;
      this.ask = ask;
      left = ask.wants().size();
    }

    boolean isFor(int asker, long feed) {
      return node == asker && ask.feed() == feed;
    }

    void add(Exchange.Outcome outcome) {
      // Lanes and feeds share the link, and must find room in it.
      if (outcome.partials() != null
          && host.network().backlogBytes(node) > host.busyLinkBytes() / 2) {
        outcomes.add(new Exchange.Outcome(outcome.want(), null, LINK_IS_BUSY));
      } else {
        outcomes.add(outcome);
        int more = outcome.partials() == null ? 0 : outcome.partials().sizeBytes(ask.share());
        bytes += more;
        gatheredBytes += more;
      }
      leaveOut();
    }

    /** One partition needs nothing more of this reply. */
    void leaveOut() {
      boolean isLarge =
          bytes >= REPLY_BYTES || (bytes > 0 && gatheredBytes > 2 * context.memory.jobBytes());
      if ((--left == 0 || isLarge) && !outcomes.isEmpty()) {
        WireWriter message =
            new Exchange.Reply(ask.feed(), ask.variant(), outcomes)
                .toMessage(ask.share(), bytes + 64 * (1 + outcomes.size()));
        host.network().send(node, new Slices().add(message.array(), 0, message.size()), bytes);
        outcomes.clear();
        gatheredBytes -= bytes;
        bytes = 0;
      }
      charge();
    }
  }
}
