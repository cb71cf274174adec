package io.tidemark.kafka;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigDef.Range;
import org.apache.kafka.common.config.ConfigDef.ValidString;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/** The intake's settings. It refuses those with which a record could be lost or changed. */
public class IntakeOptions extends TidemarkOptions {
  public static final String NAME = "name";
  public static final String BROKERS = "kafka.bootstrap.servers";
  public static final String TOPICS = "topics";
  public static final String TOPICS_REGEX = "topics.regex";
  public static final String LETTER_TOPIC = "errors.deadletterqueue.topic.name";
  public static final String LETTER_REPLICAS = "errors.deadletterqueue.topic.replication.factor";
  public static final String KEY_CONVERTER = "key.converter";
  public static final String VALUE_CONVERTER = "value.converter";
  public static final String MAX_PAUSE_MS = "tidemark.max.pause.ms";
  // 'arrival' spares finals the wait for a hold. It is off because it files a backlog in the
  // windows in which the intake catches up. Choose it only if the records' own times mean nothing.
  // See journal/event-time-behind-kafka.md.
  static final String TIME = "tidemark.time";
  static final String HOLD_MS = "tidemark.hold.ms";
  // It takes records that have further fields. It is empty so that a misspelt field is not dropped
  // unnoticed. Name the fields that no result needs. See journal/switches.md.
  static final String IGNORE = "tidemark.ignore";
  static final String RENAME = "tidemark.rename";
  static final String KIND = "tidemark.kind";
  // It ends the wait for a record that may count, and that its converter will never read again. It
  // is off because such a record may then count and have a letter. See
  // journal/converter-failures.md.
  static final String UNSURE_LETTERS = "tidemark.unsure.letters";

  private static final String ALL_CLIENTS = "kafka.";
  private static final String CONSUMER = "consumer.override.";
  private static final String PRODUCER = "producer.override.";
  private static final String SERVERS = "bootstrap.servers";
  private static final String SESSION_TIMEOUT = "session.timeout.ms";

  private static final int DEFAULT_HOLD_MS = 5_000;

  /** By default Kafka lets a transaction stay open for 60 s, and looks for such every 10 s. */
  private static final int DEFAULT_MAX_PAUSE_MS = 70_000;

  /** One step may wait for several calls that each time out. */
  private static final int MIN_POLL_INTERVAL_MS = 60_000;

  /** Kafka's default. */
  private static final int MAX_POLL_INTERVAL_MS = 300_000;

  /** For a task to start, join its group and begin on the backlog. */
  private static final long RESTART_MS = 15_000;

  /** A consumer's setting that has only one safe value. */
  private record Fixed(String name, String value, String harm) {}

  private static final List<Fixed> FIXED =
      List.of(
          new Fixed("isolation.level", "read_committed", "aborted transactions would count"),
          new Fixed("enable.auto.commit", "false", "offsets would pass records that are not saved"),
          new Fixed("auto.offset.reset", "earliest", "a partition is not read from its start"),
          new Fixed("group.protocol", "classic", "the brokers decide how long a takeover lasts"));

  public static final ConfigDef DEFINITION =
      common()
          .define(
              BROKERS,
              ConfigDef.Type.LIST,
              Importance.HIGH,
              "A few brokers. Any other setting that begins with 'kafka.', such as kafka.security.protocol, goes to all of the intake's clients too.")
          .define(TOPICS, ConfigDef.Type.LIST, "", Importance.HIGH, "The topics to read.")
          .define(
              TOPICS_REGEX,
              ConfigDef.Type.STRING,
              "",
              Importance.HIGH,
              "Or a pattern of their names.")
          .define(
              LETTER_TOPIC,
              ConfigDef.Type.STRING,
              "",
              Importance.HIGH,
              "The topic for records that are refused. Without one, a refusal stops the intake.")
          .define(
              LETTER_REPLICAS,
              ConfigDef.Type.SHORT,
              null,
              Importance.LOW,
              "For that topic, if it has to be made. By default 3, or as many as there are brokers.")
          .define(
              TIME,
              ConfigDef.Type.STRING,
              "record",
              ValidString.in("record", "arrival"),
              Importance.HIGH,
              "The window of a record without 'earliest' and 'latest'. 'record': that of its 'sent', or else of its Kafka timestamp. 'arrival': that in which a node takes it, however long it has waited.")
          .define(
              HOLD_MS,
              ConfigDef.Type.INT,
              null,
              Importance.MEDIUM,
              "How late, or out of order, records may reach Kafka. Every final waits this long. By default 5000, or with arrival time 0, which places no hold.")
          .define(
              MAX_PAUSE_MS,
              ConfigDef.Type.INT,
              DEFAULT_MAX_PAUSE_MS,
              Range.atLeast(0),
              Importance.MEDIUM,
              "The longest pause, restart or open transaction that must lose no record. The intake starts only if the cluster's horizon covers it. On a worker the default is 310000, for which Kafka lets a dead worker's tasks wait.")
          .define(
              RENAME,
              ConfigDef.Type.LIST,
              "",
              Importance.MEDIUM,
              "The event's names for a record's fields, such as merchant:key,cents:amount.")
          .define(
              KIND,
              ConfigDef.Type.STRING,
              null,
              Importance.MEDIUM,
              "The kind of a record that has none.")
          .define(
              UNSURE_LETTERS,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.LOW,
              "Whether a record that the converter fails on is a dead letter though it may count already. By default the intake waits for it.")
          .define(
              IGNORE,
              ConfigDef.Type.LIST,
              "",
              IntakeOptions::requireEventKept,
              Importance.MEDIUM,
              "Fields to leave out, by their new names. Any other that an event does not have makes the record malformed.");

