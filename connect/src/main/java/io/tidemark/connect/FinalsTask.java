package io.tidemark.connect;

import static java.util.Objects.requireNonNull;

import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Names;
import io.tidemark.query.Answer;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The source's task. Its offset is the window and key of the last final that was written, or, with
 * an empty key, a window before which all finals were.
 */
public final class FinalsTask extends SourceTask {
  private static final Logger LOG = LoggerFactory.getLogger(FinalsTask.class);
  private static final Map<String, String> STREAM = Map.of("stream", "finals");
  private static final int RECORDS_PER_POLL = 10_000;
  private static final long FIRST_MARGIN_MICROS = 5 * Micros.MILLI;
  private static final int MAX_MARGIN_DOUBLINGS = 16;
  private static final long MAX_QUIET_MICROS = 60 * Micros.SECOND;
  private static final int PROGRESS_RECORDS_PER_KEEP = 16;

  private final ProgressWatch progressWatch =
      new ProgressWatch(CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS), LOG::error);
  private final FirstOffset.Store firstOffset;
  private ConnectorOptions options;
  private OpenTransaction transaction;
  private TidemarkClient client;
  private String topic;
  private String progressTopic;
  private Stage stage;
  private WindowReader windows;
  private Iterator<Result> unwritten = Collections.emptyIterator();
  private @Nullable IncompleteSpan announced;
  private int misses;
  private long lastWindow;
  private String lastKey = "";

  public FinalsTask() {
    this(FirstOffset::store);
  }

  FinalsTask(FirstOffset.Store firstOffset) {
    this.firstOffset = firstOffset;
  }

  @Override
  @SuppressWarnings("NullAway.Init") // The client and its windows are used only once poll has them.
  public void start(Map<String, String> values) {
    options = new ConnectorOptions(ConnectorOptions.SOURCE, values);
    transaction = new OpenTransaction(values);
    topic = options.getString(ConnectorOptions.TOPIC);
    progressTopic = options.progressTopic();
    stage =
        options.getString(ConnectorOptions.FINAL).equals("totals")
            ? Stage.TOTALS_FINAL
            : Stage.FINAL;
    lastWindow = options.getLong(ConnectorOptions.FROM);
    Map<String, Object> offset = context.offsetStorageReader().offset(STREAM);
    if (offset != null) {
      lastWindow = ((Number) requireNonNull(offset.get("window"))).longValue();
      lastKey = (String) requireNonNull(offset.get("key"));
    }
    tryToConnect();
  }

  private void tryToConnect() {
    TidemarkClient connected = options.tryToConnect();
    if (connected != null) {
      client = connected;
      windows = WindowReader.subscribe(client, stage, lastWindow);
    }
  }

  @Override
  public @Nullable List<SourceRecord> poll() throws InterruptedException {
    progressWatch.done();
    return transaction.poll(this::read);
  }

  private @Nullable List<SourceRecord> read() throws InterruptedException {
    if (client == null) {
      Thread.sleep(ConnectorOptions.CONNECT_AGAIN_MS);
      tryToConnect();
      return null;
    }
    List<IncompleteSpan> incomplete = List.of();
    if (!unwritten.hasNext()) {
      checkForEnd();
      WindowReader.Window next = windows.next();
      incomplete = next.incomplete();
      unwritten = next.results().iterator();
    }
    boolean isNew = lastWindow == 0;
    List<SourceRecord> records = nextRecords(incomplete);
    if (isNew && records != null && client.layout().settings().keepMicros() != 0) {
      Object window = requireNonNull(records.get(0).sourceOffset().get("window"));
      firstOffset.store(context.offsetStorageReader(), STREAM, Map.of("window", window, "key", ""));
    }
    return records;
  }

  private @Nullable List<SourceRecord> nextRecords(List<IncompleteSpan> incomplete) {
    List<SourceRecord> records = new ArrayList<>();
    incomplete.forEach(span -> announce(span, records));
    while (unwritten.hasNext() && records.size() < RECORDS_PER_POLL) {
      Result result = unwritten.next();
      if (result.window() != lastWindow || Names.ORDER.compare(result.key(), lastKey) > 0) {
        lastWindow = result.window();
        lastKey = result.key();
        records.add(record(topic, lastKey, ResultRecords.toValue(result, stage == Stage.FINAL)));
      }
    }
    return records.isEmpty() ? progress() : records;
  }

  /**
   * A key without a result has no record to carry its status, so the windows are named too. Each
   * partition names them, mostly alike.
   */
  private void announce(IncompleteSpan span, List<SourceRecord> records) {
    if (progressTopic.isEmpty() || (announced != null && announced.includes(span))) {
      return;
    }
    announced = span;
    if (lastWindow < span.fromMicros()) {
      lastWindow = span.fromMicros();
      lastKey = "";
    }
    progressWatch.handedOver(progressTopic);
    records.add(record(progressTopic, topic, ResultRecords.toProgress(span)));
  }

  /**
   * Connect stores an offset only with a record. Without this one, a task that restarts after
   * {@code keep} has passed its last final, or before its first, could not tell what it has missed.
   */
  private @Nullable List<SourceRecord> progress() {
    Settings settings = client.layout().settings();
    long window = windows.takenBeforeMicros();
    if (settings.keepMicros() == 0
        || progressTopic.isEmpty()
        || window - lastWindow <= settings.windowMicros() + quietMicros(settings)) {
      return null;
    }
    lastWindow = window;
    lastKey = "";
    progressWatch.handedOver(progressTopic);
    return List.of(record(progressTopic, topic, ResultRecords.toProgress(window)));
  }

  /** How far a source's offset may fall behind for want of a record. */
  static long quietMicros(Settings settings) {
    return settings.keepMicros() == 0
        ? MAX_QUIET_MICROS
        : Math.min(MAX_QUIET_MICROS, settings.keepMicros() / PROGRESS_RECORDS_PER_KEEP);
  }

  /** A paused task is not polled again. */
  @Override
  public void commitRecord(SourceRecord record, @Nullable RecordMetadata metadata) {
    transaction.committed(record);
    if (progressTopic.equals(record.topic())) {
      progressWatch.done();
    }
  }

  private SourceRecord record(String to, String key, Struct value) {
    Map<String, ?> offset = Map.of("window", lastWindow, "key", lastKey);
    return new SourceRecord(STREAM, offset, to, Schema.STRING_SCHEMA, key, value.schema(), value);
  }

  private void checkForEnd() {
    Answer end = windows.end();
    if (end instanceof Answer.Removed removed) {
      if (lastWindow != 0) {
        throw new ConnectException(
            "The finals from window %d on are wanted, but of these the cluster keeps only those from %d. To skip the gap, reset this connector's offsets and leave out %s."
                .formatted(lastWindow, removed.oldestWindow(), ConnectorOptions.FROM));
      }
      long from = client.layout().settings().windowOf(removed.oldestWindow() + nextMarginMicros());
      if (from > removed.oldestWindow()) {
        LOG.warn(
            "The oldest windows are removed sooner than this source can find them. It starts at window {}, and leaves out any from {} on that are still kept.",
            from,
            removed.oldestWindow());
      }
      windows = WindowReader.subscribe(client, stage, from);
    } else if (end instanceof Answer.Invalid invalid) {
      throw new ConnectException(invalid.detail());
    }
  }

  /**
   * The oldest window may be removed before it can be asked for. Each try aims twice as far ahead
   * of it, which comes to a whole window only once many have failed, or if windows are very short.
   */
  private long nextMarginMicros() {
    int before = misses++;
    return before == 0 ? 0 : FIRST_MARGIN_MICROS << Math.min(before - 1, MAX_MARGIN_DOUBLINGS);
  }

  @Override
  public void stop() {
    progressWatch.done();
    if (client != null) {
      client.close();
    }
  }

  @Override
  public String version() {
    return ConnectorOptions.VERSION;
  }
}
