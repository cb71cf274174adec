package io.tidemark.ingest;

import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.lane.Lane;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * A home with holds keeps telling its lane's other holders the earliest. They take the lane after a
 * very short silence, and then keep its frontier there until the home has been silent for much
 * longer, or its connection ends. A notice is one {@code from:int64}, which is never for no hold.
 */
public final class HoldNotices {
  private record Notice(long fromMicros, long expiresAtMicros) {}

  private final Host host;
  private final Lane home;
  private final LongSupplier earliestHold;
  private final Alarm alarm;
  private final Map<Integer, Notice> byHome = new HashMap<>();
  private long sentAtMicros = Micros.BEGINNING;

  HoldNotices(Host host, Lane home, LongSupplier earliestHold) {
    this.host = host;
    this.home = home;
    this.earliestHold = earliestHold;
    alarm = new Alarm(host.loop(), this::send);
  }

  public void receive(int from, WireReader in) {
    long lastsMicros = host.layout().settings().paced(Timing.EXPIRY_MICROS);
    byHome.put(from, new Notice(in.int64(), host.loop().nowMicros() + lastsMicros));
  }

  /** That node's process has probably ended, so finals should not wait for it. */
  public void connectionLost(int peer) {
    byHome.remove(peer);
  }

  void changed() {
    alarm.ringBy(sentAtMicros + Timing.BATCH_MICROS);
  }

  /** The furthest that another node's lane may go. */
  long limitMicros(int lane, long passedMicros) {
    Notice notice = byHome.get(lane);
    return notice == null || notice.expiresAtMicros() <= host.loop().nowMicros()
        ? Micros.NEVER
        : Math.max(notice.fromMicros(), passedMicros - host.layout().settings().horizonMicros());
  }

  private void send() {
    sentAtMicros = host.loop().nowMicros();
    long from = earliestHold.getAsLong();
    for (int holder : home.holders()) {
      if (holder != host.self()) {
        host.network().send(holder, MessageTopic.HOLDS.message().int64(from));
      }
    }
    if (from < Micros.NEVER) {
      alarm.ringBy(sentAtMicros + Timing.RETRY_MICROS);
    }
  }
}
