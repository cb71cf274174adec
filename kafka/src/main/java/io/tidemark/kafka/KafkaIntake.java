package io.tidemark.kafka;

import io.tidemark.time.Micros;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of the consumer group that reads topics into Tidemark. A worker's task and the command
 * both call {@link #step} again and again, from one thread. While they don't, the holds stay.
 */
public final class KafkaIntake implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaIntake.class);

  private static final Duration POLL = Duration.ofMillis(50);
  private static final long COMPLAIN_PERIOD_MICROS = 10 * Micros.SECOND;

  /** After a crash, each record since the last commit whose window is final needs a look-up. */
  private static final long COMMIT_PERIOD_MICROS = 5 * Micros.SECOND;

  private final IntakeOptions options;
  private final KafkaClients kafka;
  private final IntakeTask intake;
  private final Membership membership;
  private long committedAtMicros = MovingHold.monotonicMicros();
  private long complainedAtMicros = Micros.BEGINNING;

  private KafkaIntake(IntakeOptions options, KafkaClients kafka) {
    this.options = options;
    this.kafka = kafka;
    membership = new Membership(kafka::countMembers);
    intake =
        new IntakeTask(
            options,
            kafka,
            Runtime.getRuntime().maxMemory(),
            Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** It throws for wrong settings, but not for brokers or nodes that do not answer. */
  public static KafkaIntake start(IntakeOptions options) {
    var kafka = new KafkaClients(options);
    KafkaIntake started = null;
    try {
      started = new KafkaIntake(options, kafka);
      started.intake.start();
      started.subscribe();
      return started;
    } catch (RuntimeException e) {
      if (started != null) {
        started.intake.close();
      }
      kafka.close();
      throw e;
    }
  }

  private void subscribe() {
    Consumer<byte[], byte[]> consumer = kafka.consumer();
    var listener =
        new ConsumerRebalanceListener() {
          @Override
          public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            consumer.pause(partitions);
            intake.assigned(partitions);
          }

          @Override
          public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            intake.handOver(partitions);
            intake.revoked(partitions);
          }

          @Override
          public void onPartitionsLost(Collection<TopicPartition> partitions) {
            intake.revoked(partitions);
          }
        };
    if (options.getList(IntakeOptions.TOPICS).isEmpty()) {
      consumer.subscribe(options.topics(), listener);
    } else {
      consumer.subscribe(options.getList(IntakeOptions.TOPICS), listener);
    }
  }

  /** Whether a record that is written now is in time, since a node has answered and holds. */
  public boolean isReady() {
    return intake.isReady();
  }

  /** Polls once, and deals with the records. It throws only if an operator must help. */
  public void step() {
    kafka.requireRightToWriteLetters();
    leaveOrJoin();
    Consumer<byte[], byte[]> consumer = kafka.consumer();
    Set<TopicPartition> wanted = intake.wanted();
    Set<TopicPartition> unwanted = new HashSet<>(consumer.assignment());
    unwanted.removeAll(wanted);
    consumer.pause(unwanted);
    consumer.resume(wanted);
    try {
      ConsumerRecords<byte[], byte[]> polled = poll(consumer);
      polled.partitions().forEach(partition -> intake.add(partition, polled.records(partition)));
      intake.work();
      intake.openAssigned();
      if (MovingHold.monotonicMicros() - committedAtMicros >= COMMIT_PERIOD_MICROS) {
        committedAtMicros = MovingHold.monotonicMicros();
        intake.commit();
      }
    } catch (Committer.TopicReplaced e) {
      LOG.warn(e.getMessage());
      // A seek does not always discard what was fetched.
      kafka.replaceConsumer();
      subscribe();
    } catch (RetriableException | org.apache.kafka.common.errors.RetriableException e) {
      if (MovingHold.monotonicMicros() - complainedAtMicros >= COMPLAIN_PERIOD_MICROS) {
        complainedAtMicros = MovingHold.monotonicMicros();
        LOG.warn("The intake waits. {}", IntakeTask.describe(e));
      }
    }
  }

  private void leaveOrJoin() {
    if (!membership.update(intake.stuckSinceMicros(), MovingHold.monotonicMicros())) {
      return;
    }
    if (membership.isMember()) {
      LOG.warn("The task takes partitions again.");
      subscribe();
    } else {
      LOG.warn("The task is stuck, so it gives its partitions to the others.");
      kafka.replaceConsumer();
    }
  }

  private ConsumerRecords<byte[], byte[]> poll(Consumer<byte[], byte[]> consumer) {
    if (membership.isMember()) {
      return consumer.poll(POLL);
    }
    LockSupport.parkNanos(POLL.toNanos());
    return ConsumerRecords.empty();
  }

  /** Hands its partitions over. Their holds stay until a horizon has passed. */
  @Override
  public void close() {
    try {
      kafka.close();
    } finally {
      intake.close();
    }
  }
}
