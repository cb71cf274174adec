package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.server.local.Ports;
import io.tidemark.testkit.CuttableLink;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ClassicGroupDescription;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.ClassicGroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.storage.StringConverter;

/** Up to three real brokers and two Connect workers, each in a process of its own. */
final class KafkaFixture implements AutoCloseable {
  /** Undoes the only change of a broker's times. */
  static final String DEFAULT_BROKER = "group.initial.rebalance.delay.ms=3000";

  private final HttpClient http = HttpClient.newHttpClient();
  private final Path dir;
  private final KafkaRelease release;
  private final int brokerPort;
  private final int restPort;
  private final int controllerPort;

  /** The second broker's way to the controller. */
  private final CuttableLink controllerLink;

  /** The second broker's way to the first, over which it copies that one's partitions. */
  private final CuttableLink replicationLink;

  private final int secondBrokerPort;
  private final int thirdBrokerPort;
  private final int saslPort;
  private final Process broker;
  private Process secondBroker;
  private Process thirdBroker;
  private int compilerLevel = 1;
  private final Process[] workers = new Process[2];

  KafkaFixture(Path dir) throws IOException {
    this(dir, "");
  }

  KafkaFixture(Path dir, String moreBrokerSettings) throws IOException {
    this(dir, moreBrokerSettings, null);
  }

  /** Without a release, all processes have the test's own class path. */
  KafkaFixture(Path dir, String moreBrokerSettings, KafkaRelease release) throws IOException {
    this.release = release;
    this.dir = Files.createDirectories(dir);
    brokerPort = Ports.findFree(9);
    thirdBrokerPort = Ports.findFree(2);
    saslPort = Ports.findFree(1);
    controllerPort = brokerPort + 1;
    int replicationPort = brokerPort + 2;
    secondBrokerPort = brokerPort + 3;
    controllerLink = new CuttableLink(brokerPort + 5, controllerPort);
    replicationLink = new CuttableLink(brokerPort + 6, replicationPort);
    restPort = brokerPort + 7;
    broker =
        start(
            "broker",
            """
        process.roles=broker,controller
        node.id=0
        log.dirs=data
        listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d,BROKER://127.0.0.1:%4$d
        advertised.listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%3$d,BROKER://127.0.0.1:%5$d
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,BROKER:PLAINTEXT
        inter.broker.listener.name=BROKER
        controller.listener.names=CONTROLLER
        controller.quorum.voters=0@127.0.0.1:%2$d
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        group.initial.rebalance.delay.ms=0
        """
                    .formatted(
                        brokerPort,
                        controllerPort,
                        controllerLink.port(),
                        replicationPort,
                        replicationLink.port())
                + moreBrokerSettings);
  }

  String bootstrap() {
    return "127.0.0.1:" + brokerPort;
  }

  /** The first broker listens there if it was given settings for a listener named SASL. */
  String saslBootstrap() {
    return "127.0.0.1:" + saslPort;
  }

