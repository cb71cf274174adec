package peer;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** Totals, pairs or both, held against the generator's own tally. */
final class TotalsTrial implements Trial {
  private final Options options;
  private final Generator generator;
  private final List<Tally> received = new CopyOnWriteArrayList<>();

  TotalsTrial(Options options, Main.Span span) {
    this.options = options;
    generator = new Generator(options, span);
  }

  @Override
  public void send(int producer) { generator.run(producer); }

  @Override
  public Receiver receiver() {
    boolean byWindow = options.job("both");
    Tally mine = new Tally();
    received.add(mine);
    return bytes -> {
      Wire.Result r = Wire.Result.decode(bytes);
      mine.addTotals(r.merchant(), r.window(), r.count(), r.cents());
      if (Tally.isSampled(r.merchant())) mine.addPairs(r.merchant(), byWindow ? r.window() : 0, r.pairs());
      return r.window();
    };
  }

  @Override
  public boolean check(Cluster cluster, Map<String, Object> out) throws IOException {
    Tally sent = generator.tally, got = new Tally();
    received.forEach(got::add);
    boolean hasTotals = !options.job("join"), hasPairs = options.job("both") || options.job("join");
    if (hasPairs) generator.tallyPairs();
    boolean totalsMatch = sent.count == got.count && sent.cents == got.cents && sent.totalsChecksum == got.totalsChecksum;
    boolean pairsMatch = sent.pairsChecksum == got.pairsChecksum;
    out.put("ack_p50_ms", generator.ackMs.getValueAtPercentile(50));
    out.put("ack_p99_ms", generator.ackMs.getValueAtPercentile(99));
    out.put("sent", sent.count);
    out.put("send_errors", generator.errors.sum());
    out.put("missing", hasTotals ? sent.count - got.count : null);
    out.put("late_dropped", options.job("totals") || options.job("both") ? cluster.lateEvents() : null);
    out.put("totals_match", hasTotals ? totalsMatch : null);
    out.put("sampled_pairs_match", hasPairs ? pairsMatch : null);
    return (totalsMatch || !hasTotals) && pairsMatch;
  }
}