  /**
   * @throws ConfigException with every setting that must change
   */
  @SuppressWarnings("this-escape") // The checks only read settings, which super() has parsed.
  public IntakeOptions(Map<String, String> values) {
    super(DEFINITION, values);
    Map<String, String> faults = new TreeMap<>();
    findFaults(faults);
    if (!faults.isEmpty()) {
      throw new ConfigException(String.join(" ", faults.values()));
    }
  }

  private void findFaults(Map<String, String> faults) {
    if (text(NAME).isEmpty()) {
      faults.put(NAME, "Set name. Offsets and holds go by it.");
    }
    if (!text("transforms").isEmpty()) {
      faults.put(
          "transforms",
          "A transform can change an amount unnoticed, so the intake runs none. Remove the setting 'transforms'. In its place, %s renames fields, %s drops them, and %s supplies a kind."
              .formatted(RENAME, IGNORE, KIND));
    }
    for (String converter : List.of(KEY_CONVERTER, VALUE_CONVERTER)) {
      if (!text(converter + ".schema.content").isEmpty()) {
        faults.put(
            converter,
            "A fixed schema would change values. Remove %s.schema.content, and set %1$s.schemas.enable=false."
                .formatted(converter));
      }
    }
    Map<String, Object> given = given(CONSUMER);
    for (Fixed fixed : FIXED) {
      String value = Objects.toString(given.get(fixed.name()), fixed.value()).trim();
      if (!value.equalsIgnoreCase(fixed.value())) {
        faults.put(
            fixed.name(),
            "With %s=%s, %s. Remove that setting.".formatted(fixed.name(), value, fixed.harm()));
      }
    }
    if (hasLetterTopic() && !Objects.equals(given.get(SERVERS), producer().get(SERVERS))) {
      faults.put(
          BROKERS,
          "A dead letter is committed with its record's offset, so both must be in one Kafka. Name its brokers in %s, and remove %s and %s."
              .formatted(BROKERS, CONSUMER + SERVERS, PRODUCER + SERVERS));
    }
    if (holdMs() < (time() == FilingTime.RECORD ? 1 : 0)) {
      faults.put(
          HOLD_MS,
          "Only a hold lets a record count at its own time. Set %s above 0, or to 0 with %s=arrival."
              .formatted(HOLD_MS, TIME));
    }
    if (getList(TOPICS).isEmpty() == getString(TOPICS_REGEX).isEmpty()) {
      faults.put(TOPICS, "Set either %s or %s.".formatted(TOPICS, TOPICS_REGEX));
    } else if (hasLetterTopic() && topics().matcher(getString(LETTER_TOPIC)).matches()) {
      faults.put(
          TOPICS, "The intake would read its own letters. Change %s.".formatted(LETTER_TOPIC));
    }
    renames();
    topics();
  }

  private static void requireEventKept(String setting, @Nullable Object fields) {
    if (fields instanceof List<?> list && !Collections.disjoint(list, EventRecords.ALWAYS_READ)) {
      throw new ConfigException(
          setting,
          fields,
          "Without any of %s a record is another event, and could count twice. Leave them out of this list."
              .formatted(EventRecords.ALWAYS_READ));
    }
  }

  /** Empty if it is not set. */
  String text(String name) {
    return Objects.toString(originals().get(name), "").trim();
  }

