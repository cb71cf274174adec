package io.tidemark.connect;

import io.tidemark.client.AlertStream;
import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Settings;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/**
 * The alerts of a view's name as records, which another thread takes. It pauses while that one
 * lags.
 */
final class AlertReader implements AlertStream.Listener {
  private static final int RECORDS_AHEAD = 10_000;

  private final String name;
  private final String topic;
  private final String progressTopic;
  private final long quietMicros;
  private final BlockingQueue<SourceRecord> ready = new LinkedBlockingQueue<>();
  private final CompletableFuture<AlertStream> stream = new CompletableFuture<>();
  private volatile ViewOutline view;
  private AlertRecords records;
  private long recordedMicros = Micros.BEGINNING;
  private volatile @Nullable Answer end;

  private AlertReader(ViewOutline view, ConnectorOptions options, Settings settings) {
    name = view.name();
    this.view = view;
    records = new AlertRecords(view);
    topic = options.getString(ConnectorOptions.TOPIC);
    progressTopic = options.progressTopic();
    quietMicros = FinalsTask.quietMicros(settings);
  }

  static AlertReader subscribe(
      TidemarkClient client, ViewOutline view, AlertPosition from, ConnectorOptions options) {
    AlertReader alerts = new AlertReader(view, options, client.layout().settings());
    alerts.stream.complete(client.view(view).subscribe(from, alerts));
    return alerts;
  }

  /** The one that it has come to. */
  ViewOutline view() {
    return view;
  }

  /** Empty if none comes soon. */
  List<SourceRecord> next() throws InterruptedException {
    List<SourceRecord> taken = new ArrayList<>();
    Optional.ofNullable(ready.poll(200, TimeUnit.MILLISECONDS)).ifPresent(taken::add);
    ready.drainTo(taken, RECORDS_AHEAD);
    stream.join().resume();
    return taken;
  }

  AlertPosition position() {
    return stream.join().position();
  }

  /** Why no more records will come, or null. */
  @Nullable Answer end() {
    Answer why = end;
    return ready.isEmpty() ? why : null;
  }

  @Override
  public void onView(ViewOutline next) {
    view = next;
    records = new AlertRecords(next);
  }

  @Override
  public void onAlert(ViewResult alert) {
    add(topic, AlertRecords.toKey(alert), records.toValue(alert));
  }

  @Override
  public void onIncompleteWindows(IncompleteSpan ends) {
    if (!progressTopic.isEmpty()) {
      add(progressTopic, view.name(), ResultRecords.toProgress(ends));
    }
  }

  /** Without these records, a restart would have the owners compute all of a quiet time again. */
  @Override
  public void onCompleteBefore(long endMicros) {
    if (!progressTopic.isEmpty() && endMicros - recordedMicros > quietMicros) {
      add(progressTopic, view.name(), ResultRecords.toProgress(endMicros));
    }
  }

  private void add(String to, String key, Struct value) {
    // This waits only if the first alert has come before subscribe() returned.
    AlertPosition reached = position();
    recordedMicros = reached.endMicros();
    ready.add(
        new SourceRecord(
            AlertOffsets.partition(name),
            AlertOffsets.offset(reached),
            to,
            Schema.STRING_SCHEMA,
            key,
            value.schema(),
            value));
    if (ready.size() >= RECORDS_AHEAD) {
      stream.thenAccept(AlertStream::pause);
    }
  }

  @Override
  public void onEnd(Answer why) {
    end = why;
  }
}
