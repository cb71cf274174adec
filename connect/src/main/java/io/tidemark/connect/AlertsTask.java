package io.tidemark.connect;

import static java.util.Objects.requireNonNull;

import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Schema;
import io.tidemark.connect.AlertOffsets.Place;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.result.ViewOutline;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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
    client = options.tryToConnect();
  }

  @Override
  public @Nullable List<SourceRecord> poll() throws InterruptedException {
    progressWatch.done();
    if (alerts == null || alerts.end() != null) {
      Thread.sleep(ConnectorOptions.CONNECT_AGAIN_MS);
      tryToSubscribe();
      return null;
    }
    List<SourceRecord> records = alerts.next();
    if (isNew && !records.isEmpty()) {
      isNew = false;
      storeFirstOffset(alerts.view(), records.get(0));
    }
    if (records.stream().anyMatch(this::isProgress)) {
      progressWatch.handedOver(options.progressTopic());
    }
    return records.isEmpty() ? null : records;
  }

  /** A new source would begin elsewhere once {@code keep} has moved on, or the view is replaced. */
  private void storeFirstOffset(ViewOutline view, SourceRecord first) throws InterruptedException {
    long endMicros = AlertOffsets.position(first.sourceOffset()).endMicros();
    firstOffset.store(
        context.offsetStorageReader(),
        AlertOffsets.partition(view),
        AlertOffsets.offset(view, AlertPosition.before(endMicros)));
  }

  private void tryToSubscribe() throws InterruptedException {
    client = client != null ? client : options.tryToConnect();
    if (client == null) {
      return;
    }
    String name = options.getString(ConnectorOptions.VIEW);
    try {
      Schema schema = client.fetchSchema().join();
      if (alerts != null && isDropped(alerts.view(), schema)) {
        throw AlertOffsets.dropped(name);
      }
      List<ViewOutline> views = viewsNamed(name, schema);
      Place from = alerts == null ? firstPlace(views, schema) : placeAfter(alerts, views, schema);
      alerts = AlertReader.subscribe(client, from.view(), from.position(), options);
    } catch (CompletionException e) {
      LOG.warn("The task waits for its cluster. {}", e.getMessage());
      // Only a new connection tells a refused token from an outage.
      client.close();
      client = null;
    }
  }

  private static boolean isDropped(ViewOutline view, Schema schema) {
    return schema.replaced(view.id()).isEmpty()
        && schema.views().stream().noneMatch(one -> one.id() == view.id());
  }

  /** The view that has the name, after those that it has replaced. */
  private static List<ViewOutline> viewsNamed(String name, Schema schema) {
    ViewOutline newest =
        ViewOutline.find(schema, name)
            .orElseThrow(
                () ->
                    new ConnectException(
                        "There is no view '%s'. Make it, and restart this task.".formatted(name)));
    Stream<ViewOutline> replaced =
        schema.replaced().stream()
            .filter(one -> one.view().name().equalsIgnoreCase(name))
            .map(one -> ViewOutline.of(schema, one.view()));
    return Stream.concat(replaced, Stream.of(newest)).toList();
  }

  private Place firstPlace(List<ViewOutline> views, Schema schema) throws InterruptedException {
    Optional<Place> stored = AlertOffsets.read(context.offsetStorageReader(), views, this::startOf);
    long from = options.getLong(ConnectorOptions.FROM);
    ViewOutline newest = views.get(views.size() - 1);
    Map<String, Object> offset =
        context.offsetStorageReader().offset(AlertOffsets.partition(newest));
    isNew = from == 0 && (stored.isEmpty() || AlertOffsets.isUnread(offset));
    beganMicros = AlertOffsets.isUnread(offset) ? AlertOffsets.beganMicros(offset) : nowMicros();
    if (stored.isPresent()) {
      return stored.get();
    }
    AlertOffsets.requireNoneOfDroppedView(
        context.offsetStorageReader(), requireNonNull(client).layout(), newest.name());
    ViewOutline first =
        from == 0
            ? newest
            : AlertPosition.before(from).nextView(schema, newest.name()).orElse(newest);
    noteStart(first, first.sinceMicros() + 1);
    return new Place(first, startOf(first));
  }

  /** The view may be replaced before its first window ends, and the next task must not skip it. */
  private void noteStart(ViewOutline view, long fromMicros) throws InterruptedException {
    Map<String, ?> offset =
        AlertOffsets.unread(view, AlertPosition.before(fromMicros), beganMicros);
    startOffset.store(context.offsetStorageReader(), AlertOffsets.partition(view), offset);
  }

  /** A view's id is higher than that of any before it. */
  private Place placeAfter(AlertReader ended, List<ViewOutline> views, Schema schema)
      throws InterruptedException {
    if (!ended.hasReadAll(schema)) {
      return new Place(ended.view(), afterEnd(ended.view(), ended.end()));
    }
    ViewOutline next =
        views.stream().filter(view -> view.id() > ended.view().id()).findFirst().orElseThrow();
    return new Place(next, startOf(next));
  }

  private AlertPosition startOf(ViewOutline view) {
    return AlertPosition.before(
        Math.max(options.getLong(ConnectorOptions.FROM), view.sinceMicros() + 1));
  }

  /** {@code keep} moves on while a window is computed again, so each try aims further ahead. */
  private AlertPosition afterEnd(ViewOutline view, @Nullable Answer end)
      throws InterruptedException {
    if (!(end instanceof Answer.Removed removed)) {
      throw new ConnectException(
          end instanceof Answer.Invalid invalid ? invalid.detail() : String.valueOf(end));
    }
    long from = removed.oldestWindow() + view.sizeMicros() + view.stepMicros() + marginMicros;
    if (!maySkipTo(from)) {
      throw new ConnectException(
          "The next alerts need events that the cluster no longer keeps. To skip the gap, reset this connector's offsets and leave out %s."
              .formatted(ConnectorOptions.FROM));
    }
    marginMicros *= 2;
    LOG.warn("The view is older than what is kept. Its alerts are written from {} on.", from);
    noteStart(view, from);
    return AlertPosition.before(from);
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
