package io.tidemark.connect;

import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when a partition's leader may have been replaced without closing its connections.
 *
 * <p>Nothing tells a producer of that. It goes on sending to the old leader until it next refreshes
 * its metadata, and resends only once a request has timed out, however soon the election was. The
 * times here are the defaults of Kafka's producer.
 */
final class LostLeaders {
  private static final Logger LOG = LoggerFactory.getLogger(LostLeaders.class);

  /** {@code request.timeout.ms}, and time to find the new leader. */
  static final long RESEND_MICROS = 35 * Micros.SECOND;

  /** {@code metadata.max.age.ms}. */
  private static final long UNNOTICED_MICROS = 300 * Micros.SECOND;

  /** A hand-over is quicker. The controller replaces a silent broker after 9 s by default. */
  private static final long SILENCE_MICROS = 3 * Micros.SECOND;

  private record Seen(int epoch, long atMicros) {}

  private final Predicate<TopicPartition> lacksReplica;
  private final Map<TopicPartition, Seen> seen = new HashMap<>();
  private long lostAtMicros = Micros.BEGINNING;
  private long untilMicros = Micros.BEGINNING;

  LostLeaders(Predicate<TopicPartition> lacksReplica) {
    this.lacksReplica = lacksReplica;
  }

  /**
   * Takes the leaders' epochs in an answer, and gives the time until which Kafka may get records
   * that have waited for a lost one. Once that is back in sync, it turns new requests away at once.
   */
  long resendsUntilMicros(Map<TopicPartition, Integer> epochs, long nowMicros) {
    if (showsLoss(epochs, nowMicros)) {
      LOG.warn(
          "A partition's leader may have failed without a word to its producers. So that they can resend, finals wait {} longer for a while.",
          Micros.format(RESEND_MICROS));
      lostAtMicros = nowMicros;
      untilMicros = nowMicros + RESEND_MICROS;
    } else if (nowMicros < lostAtMicros + UNNOTICED_MICROS
        && epochs.keySet().stream().anyMatch(lacksReplica)) {
      untilMicros = nowMicros + RESEND_MICROS;
    }
    return untilMicros;
  }

  /** For a partition that was not watched, any replica that is missing may have been its leader. */
  private boolean showsLoss(Map<TopicPartition, Integer> epochs, long nowMicros) {
    boolean lost = false;
    seen.keySet().retainAll(epochs.keySet());
    for (var now : epochs.entrySet()) {
      Seen before = seen.put(now.getKey(), new Seen(now.getValue(), nowMicros));
      lost |=
          before == null
              ? lacksReplica.test(now.getKey())
              : before.epoch() != now.getValue() && nowMicros - before.atMicros() >= SILENCE_MICROS;
    }
    return lost;
  }
}