  /** Matches the names of the topics to read. */
  Pattern topics() {
    if (!getList(TOPICS).isEmpty()) {
      return Pattern.compile(
          String.join("|", getList(TOPICS).stream().map(Pattern::quote).toList()));
    }
    try {
      return Pattern.compile(getString(TOPICS_REGEX));
    } catch (PatternSyntaxException e) {
      throw new ConfigException(TOPICS_REGEX, e.getPattern(), e.getDescription());
    }
  }

  boolean hasLetterTopic() {
    return !getString(LETTER_TOPIC).isEmpty();
  }

  FilingTime time() {
    return getString(TIME).equals("arrival") ? FilingTime.ARRIVAL : FilingTime.RECORD;
  }

  int holdMs() {
    return requireNonNullElse(getInt(HOLD_MS), time() == FilingTime.RECORD ? DEFAULT_HOLD_MS : 0);
  }

  /** By a record's name for a field, the event's. */
  Map<String, String> renames() {
    Map<String, String> renames = new HashMap<>();
    for (String pair : getList(RENAME)) {
      int colon = pair.lastIndexOf(':');
      String from = pair.substring(0, Math.max(0, colon)).trim();
      String to = pair.substring(colon + 1).trim();
      if (from.isEmpty() || to.isEmpty() || renames.put(from, to) != null) {
        throw new ConfigException(RENAME, pair, "Give each field once, as in cents:amount.");
      }
    }
    return renames;
  }

  /** By default, the one that Kafka Connect gives a sink of this name. */
  String group() {
    return Objects.toString(given(CONSUMER).get("group.id"), "connect-" + text(NAME));
  }

  Map<String, Object> consumer() {
    Map<String, Object> settings = new HashMap<>();
    settings.put(SESSION_TIMEOUT, 10_000);
    settings.put("allow.auto.create.topics", false);
    // The intake waits for the nodes once for each poll.
    settings.put("max.poll.records", 4_000);
    // A new partition delays all finals until the consumer has noticed it.
    settings.put("metadata.max.age.ms", 1_000);
    // A task whose thread is stuck moves no hold, so it loses its partitions within the horizon.
    settings.put(
        "max.poll.interval.ms",
        Math.max(MIN_POLL_INTERVAL_MS, Math.min(MAX_POLL_INTERVAL_MS, getInt(MAX_PAUSE_MS))));
    settings.putAll(given(CONSUMER));
    FIXED.forEach(fixed -> settings.put(fixed.name(), fixed.value()));
    settings.put("group.id", group());
    // All tasks have the same settings, and would put each other out of the group.
    settings.remove("group.instance.id");
    return settings;
  }

  Map<String, Object> producer() {
    return given(PRODUCER);
  }

  /** An admin client needs the rights of the consumer, and so gets its credentials. */
  Map<String, Object> admin() {
    return given(CONSUMER);
  }

  private Map<String, Object> given(String clientPrefix) {
    Map<String, Object> settings = new HashMap<>(originalsWithPrefix(ALL_CLIENTS));
    settings.putAll(originalsWithPrefix(clientPrefix));
    return settings;
  }

  /** A record that has waited for longer than the horizon can never count. */
  protected void requireOutagesWithin(long horizonMicros) {
    long roomMs = horizonMicros / Micros.MILLI - holdMs() - RESTART_MS;
    long sessionMs = Long.parseLong(String.valueOf(consumer().get(SESSION_TIMEOUT)).trim());
    long pauseMs = getInt(MAX_PAUSE_MS);
    List<String> tooLong = new ArrayList<>();
    if (sessionMs > roomMs) {
      tooLong.add(
          "A dead consumer can stop it for %d ms (lower %s)."
              .formatted(sessionMs, CONSUMER + SESSION_TIMEOUT));
    }
    if (pauseMs > roomMs) {
      tooLong.add(
          "A pause, a restart or an open transaction can stop it for %d ms (lower %s if none lasts that long, for which workers need scheduled.rebalance.max.delay.ms=0)."
              .formatted(pauseMs, MAX_PAUSE_MS));
    }
    if (!tooLong.isEmpty()) {
      throw new ConnectException(
          ("The intake could lose records, since none counts once it is older than the cluster's horizon, %s."
                  + " After %s=%d and %d ms for a restart, that leaves %d ms for an outage. %s"
                  + " Change those settings, or use a cluster with horizon=%ds or more.")
              .formatted(
                  Micros.format(horizonMicros),
                  HOLD_MS,
                  holdMs(),
                  RESTART_MS,
                  Math.max(0, roomMs),
                  String.join(" ", tooLong),
                  (Math.max(sessionMs, pauseMs) + holdMs() + RESTART_MS + 999) / 1_000));
    }
  }
}
