package io.tidemark.route;

import io.tidemark.host.Host;
import io.tidemark.host.Milestone;
import io.tidemark.host.Timing;
import io.tidemark.lane.EventActivity;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.route.stream.StreamMark;
import io.tidemark.route.stream.StreamRequest;
import io.tidemark.route.stream.StreamSender;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The lane feeds on one lane copy. They run together: when the lane's frontier reaches a step. */
final class LaneFeeds {
  private static final long BEAT_PERIOD_MICROS = Timing.HEARTBEAT_MICROS - Timing.BATCH_MICROS;

  private final Host host;
  private final Lane lane;
  private final LagExchange lagExchange;
  private final EventActivity activity;
  private final ReadIndex readIndex;
  private final Alarm alarm;
  private final List<LaneFeed> laneFeeds = new ArrayList<>();
  private final EntryCutter cutter = new EntryCutter();
  private long frontier = Micros.BEGINNING;
  private long committedAtMicros = Micros.BEGINNING;
  private long pumpedAtMicros = Micros.BEGINNING;
  private long pumpedUpTo;
  private long reachMicros = Micros.BEGINNING;
  private long restMicros;

  LaneFeeds(Host host, Lane lane, BackpressureSignal backpressure, EventActivity activity) {
    this.activity = activity;
    this.lagExchange =
        new LagExchange(
            host,
            lane,
            backpressure,
            () -> laneFeeds.stream().flatMap(feed -> feed.lags().stream()).toList());
    this.host = host;
    this.lane = lane;
    this.readIndex = new ReadIndex(host, lane);
    this.alarm = new Alarm(host.loop(), this::pump);
    lane.onCommit(this::committed);
    lane.onHoldersChange(this::announceHolders);
  }

  LaneFeed open(StreamRequest request, StreamSender sender) {
    LaneFeed laneFeed = new LaneFeed(host, this, lane, request, sender);
    laneFeeds.add(laneFeed);
    lane.setFeeding(true);
    laneFeed.pump();
    alarm.ringBy(host.loop().nowMicros() + Timing.HEARTBEAT_MICROS);
    return laneFeed;
  }

  /** A holder that is being dropped may get no further entry to carry the news. */
  private void announceHolders() {
    List.copyOf(laneFeeds).forEach(laneFeed -> laneFeed.beat(Micros.NEVER));
  }

  private void committed() {
    committedAtMicros = host.loop().nowMicros();
    boolean barrierWaits = readIndex.confirm();
    lagExchange.committed();
    if (!laneFeeds.isEmpty()) {
      alarm.ringBy(
          pumpedAtMicros
              + (restMicros > 0 && !barrierWaits
                  ? Timing.HEARTBEAT_MICROS + restMicros
                  : FrontierSteps.longestBatchMicros(host.layout())));
      lane.read(lane.committed() - 1, 1, entries -> entries.forEach(this::promised));
    }
  }

  private void promised(LaneEntry entry) {
    if (host.layout().settings().endsWindow(frontier, entry.frontier())) {
      alarm.ringBy(host.loop().nowMicros());
      host.reached(Milestone.COMMITTED, host.layout().settings().windowOf(entry.frontier()));
    }
    if (entry.reachMicros() > reachMicros || entry.sizeBytes() > LaneEntry.HEADER_BYTES) {
      activity.sawEvents();
      alarm.ringBy(pumpedAtMicros + FrontierSteps.longestBatchMicros(host.layout()));
    }
    if (restMicros == 0 && FrontierSteps.endsBatch(host.layout(), frontier, entry)) {
      alarm.ringBy(host.loop().nowMicros());
    }
    reachMicros = Math.max(reachMicros, entry.reachMicros());
    frontier = Math.max(frontier, entry.frontier());
  }

  private void pump() {
    pumpedAtMicros = host.loop().nowMicros();
    pumpedUpTo = lane.committed();
    restMicros = activity.isIdle() ? FrontierSteps.restMicros(host.layout()) : 0;
    for (LaneFeed laneFeed : laneFeeds) {
      laneFeed.pump();
      laneFeed.beat(pumpedAtMicros - BEAT_PERIOD_MICROS);
    }
    if (!laneFeeds.isEmpty()) {
      readIndex.askAgainIfDue();
      alarm.ringBy(pumpedAtMicros + 2 * Timing.HEARTBEAT_MICROS + restMicros);
    }
  }

  LagExchange lagExchange() {
    return lagExchange;
  }

  /** Whether commits have stopped. A cut-off leader must not pass for a healthy one. */
  boolean isStale() {
    return host.loop().nowMicros() - committedAtMicros > 3 * Timing.HEARTBEAT_MICROS / 2
        || lane.lags();
  }

  /** The lane's holders, or none if they are those that the layout gives. */
  int[] movedHolders() {
    int[] holders = lane.holders();
    return Arrays.equals(holders, host.layout().holders(lane.id())) ? StreamMark.NOBODY : holders;
  }

  ReadIndex readIndex() {
    return readIndex;
  }

  long restMicros() {
    return restMicros;
  }

  long pumpedUpTo() {
    return pumpedUpTo;
  }

  EntryCutter cutter() {
    return cutter;
  }

  void remove(LaneFeed laneFeed) {
    laneFeeds.remove(laneFeed);
    lane.setFeeding(!laneFeeds.isEmpty());
  }
}
