package io.tidemark.bench.load;

import io.tidemark.bench.check.ReceivedFinals;
import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.FinalArrivals;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.workload.Workload;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Subscription;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One region's subscription at one stage. It notes when blocks come, and does not read them. */
final class LoadSubscriber implements Subscription.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(LoadSubscriber.class);

  private final LoadPart part;
  private final Stage stage;
  private final Observations seen;
  private final ReceivedFinals finals;
  private final BitSet hotPartitions = new BitSet();

  /** For each open window, when its last cold block came, and its last hot one. */
  private final Map<Long, long[]> lastBlocks = new HashMap<>();

  private volatile long completeBeforeMicros;
  private volatile long lastBusyWindow = Micros.BEGINNING;

  LoadSubscriber(RegionClients site, Stage stage, Observations seen, ReceivedFinals finals) {
    this.part = site.part();
    this.stage = stage;
    this.seen = seen;
    this.finals = finals;
    completeBeforeMicros = seen.plan().firstWindow();
    seen.traffic()
        .hotKeys()
        .forEach(key -> hotPartitions.set(site.reader().layout().partitionOf(key)));
  }

  /** A part that is no subscriber follows one quiet key, only to learn how far finals have got. */
  Interest interest() {
    KeyFilter keys =
        part.subscribes()
            ? new KeyFilter(part.region(), Workload.REGIONS, seen.traffic().busiestKeys())
            : KeyFilter.only(List.of("idle"));
    return new Interest(stage, keys, false);
  }

  long completeBeforeMicros() {
    return completeBeforeMicros;
  }

  /** Whether no part seems to be sending any more. A client that is refused rests for less. */
  boolean hasSeenQuiet() {
    return completeBeforeMicros - seen.plan().settings().windowMicros() - lastBusyWindow
        >= 2 * Micros.SECOND;
  }

  @Override
  public void onFinal(ResultBlock block, int owner) {
    if (block.window() < completeBeforeMicros) {
      seen.failures()
          .add(
              FailureKind.DISAGREEMENTS,
              1,
              () ->
                  "node "
                      + owner
                      + " added to window "
                      + block.window()
                      + " after it was complete");
    }
    lastBlocks
            .computeIfAbsent(block.window(), window -> new long[2])[
            hotPartitions.get(block.partition()) ? 1 : 0] =
        WallClock.nowMicros();
    if (block.cursor().next()) {
      lastBusyWindow = Math.max(lastBusyWindow, block.window());
    }
    finals.keep(part.region(), stage, block);
  }

  @Override
  public void onCompleteBefore(long endMicros) {
    long now = WallClock.nowMicros();
    for (long window = completeBeforeMicros;
        window < endMicros && part.subscribes();
        window += seen.plan().settings().windowMicros()) {
      long[] last = Objects.requireNonNullElse(lastBlocks.remove(window), new long[2]);
      seen.timeline(stage).add(window, new FinalArrivals.Arrival(1, now, last[0], last[1]));
      LOG.debug("{} {}", stage, window + seen.plan().settings().windowMicros());
    }
    completeBeforeMicros = endMicros;
  }

  @Override
  public void onEnd(Answer why) {
    seen.failures()
        .add(FailureKind.MISSING_FINALS, 1, () -> "a subscription was ended with " + why);
  }
}
