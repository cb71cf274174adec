package io.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.event.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.storage.Converter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A converter that fails in the same way for a bad record and for its registry's outage. */
@Tag("slow")
class ConverterOutageTest extends TaskFixture {
  /** The schemas that the registry gives now. */
  private static Set<String> registry;

  /** A record is the name of its schema. The registry takes long to deny the one called far. */
  public static final class Secretive implements Converter {
    private final Set<String> fetched = new HashSet<>();

    @Override
    public void configure(Map<String, ?> settings, boolean isKey) {}

    @Override
    public byte[] fromConnectData(String topic, Schema schema, Object value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public SchemaAndValue toConnectData(String topic, byte[] value) {
      String schema = new String(value, UTF_8);
      if (schema.equals("far")) {
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
      if (!fetched.contains(schema) && !registry.contains(schema)) {
        throw new IllegalStateException("No schema " + schema);
      }
      fetched.add(schema);
      return new SchemaAndValue(null, Map.of("kind", "signal"));
    }
  }

  @BeforeEach
  void start() {
    startCluster(1);
    registry = Set.of("a", "b");
  }

  @Test
  void aRecordThatCountsGetsNoLetterAfterACrashThoughOnlyItsSchemaIsGone() throws Exception {
    var saved = List.of(of("a"), of("b"));
    put(typed(Map.of()), saved);
    registry = Set.of("a");

    Task next = typed(Map.of("tidemark.max.pause.ms", "0"));
    assertWaits(next, saved, "may count already");
    next.commit();
    Task third = typed(Map.of());
    assertWaits(third, saved, "may count already");
    registry = Set.of("a", "b");
    put(third, saved);

    assertThat(deadLettersOnceCommitted(third)).isEmpty();
  }

  @Test
  void badRecordsAmongAndAfterThoseThatWereSentStopNothingAfterACrash() throws Exception {
    var first = of("a");
    var bad = of("bad");
    var last = of("a");
    put(typed(Map.of()), first, bad, last);
    assertThat(deadLetters).isEmpty();

    Task next = typed(Map.of());
    put(next, first, bad, last, of("bad"));

    assertThat(deadLettersOnceCommitted(next))
        .hasSize(2)
        .noneMatch(letter -> letter.contains("may have counted"));
  }

  @Test
  void aRecordThatWasUnreadOnceAndThenSentGetsNoLetter() throws Exception {
    var all = List.of(of("a"), of("c"), of("a"));
    put(typed(Map.of()), all);
    registry = Set.of("a", "c");
    put(typed(Map.of()), all);
    registry = Set.of("a");

    assertWaits(typed(Map.of()), all, "may count already");
  }

  @Test
  void anOperatorMayAskForLettersThatSayTheirRecordsMayHaveCounted() throws Exception {
    var saved = of("b");
    put(typed(Map.of()), saved);
    registry = Set.of("a");

    Task next = typed(Map.of("tidemark.unsure.letters", "true"));
    put(next, saved, of("b"), of("a"));

    assertThat(deadLettersOnceCommitted(next))
        .map(letter -> letter.contains("may have counted"))
        .containsExactly(true, false);
  }

  @Test
  void onlyTheBacklogOfAnEarlierReleaseMayHaveCounted() throws Exception {
    committed.put(partition(0), new OffsetAndMetadata(0, "tidemark sent 1 2 0"));
    kafka.highWatermark = CompletableFuture.completedFuture(1L);
    var all = List.of(of("gone"), of("gone"), of("a"));
    Task first = typed(Map.of());
    assertWaits(first, all, "may count already");
    first.handOver(List.of(partition(0)));
    committed.put(partition(0), new OffsetAndMetadata(0));
    assertWaits(typed(Map.of()), all, "may count already");

    Task next = typed(Map.of("tidemark.unsure.letters", "true"));
    put(next, all);

    assertThat(deadLettersOnceCommitted(next))
        .map(letter -> letter.contains("may have counted"))
        .containsExactly(true, false);
  }

  @Test
  void aWrongConverterThatHasOnlyWaitedAtSuchABacklogCanBeReplaced() throws Exception {
    committed.put(partition(0), new OffsetAndMetadata(0, "tidemark sent 1 2 0"));
    var backlog = List.of(plain(0, now()));
    Task wrong = typed(Map.of());
    assertWaits(wrong, backlog, "may count already");
    wrong.handOver(List.of(partition(0)));

    Task right = sink(Map.of(), 0);
    put(right, backlog);

    assertThat(isSaved(eventOf(backlog.get(0), List.of()))).isTrue();
    assertThatThrownBy(() -> typed(Map.of())).hasMessageContaining("count twice");
  }

  @Test
  void aNewSchemaWaitsForTheRegistryThoughAnOldOneIsStillRead() throws Exception {
    Task sink = typed(Map.of());
    put(sink, of("a"));
    registry = Set.of();
    var both = List.of(of("a"), of("b"));

    assertWaits(sink, both, "out of reach");
    registry = Set.of("a", "b");
    put(sink, both);

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
    var layout = client().layout();
    Event event =
        new EventRecords(Records.options(typedSettings(Map.of())))
            .toEvent(both.get(1), layout.settings(), layout.schema());
    assertThat(isSaved(event)).isTrue();
  }

  @Test
  void anOutageJustAfterABadRecordMakesNoLetterOfASoundOne() throws Exception {
    Task sink = typed(Map.of());
    put(sink, of("a"), of("bad"));
    registry = Set.of();
    var sound = List.of(of("b"));

    assertThatThrownBy(() -> sink.put(sound)).hasMessageContaining("out of reach");
    registry = Set.of("a", "b");
    put(sink, sound);

    assertThat(deadLettersOnceCommitted(sink)).singleElement().asString().contains("No schema bad");
  }

  @Test
  void aRecordThatIsLateAlreadyDoesNotEndTheWaitOfOthers() throws Exception {
    registry = Set.of();
    var ancient = Records.of(0, offset++, System.currentTimeMillis() - 3_600_000, "m42", "a");

    assertWaits(typed(Map.of()), List.of(ancient, of("a")), "out of reach");
  }

  @Test
  void aTasksFirstRecordWaitsUntilAnotherShowsThatTheConverterWorks() throws Exception {
    Task sink = typed(Map.of());
    assertWaits(sink, List.of(of("bad")), "out of reach");
    assertThat(sink.wanted()).isNotEmpty();

    sink.put(List.of(of("a")));

    assertThat(deadLettersOnceCommitted(sink)).singleElement().asString().contains("No schema bad");
  }

  @Test
  void withoutASignItWaitsOnlyForTheLongestPause() throws Exception {
    Task sink = typed(Map.of("tidemark.max.pause.ms", "500"));

    put(sink, of("bad"));

    assertThat(deadLettersOnceCommitted(sink)).hasSize(1);
  }

  @Test
  void aPollThatTakesLongToConvertIsCommittedInParts() throws Exception {
    Task sink = typed(Map.of());
    put(sink, of("a"));
    var poll = slowToRefuse(40);
    poll.add(of("b"));

    sink.step(poll);
    sink.handOver(List.of(partition(0)));

    assertThat(committedOffset(0)).isBetween(2L, 30L).isEqualTo(1 + deadLetters.size());
    Task next = typed(Map.of());
    put(next, poll.subList(deadLetters.size(), poll.size()));
    assertThat(deadLettersOnceCommitted(next)).hasSize(40);
  }

  @Test
  void aSoundRecordBehindSlowOnesShowsThatTheConverterWorks() throws Exception {
    Task sink = typed(Map.of("tidemark.max.pause.ms", "250000"));
    var poll = slowToRefuse(25);
    poll.add(of("a"));
    poll.addAll(slowToRefuse(5));

    put(sink, poll);

    assertThat(deadLettersOnceCommitted(sink)).hasSize(30);
  }

  private List<ConsumerRecord<byte[], byte[]>> slowToRefuse(int count) {
    return new ArrayList<>(Stream.generate(() -> of("far")).limit(count).toList());
  }

  private void assertWaits(Task sink, List<ConsumerRecord<byte[], byte[]>> records, String why) {
    assertThatThrownBy(() -> sink.put(records))
        .isInstanceOf(RetriableException.class)
        .hasMessageContaining(why);
    assertThat(deadLetters).isEmpty();
  }

  private ConsumerRecord<byte[], byte[]> of(String schema) {
    return Records.of(0, offset++, System.currentTimeMillis(), "m42", schema);
  }

  private Task typed(Map<String, String> more) {
    return sink(typedSettings(more), 0);
  }

  private static Map<String, String> typedSettings(Map<String, String> more) {
    Map<String, String> all = new HashMap<>(more);
    all.put("value.converter", Secretive.class.getName());
    all.putIfAbsent("tidemark.max.pause.ms", "70000");
    return all;
  }
}
