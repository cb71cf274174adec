package io.tidemark.connect;

import static java.util.Objects.requireNonNull;

import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Schema;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.result.ViewOutline;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The source's task for a view's alerts. Its offset is an {@link AlertPosition}. */
public final class AlertsTask extends SourceTask {
  private static final Logger LOG = LoggerFactory.getLogger(AlertsTask.class);

  private final ProgressWatch progressWatch =
      new ProgressWatch(CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS), LOG::error);
  private final FirstOffset.Store startOffset;
  private final FirstOffset.Store firstOffset;
  private ConnectorOptions options;
  private OpenTransaction transaction;
  private @Nullable TidemarkClient client;
  private @Nullable AlertReader alerts;

  /**
   * It has read nothing and has no given start, so it may begin with the oldest alerts that there
   * are.
   */
  private boolean isNew;

  /** When a new source's first task subscribed, by its worker's clock. */
  private long beganMicros;

  private long marginMicros = Micros.SECOND;

  public AlertsTask() {
    this(FirstOffset::storeBeforeAnyRecord, FirstOffset::store);
  }

  AlertsTask(FirstOffset.Store both) {
    this(both, both);
  }

  private AlertsTask(FirstOffset.Store startOffset, FirstOffset.Store firstOffset) {
    this.startOffset = startOffset;
    this.firstOffset = firstOffset;
  }

  @Override
  public void start(Map<String, String> values) {
    options = new ConnectorOptions(ConnectorOptions.SOURCE, values);
    transaction = new OpenTransaction(values);
    client = options.tryToConnect();
  }

  @Override
  public @Nullable List<SourceRecord> poll() throws InterruptedException {
    progressWatch.done();
    return transaction.poll(this::read);
  }

  private @Nullable List<SourceRecord> read() throws InterruptedException {
    if (alerts == null || alerts.end() != null) {
      Thread.sleep(ConnectorOptions.CONNECT_AGAIN_MS);
      tryToSubscribe();
      return null;
    }
    List<SourceRecord> records = alerts.next();
    if (isNew && !records.isEmpty()) {
      isNew = false;
      storeFirstOffset(records.get(0));
    }
    if (records.stream().anyMatch(this::isProgress)) {
      progressWatch.handedOver(options.progressTopic());
    }
    return records.isEmpty() ? null : records;
  }

  /** A new source would begin elsewhere once {@code keep} has moved on. */
  private void storeFirstOffset(SourceRecord first) throws InterruptedException {
    AlertPosition position = AlertOffsets.position(first.sourceOffset());
    firstOffset.store(
        context.offsetStorageReader(),
        first.sourcePartition(),
        AlertOffsets.offset(AlertPosition.before(position.endMicros()).in(position.view())));
  }

  private void tryToSubscribe() throws InterruptedException {
    client = client != null ? client : options.tryToConnect();
    if (client == null) {
      return;
    }
    String name = options.getString(ConnectorOptions.VIEW);
    try {
      Schema schema = client.fetchSchema().join();
      ViewOutline newest = ViewOutline.newest(schema, name).orElseThrow(() -> noView(name));
      AlertPosition from =
          alerts == null ? firstPosition(name, schema) : positionAfter(alerts, schema);
      if (from.nextView(schema, name).isEmpty()) {
        throw noView(name);
      }
      alerts = AlertReader.subscribe(client, newest, from, options);
    } catch (CompletionException e) {
      LOG.warn("The task waits for its cluster. {}", e.getMessage());
      // Only a new connection tells a refused token from an outage.
      client.close();
      client = null;
    }
  }

  private static ConnectException noView(String name) {
    return new ConnectException(
        "There is no view '%s': it was dropped, or never made. Make it, and restart this task."
            .formatted(name));
  }

  private AlertPosition firstPosition(String name, Schema schema) throws InterruptedException {
    Optional<AlertPosition> stored = AlertOffsets.read(context.offsetStorageReader(), schema, name);
    long from = options.getLong(ConnectorOptions.FROM);
    Map<String, Object> offset = context.offsetStorageReader().offset(AlertOffsets.partition(name));
    boolean isUnread = stored.isEmpty() || AlertOffsets.isUnread(offset);
    isNew = from == 0 && isUnread;
    beganMicros = AlertOffsets.isUnread(offset) ? AlertOffsets.beganMicros(offset) : nowMicros();
    if (stored.isEmpty() && from == 0) {
      AlertOffsets.requireWholeHistory(name, schema);
    }
    AlertPosition start =
        stored.isPresent() ? stored.get() : noteStart(name, startOf(name, schema));
    return isUnread && from > start.endMicros() ? AlertPosition.before(from) : start;
  }

  private static long startOf(String name, Schema schema) {
    return schema.readable(name).findFirst().orElseThrow().sinceMicros() + 1;
  }

  /** The next task must not take itself for new, and skip what {@code keep} removes meanwhile. */
  private AlertPosition noteStart(String name, long fromMicros) throws InterruptedException {
    AlertPosition start = AlertPosition.before(fromMicros);
    startOffset.store(
        context.offsetStorageReader(),
        AlertOffsets.partition(name),
        AlertOffsets.unread(start, beganMicros));
    return start;
  }

  /** {@code keep} moves on while a window is computed again, so each try aims further ahead. */
  private AlertPosition positionAfter(AlertReader ended, Schema schema)
      throws InterruptedException {
    Answer end = ended.end();
    if (AlertSubscription.DROPPED.equals(end)) {
      return ended.position();
    }
    if (!(end instanceof Answer.Removed removed)) {
      throw new ConnectException(
          end instanceof Answer.Invalid invalid ? invalid.detail() : String.valueOf(end));
    }
    ViewOutline view = ended.view();
    // A later version may need fewer events.
    long from =
        Math.min(
            removed.oldestWindow() + view.sizeMicros() + view.stepMicros() + marginMicros,
            schema.ended(view.id()).map(old -> old.closingMicros() + 1).orElse(Micros.NEVER));
    if (!maySkipTo(from)) {
      throw new ConnectException(
          "The next alerts need events that the cluster no longer keeps. To skip the gap, reset this connector's offsets and leave out %s."
              .formatted(ConnectorOptions.FROM));
    }
    marginMicros *=
        schema.ended(view.id()).filter(old -> from > old.closingMicros()).isPresent() ? 1 : 2;
    LOG.warn("The view is older than what is kept. Its alerts are written from {} on.", from);
    return noteStart(view.name(), from);
  }

  /**
   * A new source leaves out only windows that ended before it began. A view that is about as long
   * as {@code keep} makes it leave out more, but it learns that at once.
   */
  private boolean maySkipTo(long fromMicros) {
    long keepMicros = requireNonNull(client).layout().settings().keepMicros();
    long firstMicros =
        Math.min(60 * Micros.SECOND, keepMicros == 0 ? Micros.NEVER : keepMicros / 2);
    return isNew && (fromMicros <= beganMicros || nowMicros() - beganMicros < firstMicros);
  }

  private static long nowMicros() {
    return System.currentTimeMillis() * Micros.MILLI;
  }

  /** A paused task is not polled again. */
  @Override
  public void commitRecord(SourceRecord record, @Nullable RecordMetadata metadata) {
    transaction.committed(record);
    if (isProgress(record)) {
      progressWatch.done();
    }
  }

  private boolean isProgress(SourceRecord record) {
    return options.progressTopic().equals(record.topic());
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
