package io.tidemark.bench.load;

import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.Samples;
import io.tidemark.bench.traffic.HexKeys;
import io.tidemark.bench.workload.KeyStyle;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.Stage;
import java.util.List;
import java.util.stream.IntStream;

/** Notes each provisional total of a few quiet keys, and when it came. */
final class ProvisionalSampler implements Subscription.Listener {
  private final Observations seen;

  private ProvisionalSampler(Observations seen) {
    this.seen = seen;
  }

  static void start(RegionClients site, Observations seen) {
    List<Integer> all = Samples.watched(seen.traffic());
    List<String> keys =
        IntStream.range(0, all.size())
            .filter(i -> i / Samples.WATCHED_PER_REGION == site.part().index())
            .mapToObj(i -> HexKeys.of(all.get(i), seen.plan().workload().keys()))
            .toList();
    if (!keys.isEmpty()) {
      site.reader()
          .subscribe(
              new Interest(Stage.TOTALS_FINAL, KeyFilter.only(keys), true),
              Position.at(seen.plan().firstWindow()),
              new ProvisionalSampler(seen));
    }
  }

  @Override
  public void onProvisional(ResultBlock block, int owner) {
    long now = WallClock.nowMicros();
    for (ResultCursor result = block.cursor(); result.next(); ) {
      int merchant = (int) HexKeys.read(block.bytes(), result.keyOffset(), KeyStyle.DIGITS);
      seen.samples()
          .provisionals()
          .add(
              new Samples.Provisional(merchant, block.window(), now, result.count(), result.sum()));
    }
  }

  @Override
  public void onFinal(ResultBlock block, int owner) {
    onProvisional(block, owner);
  }

  @Override
  public void onEnd(Answer why) {
    seen.failures()
        .add(
            FailureKind.MISSING_FINALS,
            1,
            () -> "a provisional subscription was ended with " + why);
  }
}