  void createTopic(String name, int partitions) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap()))) {
      admin.createTopics(List.of(new NewTopic(name, partitions, (short) 1))).all().get();
    }
  }

  void growTopic(String name, int partitions) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap()))) {
      admin.createPartitions(Map.of(name, NewPartitions.increaseTo(partitions))).all().get();
    }
  }

  /** Partition 0 is on the first broker, and 1 on the second. False until that has joined. */
  boolean tryToCreateOnBothBrokers(String name) throws Exception {
    return tryToCreate(name, Map.of(0, List.of(0), 1, List.of(1)));
  }

  /** By partition, the brokers that have it, its leader first. False until both have joined. */
  boolean tryToCreate(String name, Map<Integer, List<Integer>> replicas) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap()))) {
      if (admin.describeCluster().nodes().get().size() < 2) {
        return false;
      }
      admin.createTopics(List.of(new NewTopic(name, replicas))).all().get();
      return true;
    }
  }

  void startSecondBroker() throws IOException {
    secondBroker = startBroker("second", 1, secondBrokerPort, controllerLink.port());
  }

  void startThirdBroker() throws IOException {
    thirdBroker = startBroker("third", 2, thirdBrokerPort, controllerPort);
  }

  /** Other brokers reach it at the next port. */
  private Process startBroker(String name, int id, int port, int wayToController)
      throws IOException {
    return start(
        name + "-broker",
        """
        process.roles=broker
        node.id=%d
        log.dirs=%s-data
        listeners=PLAINTEXT://127.0.0.1:%d,BROKER://127.0.0.1:%d
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,BROKER:PLAINTEXT
        inter.broker.listener.name=BROKER
        controller.listener.names=CONTROLLER
        controller.quorum.voters=0@127.0.0.1:%d
        """
            .formatted(id, name, port, port + 1, wayToController));
  }

  /** The first segment of a partition's log on the second broker. */
  Path logOnSecondBroker(String topic, int partition) {
    return dir.resolve("second-data/%s-%d/%020d.log".formatted(topic, partition, 0));
  }

  /** In order, so that it hands its partitions over. */
  void stopSecondBroker() {
    secondBroker.destroy();
    secondBroker.onExit().join();
  }

  /** From the controller only. Clients and the first broker still reach it. */
  void setSecondBrokerCutOff(boolean cutOff) {
    controllerLink.setCut(cutOff);
  }

  /** The second broker copies nothing from the first. Clients and the controller still reach it. */
  void setReplicationCut(boolean cut) {
    replicationLink.setCut(cut);
  }

  void killSecondBroker() {
    if (secondBroker != null) {
      secondBroker.destroyForcibly().onExit().join();
    }
  }

  void startWorker() throws IOException {
    startWorker("");
  }

  /** One that notices failures, and commits, within seconds. */
  void startWorker(String moreSettings) throws IOException {
    startDefaultWorker(
        0,
        """
        exactly.once.source.support=enabled
        offset.flush.interval.ms=3000
        session.timeout.ms=6000
        heartbeat.interval.ms=1000
        scheduled.rebalance.max.delay.ms=0
        consumer.isolation.level=read_committed
        consumer.session.timeout.ms=6000
        consumer.heartbeat.interval.ms=1000
        """
            + moreSettings);
  }

  /** With Kafka's defaults, but for what one broker needs. The REST calls go to number 0. */
  void startDefaultWorker(int number, String moreSettings) throws IOException {
    workers[number] =
        start(
            "worker" + number,
            """
        bootstrap.servers=%s
        listeners=http://127.0.0.1:%d
        group.id=workers
        plugin.discovery=service_load
        key.converter=org.apache.kafka.connect.storage.StringConverter
        value.converter=org.apache.kafka.connect.json.JsonConverter
        value.converter.schemas.enable=false
        config.storage.topic=configs
        config.storage.replication.factor=1
        offset.storage.topic=offsets
        offset.storage.replication.factor=1
        offset.storage.partitions=1
        status.storage.topic=statuses
        status.storage.replication.factor=1
        status.storage.partitions=1
        """
                    .formatted(bootstrap(), restPort + number)
                + moreSettings);
  }

  /** By then Kafka and the worker have made their own topics. */
  boolean hasWorkerJoined() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap()))) {
      return !admin.listGroups().valid().get().isEmpty();
    }
  }

  void awaitWorkers(int count) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap()))) {
      while (!hasWorkerJoined()) {
        Thread.sleep(100);
      }
      ClassicGroupDescription group;
      do {
        Thread.sleep(100);
        group = admin.describeClassicGroups(List.of("workers")).all().get().get("workers");
      } while (group.members().size() < count || group.state() != ClassicGroupState.STABLE);
    }
  }

  /** Of the topic's first partition. */
  long endOffset(String topic) throws Exception {
    var first = new TopicPartition(topic, 0);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap()))) {
      return admin
          .listOffsets(Map.of(first, OffsetSpec.latest()))
          .partitionResult(first)
          .get()
          .offset();
    }
  }

  String workerAddress(int number) {
    return "127.0.0.1:" + (restPort + number);
  }

  /** For the processes that start from now on. */
  void compileFully() {
    compilerLevel = 4;
  }

  Duration workerCpu() {
    return workers[0].info().totalCpuDuration().orElseThrow();
  }

  void killWorker(int number) {
    if (workers[number] != null) {
      workers[number].destroyForcibly().onExit().join();
    }
  }

  void add(String connector, Map<String, String> config) throws InterruptedException {
    while (!tryToAdd(connector, config)) {
      Thread.sleep(100);
    }
  }

  /** Returns false while the worker is still starting. A sink gets what it can't see of that. */
  boolean tryToAdd(String connector, Map<String, String> given) throws InterruptedException {
    Map<String, String> config = new HashMap<>(given);
    if (config.containsValue(TidemarkSinkConnector.class.getName())) {
      config.put("kafka.bootstrap.servers", bootstrap());
      config.putIfAbsent("key.converter", StringConverter.class.getName());
      config.putIfAbsent("value.converter", JsonConverter.class.getName());
      config.putIfAbsent("value.converter.schemas.enable", "false");
    }
    try {
      var response =
          call("PUT", connector + "/config", new ObjectMapper().writeValueAsString(config));
      if (response.statusCode() == 400) {
        throw new AssertionError(response.body());
      }
      return response.statusCode() < 300;
    } catch (IOException notYet) {
      return false;
    }
  }

  /** Returns once the connector's first task has obeyed. */
  void setPaused(String connector, boolean paused) throws IOException, InterruptedException {
    do {
      call("PUT", connector + (paused ? "/pause" : "/resume"), "");
      Thread.sleep(100);
    } while (!taskStatus(connector).contains(paused ? "PAUSED" : "RUNNING"));
  }

  void restartTask(String connector) throws IOException, InterruptedException {
    assertThat(call("POST", connector + "/tasks/0/restart", "").statusCode()).isLessThan(300);
  }

  /** Returns the status of the connector's first task, once it has that text. */
  String awaitTask(String connector, String text) throws IOException, InterruptedException {
    String status;
    while (!(status = taskStatus(connector)).contains(text)) {
      assertThat(status).doesNotContain("FAILED");
      Thread.sleep(100);
    }
    return status;
  }

  String offsets(String connector) throws IOException, InterruptedException {
    return call("GET", connector + "/offsets", "").body();
  }

  private String taskStatus(String connector) throws IOException, InterruptedException {
    return call("GET", connector + "/tasks/0/status", "").body();
  }

  private HttpResponse<String> call(String method, String path, String body)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create("http://" + workerAddress(0) + "/connectors/" + path))
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    return http.send(request, HttpResponse.BodyHandlers.ofString());
  }

  String workerLog() throws IOException {
    return Files.readString(dir.resolve("worker0.log"));
  }

  @Override
  public void close() throws IOException {
    killWorker(0);
    killWorker(1);
    killSecondBroker();
    if (thirdBroker != null) {
      thirdBroker.destroyForcibly().onExit().join();
    }
    broker.destroyForcibly().onExit().join();
    controllerLink.close();
    replicationLink.close();
  }

  private Process start(String role, String properties) throws IOException {
    if (properties.contains("listener.name.sasl.")) {
      properties =
          properties
              .replace("listeners=", "listeners=SASL://" + saslBootstrap() + ",")
              .replace("protocol.map=", "protocol.map=SASL:SASL_PLAINTEXT,");
    }
    if (release != null) {
      // Before 3.9, a controller may not advertise an address.
      properties =
          properties.replaceFirst("(advertised.listeners=.*),CONTROLLER://[^,]*", "$1")
              + "\nplugin.path="
              + release.plugins();
    }
    Files.writeString(dir.resolve(role + ".properties"), properties);
    return new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-Xmx512m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=" + compilerLevel,
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
            "-cp",
            release == null ? System.getProperty("java.class.path") : release.classPath(),
            KafkaProcess.class.getName(),
            role)
        .directory(dir.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve(role + ".log").toFile()))
        .start();
  }
}
