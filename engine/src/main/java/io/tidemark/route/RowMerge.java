package io.tidemark.route;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Proposal;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.lane.Frontier;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.lane.Lane;
import io.tidemark.lane.PartitionSections;
import io.tidemark.lane.Sighting;
import io.tidemark.route.stream.StreamConsumer;
import io.tidemark.route.stream.StreamMark;
import io.tidemark.route.stream.StreamRequest;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import io.tidemark.wire.Slices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Follows all the lanes of a row, and turns them into batches that carry the row's lowest frontier.
 */
final class RowMerge {

  private static final long FAR_BEHIND_MICROS = Timing.REFRESH_MICROS;

  /** How long the other holders get to offer entries that one holder has removed. */
  private static final long OTHER_HOLDERS_MICROS = 2 * Timing.RETRY_MICROS;

  /** Where the batches go. */
  interface Sink extends StreamConsumer.FlowControl {
    void take(FeedBatch batch);
  }

  /**
   * Only holders that have removed a lane's next entries have been heard since that time.
   *
   * @param leastPosition the earliest position at which any of them would go on
   */
  private record OnlyTrimmed(long sinceMicros, long leastPosition) {}

  private final FeedRouting.Context context;
  private final Host host;
  private final PartitionSet partitions;
  private final long fromMicros;
  private final Sink sink;
  private final List<Source> sources = new ArrayList<>();
  private final MergedEvents pending;
  private Slices pendingProposals = new Slices();
  private final Consumer<Proposal> passOn = this::passOn;
  private final Alarm alarm;
  private final long openedAtMicros;
  private int pendingBytes;
  private long flushedAtMicros;
  private Frontier flushedFrontier = Frontier.UNKNOWN;
  private long reachMicros = Micros.BEGINNING;
  private long skippedReachMicros = Micros.BEGINNING;
  private long removedBeforeMicros = Micros.BEGINNING;

  /** Starts each lane before its first event at or after {@code fromMicros}. */
  RowMerge(
      FeedRouting.Context context,
      List<Integer> lanes,
      PartitionSet partitions,
      long fromMicros,
      Sink sink) {
    this.context = context;
    this.host = context.host();
    this.partitions = partitions;
    this.fromMicros = fromMicros;
    this.sink = sink;
    pending = new MergedEvents(partitions);
    alarm = new Alarm(host.loop(), this::flushUnlessIsolated);
    openedAtMicros = flushedAtMicros = host.loop().nowMicros();

    lanes.forEach(lane -> sources.add(new Source(lane)));
    alarm.ringBy(openedAtMicros + Timing.HEARTBEAT_MICROS);
  }

  /** Impaired holders come last. */
  private int[] soonestFirst(int lane, int[] holders) {
    return Arrays.stream(host.layout().feedersOf(host.self(), lane, holders))
        .boxed()
        .sorted(Comparator.comparing(context.failureDetector()::isImpaired))
        .mapToInt(node -> node)
        .toArray();
  }

  boolean isPositioned() {
    return sources.stream().allMatch(Source::isPositioned);
  }

  /**
   * The highest {@code earliest} in the entries from before this merge began. Up to there, its
   * batches may differ from what the lanes have.
   */
  long skippedReachMicros() {
    return skippedReachMicros;
  }

  boolean hasSeenEvents() {
    return reachMicros != Micros.BEGINNING;
  }

  /** The highest frontier of any lane that is not closed. */
  Frontier newest() {
    Frontier newest = Frontier.UNKNOWN;
    for (Source source : sources) {
      newest = source.frontier.isClosed() ? newest : newest.max(source.frontier);
    }
    return newest;
  }

  void grant() {
    sources.forEach(source -> source.consumer.grant());
  }

  void close() {
    alarm.cancel();
    sources.forEach(source -> source.consumer.close());
  }

  /** A relay that hears nobody falls silent, so that its owners ask a stand-in soon. */
  private void flushUnlessIsolated() {
    if (pendingBytes == 0 && context.streams().isIsolated() && mark().stale()) {
      alarm.ringBy(host.loop().nowMicros() + Timing.HEARTBEAT_MICROS);
    } else {
      flush();
    }
  }

  private void flush() {
    Slices[] events = pending.take();
    Slices proposals = pendingProposals;
    pendingProposals = new Slices();
    flushedAtMicros = host.loop().nowMicros();
    if (pendingBytes > 0) {
      context.activity().sawEvents();
    }
    pendingBytes = 0;
    flushedFrontier = frontier();
    StreamMark mark = mark();
    alarm.cancel();
    alarm.ringBy(flushedAtMicros + Timing.HEARTBEAT_MICROS + mark.restMicros());
    sink.take(
        new FeedBatch(
            mark,
            proposals,
            partitions.first(),
            events,
            newest(),
            reachMicros,
            flushedAtMicros,
            waitedMicros()));
  }

