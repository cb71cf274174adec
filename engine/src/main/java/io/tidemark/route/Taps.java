package io.tidemark.route;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Milestone;
import io.tidemark.host.Size;
import io.tidemark.lane.Activity;
import io.tidemark.lane.Entry;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.lane.Lane;
import io.tidemark.route.stream.Follow;
import io.tidemark.route.stream.Mark;
import io.tidemark.route.stream.Outlet;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import io.tidemark.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The taps on one lane copy. They run together: when the lane's frontier reaches a step. */
final class Taps {
  private static final long BEAT_PERIOD = 80 * Micros.MILLI;

  private final Host host;
  private final Lane lane;
  private final Relief relief;
  private final Activity activity;

  private final Alarm alarm;
  private final List<Tap> taps = new ArrayList<>();
  private final Writer scratch = new Writer();
  private long frontier = Micros.BEGINNING;
  private long committedAt = Micros.BEGINNING;
  private long pumpedAt = Micros.BEGINNING;
  private long pumpedUpTo;
  private long reach = Micros.BEGINNING;
  private long rest;

  Taps(Host host, Lane lane, Relief relief, Activity activity) {
    this.activity = activity;
    this.relief = relief;
    this.host = host;
    this.lane = lane;

    this.alarm = new Alarm(host.loop(), this::pump);
    lane.onCommit(this::committed);
    lane.onHoldersChange(this::announceHolders);
  }

  Tap open(Follow request, Outlet outlet) {
    Tap tap = new Tap(this, lane, request, outlet);
    taps.add(tap);
    tap.pump();
    alarm.ringBy(host.loop().now() + Lane.IDLE_PERIOD);
    return tap;
  }

  /** A holder that is being dropped may get no further entry to carry the news. */
  private void announceHolders() {
    List.copyOf(taps).forEach(tap -> tap.beat(Micros.NEVER));
  }

  private void committed() {
    committedAt = host.loop().now();
    if (!taps.isEmpty()) {
      alarm.ringBy(
          pumpedAt + (rest > 0 ? Lane.IDLE_PERIOD + rest : Pace.longestBatchMicros(host.layout())));
      lane.read(lane.committed() - 1, 1, entries -> entries.forEach(this::promised));
    }
  }

  private void promised(Entry entry) {
    if (host.layout().settings().endsWindow(frontier, entry.frontier())) {
      alarm.ringBy(host.loop().now());
      host.reached(Milestone.COMMITTED, host.layout().settings().windowOf(entry.frontier()));
    }
    if (entry.reach() > reach || entry.bytes().length > Entry.HEADER_BYTES) {
      activity.sawEvents();
      alarm.ringBy(pumpedAt + Pace.longestBatchMicros(host.layout()));
    }
    if (rest == 0 && FrontierSteps.passes(host.layout(), frontier, entry.frontier())) {
      alarm.ringBy(host.loop().now());
    }
    reach = Math.max(reach, entry.reach());
    frontier = Math.max(frontier, entry.frontier());
  }

  private void pump() {
    pumpedAt = host.loop().now();
    pumpedUpTo = lane.committed();
    rest = activity.isIdle() ? Pace.rest(host.layout()) : 0;
    for (Tap tap : taps) {
      tap.pump();
      tap.beat(pumpedAt - BEAT_PERIOD);
    }
    relief.pass(lane.id(), taps.stream().anyMatch(Tap::isStrained));
    if (!taps.isEmpty()) {
      alarm.ringBy(pumpedAt + 2 * Lane.IDLE_PERIOD + rest);
    }
  }

  /** Whether commits have stopped. A cut-off leader must not pass for a healthy one. */
  boolean isStale() {
    return host.loop().now() - committedAt > 3 * Lane.IDLE_PERIOD / 2 || lane.lags();
  }

  long now() {
    return host.loop().now();
  }

  int readBytes() {
    return host.tuning().get(Size.LANE_READ_BYTES);
  }

  void countRead(Entry entry) {
    host.counters().add(Counter.LANE_BYTES_READ, entry.bytes().length);
  }

  /** The lane's holders, or none if they are those that the layout gives. */
  int[] movedHolders() {
    int[] holders = lane.holders();
    return Arrays.equals(holders, host.layout().holders(lane.id())) ? Mark.NOBODY : holders;
  }

  long rest() {
    return rest;
  }

  long pumpedUpTo() {
    return pumpedUpTo;
  }

  Writer scratch() {
    scratch.clear();
    return scratch;
  }

  void remove(Tap tap) {
    taps.remove(tap);
  }
}
