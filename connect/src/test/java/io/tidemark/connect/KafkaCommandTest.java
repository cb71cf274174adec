package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.kafka.KafkaCommand;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Processes of {@code tidemark kafka} share a topic of which every fifth record is refused. */
@Tag("slow")
@Timeout(400)
class KafkaCommandTest {
  private static final int PARTITIONS = 4;

  @TempDir Path dir;
  private final List<Process> started = new ArrayList<>();
  private KafkaFixture kafka;
  private LocalCluster cluster;
  private String brokers;

  @AfterEach
  void stopAll() throws IOException {
    started.forEach(process -> process.destroyForcibly().onExit().join());
    cluster.close();
    kafka.close();
  }

  @Test
  void eachRecordCountsOnceOrIsOneLetterThroughCrashesPausesAResetAndChangedSettings()
      throws Exception {
    try (Ledger ledger = startKafkaAndACluster()) {
      Process[] both = {intake(), intake()};
      ledger.write("events", 0, "shop", "{'amount': 0}");
      ledger.awaitCommitted("in", 1);
      var isOver = new AtomicBoolean();
      var writing = new FutureTask<>(() -> writeUntil(isOver, ledger));
      new Thread(writing).start();

      var random = new Random(62);
      for (int fault = 0; fault < 4; fault++) {
        Thread.sleep(6_000 + random.nextInt(4_000));
        Process victim = both[fault % 2];
        if (fault == 2) {
          signal("STOP", victim);
          Thread.sleep(15_000);
          signal("CONT", victim);
        } else {
          victim.destroyForcibly().waitFor();
          both[fault % 2] = intake();
        }
      }
      isOver.set(true);
      long records = writing.get();
      ledger.awaitCommitted("in", records);
      for (Process process : both) {
        process.destroy();
        process.waitFor();
      }
      Map<TopicPartition, OffsetAndMetadata> reset = new HashMap<>(ledger.offsets("in"));
      reset.replaceAll((partition, last) -> new OffsetAndMetadata(0));
      alterOnceEmpty(ledger, reset);
      intake("--set=tidemark.ignore=till", "--set=tidemark.time=arrival");
      ledger.awaitCommitted("in", records);
      // Arrival time moves no hold.
      started.get(started.size() - 1).destroy();
      intake("--set=tidemark.ignore=till");

      assertThat(ledger.amounts("shop"))
          .containsExactlyInAnyOrderElementsOf(
              LongStream.range(0, records).filter(n -> n % 5 != 0).boxed().toList());
      assertThat(ledger.letters())
          .map(letter -> Long.valueOf(letter.value().replaceAll("\\D", "")))
          .containsExactlyInAnyOrderElementsOf(
              LongStream.range(0, records).filter(n -> n % 5 == 0).boxed().toList());
    }
  }

  @Test
  void aRefusalWithoutATopicEndsItAndALetterThatIsTooLargeWaitsAndNothingIsLost() throws Exception {
    try (Ledger ledger = startKafkaAndACluster()) {
      var small = new NewTopic("small", 1, (short) 1).configs(Map.of("max.message.bytes", "200"));
      ledger.admin.createTopics(List.of(small)).all().get();
      ledger.write("events", 0, "shop", "{'amount': 5}");

      assertThat(intake("--set=transforms=cast").waitFor()).isEqualTo(2);
      assertThat(intake("--dead-letters=").waitFor()).isEqualTo(1);
      Process waiting = intake("--dead-letters=small");
      while (!Files.readString(dir.resolve("log")).contains("does not take the dead letter")) {
        Thread.sleep(100);
      }
      ledger.write("events", 0, "shop", "{'kind': 'authorization', 'amount': 7}");
      assertThat(ledger.amounts("shop")).containsExactly(7L);
      waiting.destroy();
      waiting.waitFor();
      assertThat(ledger.offsets("in").get(new TopicPartition("events", 0)).offset()).isZero();
      intake();
      ledger.awaitCommitted("in", 2);

      assertThat(Files.readString(dir.resolve("log")))
          .containsSubsequence(
              "Remove the setting 'transforms'",
              "refused offset 0 of events-0: malformed: 'kind' is missing.",
              "does not take the dead letter for offset 0 of events-0");
      assertThat(ledger.letters())
          .singleElement()
          .satisfies(
              letter -> {
                assertThat(letter.value()).isEqualTo("{\"amount\": 5}");
                assertThat(Ledger.header(letter, "offset")).isEqualTo("0");
              });
    }
  }

  @Test
  void itEndsBeforeItsFirstLetterIfItMayWriteNoTransaction() throws Exception {
    String authorizer =
        """
        authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
        allow.everyone.if.no.acl.found=true
        """;
    try (Ledger ledger = startKafkaAndACluster(authorizer)) {
      var ids = new ResourcePattern(ResourceType.TRANSACTIONAL_ID, "c", PatternType.PREFIXED);
      var another =
          new AccessControlEntry("User:another", "*", AclOperation.ALL, AclPermissionType.ALLOW);
      ledger.admin.createAcls(List.of(new AclBinding(ids, another))).all().get();
      while (ledger.admin.describeAcls(AclBindingFilter.ANY).values().get().isEmpty()) {
        Thread.sleep(100);
      }

      assertThat(intake().waitFor()).isEqualTo(1);

      assertThat(Files.readString(dir.resolve("log"))).contains("begin with 'connect-in-'");
    }
  }