  private long waitedMicros() {
    long micros = 0;
    for (Source source : sources) {
      micros = Math.max(micros, source.consumer.waitMicros());
    }
    return micros;
  }

  /** Whether the row has reached a step. An idle node sends only those that end a window. */
  private boolean isAtStep() {
    return (pendingBytes > 0 || !context.activity().isIdle())
        ? FrontierSteps.passes(host.layout(), flushedFrontier.micros(), frontier().micros())
        : host.layout().settings().endsWindow(flushedFrontier.micros(), frontier().micros());
  }

  private void passOn(Proposal proposal) {
    // If its lane loses it, an owner may still get it from this relay, so all others must too.
    context.changes().add(proposal);
    int before = pendingProposals.sizeBytes();
    PartitionSections.write(pendingProposals, proposal);
    pendingBytes += pendingProposals.sizeBytes() - before;
  }

  private Frontier frontier() {
    Frontier frontier = Frontier.CLOSED;
    for (Source source : sources) {
      frontier = frontier.min(source.frontier);
    }
    return frontier;
  }

  private StreamMark mark() {
    long due = context.clock().passedMicros() - host.layout().settings().graceMicros();
    boolean settledIn = flushedAtMicros - openedAtMicros > FAR_BEHIND_MICROS;
    boolean current = true;
    boolean stale = false;
    long barrier = Long.MAX_VALUE;
    long rest = FrontierSteps.restMicros(host.layout());
    int[] stragglers = StreamMark.NOBODY;
    for (Source source : sources) {
      if (source.frontier.isClosed()) {
        continue;
      }
      boolean silent = !source.consumer.isFed() && (settledIn || source.isPositioned());
      current &= source.current || (silent && !source.isPositioned());
      stale |= silent;
      barrier = Math.min(barrier, source.barrier);
      rest = Math.min(rest, source.restMicros);
      long slackMicros = host.layout().settings().paced(FAR_BEHIND_MICROS + source.restMicros);
      if (!source.frontier.hasReached(due - slackMicros) && (silent || source.current)) {
        stragglers = Arrays.copyOf(stragglers, stragglers.length + 1);
        stragglers[stragglers.length - 1] = source.lane;
      }
    }
    return new StreamMark(
        flushedFrontier,
        Micros.NEVER,
        barrier,
        0,
        Lane.NO_TERM,
        Sighting.NO_FINGERPRINT,
        Micros.BEGINNING,
        removedBeforeMicros,
        false,
        current,
        stale,
        rest,
        stragglers,
        StreamMark.NOBODY);
  }

  /** One lane, from whichever of its holders. */
  private final class Source implements StreamConsumer.Listener {
    private final int lane;
    private final StreamConsumer consumer;
    private long position = StreamRequest.NOWHERE;
    private Frontier frontier = Frontier.UNKNOWN;
    private long barrier;
    private boolean current;
    private long restMicros;

    /** The lane's holders, as one that is up to date last gave them; and when that was. */
    private int[] holders;

    private long holdersAtMicros;

    /** The holders have changed so that the others should be asked, and they have not yet been. */
    private boolean mayLoseHolder;

    private Optional<OnlyTrimmed> onlyTrimmed = Optional.empty();

    Source(int lane) {
      this.lane = lane;
      // A joiner stands in for nobody, so it finds none while all members are away.
      int[] available = host.layout().holders(lane, context.failureDetector());
      holders = available.length > 0 ? available : host.layout().holders(lane);
      holdersAtMicros = host.loop().nowMicros();
      consumer = context.streams().follow(this, sink);
    }

    /** Whether some holder has told at which entry the merge starts. */
    boolean isPositioned() {
      return position != StreamRequest.NOWHERE;
    }

    /** If its holders fall silent, the lane has probably moved to where the layout puts it. */
    @Override
    public int[] servers() {
      int[] known = soonestFirst(lane, holders);
      if (host.loop().nowMicros() - holdersAtMicros < Timing.SILENCE_MICROS) {
        return known;
      }
      Layout layout = host.layout();
      return Stream.of(known, layout.holders(lane, context.failureDetector()), layout.holders(lane))
          .flatMapToInt(IntStream::of)
          .distinct()
          .toArray();
    }

    /** The others are asked only once a holder has sent all it has, or each would send that too. */
    private void noteHolders(StreamMark mark) {
      if (!mark.stale() && IntStream.of(mark.holders()).allMatch(host.layout()::isMember)) {
        int[] before = holders;
        holders = mark.holders().length == 0 ? host.layout().holders(lane) : mark.holders();
        holdersAtMicros = host.loop().nowMicros();
        mayLoseHolder |= !Arrays.equals(holders, before) && mayBeDropped(before);
      }
      if (mayLoseHolder && mark.current()) {
        mayLoseHolder = false;
        host.loop().execute(() -> consumer.serversChanged(worthAsking()));
      }
    }

