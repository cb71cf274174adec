package io.tidemark.connect;

import static java.util.Objects.requireNonNull;

import io.tidemark.client.TidemarkClient;
import io.tidemark.query.Answer;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The source's task. Its offset is the window and key of the last final that was written. */
public final class FinalsTask extends SourceTask {
  private static final Logger LOG = LoggerFactory.getLogger(FinalsTask.class);
  private static final Map<String, String> STREAM = Map.of("stream", "finals");
  private static final int RECORDS_PER_POLL = 10_000;
  private static final long SLOW_START_MICROS = 500 * Micros.MILLI;
  private static final long FIRST_MARGIN_MICROS = 5 * Micros.SECOND;
  private static final int MAX_MARGIN_DOUBLINGS = 6;

  private ConnectorOptions options;
  private TidemarkClient client;
  private String topic;
  private Stage stage;
  private WindowReader windows;
  private Iterator<Result> unwritten = Collections.emptyIterator();
  private int slowStarts;
  private long lastWindow;
  private String lastKey = "";

  @Override
  @SuppressWarnings("NullAway.Init") // The client and its windows are used only once poll has them.
  public void start(Map<String, String> values) {
    options = new ConnectorOptions(ConnectorOptions.SOURCE, values);
    topic = options.getString(ConnectorOptions.TOPIC);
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
    if (client == null) {
      Thread.sleep(ConnectorOptions.CONNECT_AGAIN_MS);
      tryToConnect();
      return null;
    }
    if (!unwritten.hasNext()) {
      checkForEnd();
      unwritten = windows.next().iterator();
    }
    List<SourceRecord> records = new ArrayList<>();
    while (unwritten.hasNext() && records.size() < RECORDS_PER_POLL) {
      Result result = unwritten.next();
      if (result.window() != lastWindow || result.key().compareTo(lastKey) > 0) {
        lastWindow = result.window();
        lastKey = result.key();
        Struct value = ResultRecords.toValue(result, stage == Stage.FINAL);
        records.add(
            new SourceRecord(
                STREAM,
                Map.of("window", lastWindow, "key", lastKey),
                topic,
                Schema.STRING_SCHEMA,
                lastKey,
                value.schema(),
                value));
      }
    }
    return records.isEmpty() ? null : records;
  }

  private void checkForEnd() {
    Answer end = windows.end();
    if (end instanceof Answer.Removed removed) {
      if (lastWindow != 0) {
        throw new ConnectException(
            "The finals from window %d on are wanted, but the cluster keeps only those from %d. To skip the gap, reset this connector's offsets and leave out %s."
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
   * "Removed" comes only after seconds while an owner is silent, and {@code keep} may have moved on
   * by then. If that has happened twice, the start is put later, and twice as far with each try.
   */
  private long nextMarginMicros() {
    if (windows.lastedMicros() < SLOW_START_MICROS || ++slowStarts < 2) {
      return 0;
    }
    return FIRST_MARGIN_MICROS << Math.min(slowStarts - 2, MAX_MARGIN_DOUBLINGS);
  }

  @Override
  public void stop() {
    if (client != null) {
      client.close();
    }
  }

  @Override
  public String version() {
    return ConnectorOptions.VERSION;
  }
}
