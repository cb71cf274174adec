package io.tidemark.kafka;

import static java.util.Objects.requireNonNull;

import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.time.Micros;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps records from the future from being sent. A copy that is held up on its way may arrive in
 * its time, and count. No look-up can rule that out before then, which may be years ahead. So a
 * record that is far ahead of a node's time is not sent, and a {@link SendLimit} tells whether it
 * may have been before the clocks stepped back.
 */
final class FutureRecords {
  /** How far ahead of a reading records are still sent, so that not every poll needs a new one. */
  private static final long LEEWAY_MICROS = 250 * Micros.MILLI;

  /** How fast a producer's clock may be. Under a hold, its records wait until their time. */
  static final long PATIENCE_MICROS = 5 * Micros.SECOND;

  static final Receipt.Refused FAR_AHEAD =
      new Receipt.Refused(
          Refusal.IN_THE_FUTURE,
          "'earliest' is ahead of the cluster's clocks, or 'sent' is over a horizon ahead. Check the producer's clock.");

  /** By another node's clock, an earlier attempt may have sent such a record. */
  private static final Receipt.Refused JUST_AHEAD =
      new Receipt.Refused(
          Refusal.IN_THE_FUTURE,
          "'earliest' is just ahead of the cluster's clocks, or 'sent' is just over a horizon ahead. Check the producer's clock.");

  private final TidemarkClient client;
  private long sendUntilMicros = Micros.BEGINNING;

  /** The last reading less {@link MovingHold#monotonicMicros}. */
  private long clockOffsetMicros;

  /** This lane's holders are asked for the time, since they lie in different regions. */
  private int lane;

  FutureRecords(TidemarkClient client) {
    this.client = client;
    this.lane = client.homeNode();
  }

  /** Reads a clock, unless the last reading lets all of these be sent. */
  void prepareFor(Collection<Event> events) {
    if (sendUntilMicros == Micros.BEGINNING
        || events.stream().anyMatch(event -> dueMicros(event) > sendUntilMicros)) {
      long latestMicros = readLatest();
      clockOffsetMicros = latestMicros - MovingHold.monotonicMicros();
      sendUntilMicros = latestMicros + LEEWAY_MICROS;
    }
  }

  /**
   * Sleeps until those that are only a little ahead are due, and runs {@code meanwhile} every so
   * often. Only after {@link #prepareFor}.
   */
  void awaitNearlyDue(Collection<Event> events, Runnable meanwhile) {
    long nowMicros = estimatedNowMicros();
    long lastMicros =
        events.stream()
            .mapToLong(this::dueMicros)
            .filter(due -> due <= nowMicros + PATIENCE_MICROS)
            .reduce(nowMicros, Math::max);
    if (lastMicros > nowMicros) {
      try {
        for (long at = nowMicros; at < lastMicros; at = estimatedNowMicros()) {
          TimeUnit.MICROSECONDS.sleep(Math.min(lastMicros - at, EndOffsetWatch.PERIOD_MICROS));
          meanwhile.run();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new RetriableException("The wait for a record's time was interrupted.", e);
      }
      prepareFor(events);
      // That reading may be a slower node's. The task sends those that it has waited for, and
      // tries again while the node with the hold finds them early.
      sendUntilMicros = Math.max(sendUntilMicros, lastMicros);
    }
  }

  private long estimatedNowMicros() {
    return MovingHold.monotonicMicros() + clockOffsetMicros;
  }

  /** Events that are due later are not sent. */
  long sendUntilMicros() {
    return sendUntilMicros;
  }

  /** Null if the event may be sent. It must be among those last prepared for. */
  Receipt.@Nullable Refused judge(Event event) {
    long due = dueMicros(event);
    if (due <= sendUntilMicros) {
      return null;
    }
    long widest = client.layout().settings().maxUncertaintyMicros();
    return due > sendUntilMicros + widest ? FAR_AHEAD : JUST_AHEAD;
  }

  /** No node takes the event before this time. */
  long dueMicros(Event event) {
    return event.stamp() != null
        ? event.stamp().earliest()
        : Math.max(requireNonNull(event.sent()), Micros.BEGINNING)
            - client.layout().settings().horizonMicros();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // If all of them fail, the time runs out.
  private long readLatest() {
    Layout layout = client.layout();
    CompletableFuture<Long> first = new CompletableFuture<>();
    for (int node : layout.holders(lane)) {
      client.readLatest(node).thenAccept(latest -> latest.ifPresent(first::complete));
    }
    try {
      return first.orTimeout(1, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      int[] active = layout.nodes(MemberState.ACTIVE);
      lane = active[ThreadLocalRandom.current().nextInt(active.length)];
      throw new RetriableException("No node with a trusted clock has given the time.", e);
    }
  }
}