    /** In a hub, a usual holder that is well will go on feeding, and those far away cost more. */
    private int worthAsking() {
      Layout layout = host.layout();
      int[] order = soonestFirst(lane, holders);
      int here = layout.cluster().region(host.self());
      for (int rank = 0; layout.placement().hasHubs() && rank < order.length; rank++) {
        int node = order[rank];
        if (layout.cluster().region(node) == here
            && IntStream.of(layout.holders(lane)).anyMatch(usual -> usual == node)
            && !context.failureDetector().isAway(node)
            && !context.failureDetector().isImpaired(node)) {
          return rank + 1;
        }
      }
      return Integer.MAX_VALUE;
    }

    /**
     * Whether a change of holders may drop the one that was asked first. Until the change is done,
     * the old holders are listed beside the new. A usual holder that is well is never swapped out.
     */
    private boolean mayBeDropped(int[] before) {
      int first = soonestFirst(lane, before)[0];
      return IntStream.of(before).anyMatch(context.failureDetector()::isImpaired)
          || IntStream.of(holders).noneMatch(node -> node == first)
          || IntStream.of(host.layout().holders(lane)).noneMatch(node -> node == first);
    }

    @Override
    public StreamRequest request() {
      return new StreamRequest(
          StreamRequest.Source.LANE,
          lane,
          List.of(lane),
          partitions,
          fromMicros,
          position,
          context.progress().seen().newest(lane));
    }

    /** The holders are told of the entry that it contradicts, and stop the lane. */
    @Override
    public boolean contradicts(StreamMark mark) {
      return LaneFeed.entryOf(mark)
          .filter(entry -> context.progress().seen().contradicts(lane, entry))
          .isPresent();
    }

    @Override
    public boolean starts(StreamMark first) {
      if (!isPositioned()) {
        position = first.position();
        skippedReachMicros = Math.max(skippedReachMicros, first.reachMicros());
      }
      // Two holders that were asked for a time may start at different entries.
      return first.position() <= position || first.hasSkipped();
    }

    /**
     * Each holder has its own {@code keep}. So all are asked, and removed entries are skipped only
     * after a while, as few as possible. Should that holder fail, any will do after another while.
     *
     * <p>Nor does a node that was cut off start from a stale copy, which may end long ago.
     */
    @Override
    public boolean declines(StreamMark first) {
      if (!isPositioned() && first.stale() && context.streams().regions().isCutOff()) {
        return true;
      }
      long offered = first.position();
      if (!first.hasSkipped() || offered <= position) {
        return false;
      }
      long now = host.loop().nowMicros();
      if (onlyTrimmed.isEmpty()) {
        host.loop().execute(consumer::serversChanged);
      }
      OnlyTrimmed before = onlyTrimmed.orElse(new OnlyTrimmed(now, offered));
      long least = Math.min(before.leastPosition(), offered);
      onlyTrimmed = Optional.of(new OnlyTrimmed(before.sinceMicros(), least));
      return now - before.sinceMicros() < (offered == least ? 1 : 2) * OTHER_HOLDERS_MICROS;
    }

    @Override
    public void take(StreamMark mark, PartitionSections events) {
      noteHolders(mark);
      if (!mark.stale()) {
        onlyTrimmed = Optional.empty();
      }
      if (mark.position() < position) {
        return;
      }

      while (mark.position() > position && events.next(passOn)) {
        pendingBytes += pending.add(events);
      }
      Frontier sound = mark.frontier().min(new Frontier(mark.soundUntilMicros()));
      boolean stepped = FrontierSteps.passes(host.layout(), frontier.micros(), sound.micros());
      position = mark.position();
      LaneFeed.entryOf(mark)
          .ifPresent(
              entry -> context.progress().noteRead(lane, new Sighting(entry, mark.fingerprint())));
      frontier = frontier.max(sound);
      // A lane in doubt may lack saved events, and may hide that a new lane has been activated.
      boolean passesBarrier = mark.barrier() > barrier && mark.soundUntilMicros() == Micros.NEVER;
      barrier = passesBarrier ? mark.barrier() : barrier;
      current = mark.current();
      restMicros = mark.restMicros();
      reachMicros = Math.max(reachMicros, mark.reachMicros());
      removedBeforeMicros = Math.max(removedBeforeMicros, mark.removedBeforeMicros());
      if (frontier.isClosed()) {
        host.loop().execute(consumer::close);
      }
      if (pendingBytes >= host.tuning().get(SizeLimit.RELAY_BATCH_BYTES)
          || (stepped && isAtStep())) {
        flush();
      } else if (pendingBytes > 0 || passesBarrier) {
        alarm.ringBy(flushedAtMicros + FrontierSteps.longestBatchMicros(host.layout()));
      } else {
        alarm.ringBy(flushedAtMicros + Timing.HEARTBEAT_MICROS + restMicros);
      }
    }
  }
}
