package io.tidemark.kafka;

import io.tidemark.kafka.KafkaOffsets.Brokers;
import io.tidemark.time.Micros;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when Kafka may have given up on a broker that has not closed its connections. Any broker
 * counts: a producer waits for its partition's leader, but also for the coordinator of its
 * transactions, which the intake can't know. One that has {@linkplain BrokerLink stopped} does not.
 *
 * <p>Nothing tells a producer of that. It goes on sending to that broker until it next refreshes
 * its metadata, and resends only once a request has timed out, however soon the election was. The
 * times here are the defaults of Kafka's producer.
 */
final class LostBrokers {
  private static final Logger LOG = LoggerFactory.getLogger(LostBrokers.class);

  /** {@code request.timeout.ms}, and time to find the new leader. */
  static final long RESEND_MICROS = 35 * Micros.SECOND;

  /** {@code metadata.max.age.ms}. */
  private static final long UNNOTICED_MICROS = 300 * Micros.SECOND;

  /** A hand-over is quicker. The controller replaces a silent broker after 9 s by default. */
  private static final long SILENCE_MICROS = 3 * Micros.SECOND;

  private record Seen(int epoch, long atMicros) {}

  private final KafkaOffsets kafka;
  private final Map<TopicPartition, Seen> seen = new HashMap<>();

  /** Those that have fallen silent, and are not back yet. */
  private final Set<Integer> missing = new HashSet<>();

  /** Null until the first answer. */
  private @Nullable Brokers lastBrokers;

  private long answeredAtMicros;
  private long lostAtMicros = Micros.BEGINNING;
  private long untilMicros = Micros.BEGINNING;

  LostBrokers(KafkaOffsets kafka) {
    this.kafka = kafka;
  }

  /**
   * Takes the brokers and leaders' epochs in an answer, and gives the time until which Kafka may
   * get records that have waited for a lost one. Once that is back in sync, it turns new requests
   * away at once.
   */
  long resendsUntilMicros(Brokers brokers, Map<TopicPartition, Integer> epochs, long nowMicros) {
    if (nowMicros >= lostAtMicros + UNNOTICED_MICROS) {
      missing.clear();
    }
    Set<Integer> stopped =
        kafka.stoppedBrokers(
            brokers.answering(), lastBrokers == null ? 0 : nowMicros - answeredAtMicros);
    Set<Integer> gone = goneInSilence(brokers, nowMicros);
    gone.removeAll(stopped);
    missing.removeAll(stopped);
    missing.removeAll(brokers.answering());
    boolean hasLostBroker = missing.addAll(gone);
    if (showsLostLeader(epochs, stopped, nowMicros) || hasLostBroker) {
      LOG.warn(
          "A broker may have failed without a word to its producers. So that they can resend, finals wait {} longer for a while.",
          Micros.format(RESEND_MICROS));
      lostAtMicros = nowMicros;
      untilMicros = nowMicros + RESEND_MICROS;
    } else if (nowMicros < lostAtMicros + UNNOTICED_MICROS
        && (!missing.isEmpty()
            || epochs.keySet().stream().anyMatch(each -> lacksReplica(each, stopped)))) {
      untilMicros = nowMicros + RESEND_MICROS;
    }
    return untilMicros;
  }

  /** A new task can't know how those went that are absent. */
  private Set<Integer> goneInSilence(Brokers brokers, long nowMicros) {
    Set<Integer> gone = new HashSet<>();
    if (lastBrokers == null) {
      gone.addAll(brokers.absent());
    } else if (nowMicros - answeredAtMicros >= SILENCE_MICROS) {
      gone.addAll(lastBrokers.answering());
      gone.removeAll(brokers.answering());
    }
    lastBrokers = brokers;
    answeredAtMicros = nowMicros;
    return gone;
  }

  /** For a partition that was not watched, any replica that is missing may have been its leader. */
  private boolean showsLostLeader(
      Map<TopicPartition, Integer> epochs, Set<Integer> stopped, long nowMicros) {
    boolean lost = false;
    seen.keySet().retainAll(epochs.keySet());
    for (var now : epochs.entrySet()) {
      Seen before = seen.put(now.getKey(), new Seen(now.getValue(), nowMicros));
      lost |=
          before == null
              ? lacksReplica(now.getKey(), stopped)
              : before.epoch() != now.getValue()
                  && nowMicros - before.atMicros() >= SILENCE_MICROS
                  && Collections.disjoint(kafka.replicas(now.getKey()).all(), stopped);
    }
    return lost;
  }

  private boolean lacksReplica(TopicPartition partition, Set<Integer> stopped) {
    return !stopped.containsAll(kafka.replicas(partition).outOfSync());
  }
}