  @Test
  void onlyTheProducersCredentialsNeedRightsOnTheLettersAndTheirTransactions() throws Exception {
    String login = "org.apache.kafka.common.security.plain.PlainLoginModule required %s;";
    String settings =
        """
        authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
        allow.everyone.if.no.acl.found=true
        super.users=User:ANONYMOUS
        sasl.enabled.mechanisms=PLAIN
        listener.name.sasl.plain.sasl.jaas.config=%s
        """
            .formatted(login.formatted("user_reader=\"r\" user_writer=\"w\""));
    try (Ledger ledger = startKafkaAndACluster(settings)) {
      brokers = kafka.saslBootstrap();
      kafka.createTopic("dead", 1);
      var writer =
          new AccessControlEntry("User:writer", "*", AclOperation.WRITE, AclPermissionType.ALLOW);
      var ids = new ResourcePattern(ResourceType.TRANSACTIONAL_ID, "c", PatternType.PREFIXED);
      var letters = new ResourcePattern(ResourceType.TOPIC, "dead", PatternType.LITERAL);
      ledger
          .admin
          .createAcls(List.of(new AclBinding(ids, writer), new AclBinding(letters, writer)))
          .all()
          .get();
      while (ledger.admin.describeAcls(AclBindingFilter.ANY).values().get().size() < 2) {
        Thread.sleep(100);
      }
      ledger.write("events", 0, "shop", "{}");

      Process intake =
          intake(
              "--set=kafka.security.protocol=SASL_PLAINTEXT",
              "--set=kafka.sasl.mechanism=PLAIN",
              "--set=kafka.sasl.jaas.config="
                  + login.formatted("username=\"reader\" password=\"r\""),
              "--set=producer.override.sasl.jaas.config="
                  + login.formatted("username=\"writer\" password=\"w\""));

      while (ledger.letters().isEmpty()) {
        assertThat(intake.isAlive()).as(Files.readString(dir.resolve("log"))).isTrue();
        Thread.sleep(200);
      }
    }
  }

  @Test
  void twoIntakesWithLikeNamesKeepOutOfEachOthersGroups() throws Exception {
    try (Ledger ledger = startKafkaAndACluster()) {
      ledger.write("events", 0, "shop", "{'kind': 'signal'}");
      intake("--name=in-settled");
      ledger.awaitCommitted("in-settled", 1);

      intake();
      ledger.write("events", 0, "shop", "{'kind': 'signal'}");

      ledger.awaitCommitted("in", 2);
      assertThat(Files.readString(dir.resolve("log"))).doesNotContain("was moved back");
    }
  }

  private Ledger startKafkaAndACluster() throws Exception {
    return startKafkaAndACluster("");
  }

  private Ledger startKafkaAndACluster(String brokerSettings) throws Exception {
    kafka = new KafkaFixture(dir.resolve("kafka"), brokerSettings);
    brokers = kafka.bootstrap();
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    cluster = LocalCluster.start(spec).awaitReady();
    kafka.createTopic("events", PARTITIONS);
    return new Ledger(kafka, cluster);
  }

  /** Returns how many the topic has then. Each record's amount is its number. */
  private static long writeUntil(AtomicBoolean isOver, Ledger ledger) throws Exception {
    long number = 1;
    for (; !isOver.get(); number++) {
      String till = number % 5 == 0 ? ", 'till': 'x'" : "";
      String json = "{'kind': 'authorization', 'amount': " + number + till + "}";
      ledger.write("events", (int) (number % PARTITIONS), "shop", json);
      Thread.sleep(5);
    }
    return number;
  }

  /** A member that was killed stays in the group until its session has ended. */
  private static void alterOnceEmpty(Ledger ledger, Map<TopicPartition, OffsetAndMetadata> offsets)
      throws Exception {
    while (!ledger
        .admin
        .describeConsumerGroups(List.of("connect-in"))
        .all()
        .get()
        .get("connect-in")
        .members()
        .isEmpty()) {
      Thread.sleep(200);
    }
    ledger.admin.alterConsumerGroupOffsets("connect-in", offsets).all().get();
  }

  private static void signal(String name, Process process) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor())
        .isZero();
  }

  private Process intake(String... more) throws IOException {
    Path config = dir.resolve("in.properties");
    Files.writeString(config, "name=in\nerrors.deadletterqueue.topic.name=dead\n");
    var command =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-Xmx256m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            KafkaCommand.class.getName(),
            "--config=" + config,
            "--brokers=" + brokers,
            "--topics=events",
            "--url=" + cluster.address(0));
    command.command().addAll(List.of(more));
    var log = ProcessBuilder.Redirect.appendTo(dir.resolve("log").toFile());
    started.add(command.redirectErrorStream(true).redirectOutput(log).start());
    return started.get(started.size() - 1);
  }
}
