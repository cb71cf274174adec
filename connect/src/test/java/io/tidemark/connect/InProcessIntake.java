package io.tidemark.connect;

import io.tidemark.kafka.IntakeOptions;
import io.tidemark.kafka.KafkaIntake;
import io.tidemark.server.local.LocalCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.FutureTask;

/** An intake named "in", on a thread of the test. It takes any horizon, so that none need wait. */
final class InProcessIntake implements AutoCloseable {
  private final FutureTask<Void> run;
  private volatile boolean isOver;

  InProcessIntake(KafkaFixture kafka, LocalCluster cluster, Map<String, String> more) {
    Map<String, String> values = new HashMap<>(more);
    values.put("name", "in");
    values.put("kafka.bootstrap.servers", kafka.bootstrap());
    values.putIfAbsent("tidemark.nodes", String.join(",", cluster.addresses()));
    values.putIfAbsent("errors.deadletterqueue.topic.name", "dead");
    KafkaIntake intake =
        KafkaIntake.start(
            new IntakeOptions(values) {
              @Override
              protected void requireOutagesWithin(long horizonMicros) {}
            });
    run =
        new FutureTask<>(
            () -> {
              try (intake) {
                while (!isOver) {
                  intake.step();
                }
              }
              return null;
            });
    new Thread(run).start();
  }

  @Override
  public void close() throws Exception {
    isOver = true;
    run.get();
  }
}
