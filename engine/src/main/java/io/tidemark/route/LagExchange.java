package io.tidemark.route;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.lane.Lane;
import io.tidemark.route.stream.OwnerLag;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.function.Supplier;

/**
 * Back-pressure between one copy of a lane and the lane's home. While it takes events, the home
 * says how far it has committed. While owners lag, the holders that feed them say by how much.
 */
final class LagExchange {
  private static final int COMMITTED = 0;
  private static final int LAGS = 1;

  private final Host host;
  private final Lane lane;
  private final BackpressureSignal atHome;
  private final Supplier<List<OwnerLag>> fedOwners;
  private final CommitTimes commitTimes = new CommitTimes();
  private final Alarm alarm;

  /** Tells this start's monotonic clock from an earlier one's. */
  private final int start;

  private final long startedAtMicros;
  private long announcedAtMicros = Micros.BEGINNING;
  private long announcedEvents;
  private List<OwnerLag> told = List.of();
  private long toldAtMicros = Micros.BEGINNING;

  LagExchange(Host host, Lane lane, BackpressureSignal atHome, Supplier<List<OwnerLag>> fedOwners) {
    this.host = host;
    this.lane = lane;
    this.atHome = atHome;
    this.fedOwners = fedOwners;
    alarm = new Alarm(host.loop(), this::tellHome);
    startedAtMicros = host.loop().nowMicros();
    start = lane.id() == host.self() ? host.random().nextInt() : 0;
  }

  /** Called after each commit. A lane whose entries have no events announces none. */
  void committed() {
    long now = host.loop().nowMicros();
    long saved = host.counters().get(Counter.EVENTS_SAVED);
    if (lane.id() != host.self()
        || !lane.leads()
        || now - announcedAtMicros < Timing.HEARTBEAT_MICROS
        || saved == announcedEvents) {
      return;
    }
    announcedAtMicros = now;
    announcedEvents = saved;
    for (int holder : lane.holders()) {
      WireWriter out = message(COMMITTED).int32(start).varint(lane.committed());
      host.network().send(holder, out.varint((announcedAtMicros - startedAtMicros) / Micros.MILLI));
    }
  }

  /** As {@link CommitTimes#waitMicros}. */
  long waitMicros(long position) {
    return commitTimes.waitMicros(position, host.loop().nowMicros());
  }

  /** The relays' reports come one by one, and go on together. */
  void lagsMayHaveChanged() {
    alarm.ringBy(Math.max(host.loop().nowMicros(), toldAtMicros + Timing.BATCH_MICROS));
  }

  private void tellHome() {
    long now = host.loop().nowMicros();
    List<OwnerLag> lags = fedOwners.get();
    long repeatAtMicros = toldAtMicros + Timing.RETRY_MICROS;
    if (!lags.equals(told) || (!lags.isEmpty() && now >= repeatAtMicros)) {
      told = lags;
      toldAtMicros = now;
      host.network().send(lane.id(), OwnerLag.write(message(LAGS), lags));
    }
    if (!told.isEmpty()) {
      alarm.ringBy(toldAtMicros + Timing.RETRY_MICROS);
    }
  }

  void receive(int from, WireReader in) {
    if (in.below(LAGS + 1) == LAGS) {
      atHome.receive(from, OwnerLag.read(in, host.layout()));
    } else {
      commitTimes.note(
          in.int32(), in.varint(), in.varint() * Micros.MILLI, host.loop().nowMicros());
    }
  }

  private WireWriter message(int type) {
    return MessageTopic.BACKPRESSURE.message().varint(lane.id()).varint(type);
  }
}
