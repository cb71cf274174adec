package io.tidemark.ingest;

import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.host.Host;
import io.tidemark.host.Latency;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** One producer's batch, from when it was judged until its receipts are out. */
final class Submission {
  private final Host host;
  private final int identity;
  private final long arrivedMicros;
  private final @Nullable Stamp ownClock;

  /** Is also given how many events were accepted. */
  private final ObjIntConsumer<Receipts> done;

  private final Map<Integer, Receipt> exceptions = new HashMap<>();
  private final List<Refusal> refusals = new ArrayList<>();
  private int accepted;
  private int throttled;

  Submission(Host host, int identity, @Nullable Stamp ownClock, ObjIntConsumer<Receipts> done) {
    this.ownClock = ownClock;
    this.host = host;
    this.identity = identity;
    this.arrivedMicros = host.loop().nowMicros();
    this.done = done;
  }

  void accept() {
    accepted++;
  }

  /** For an accepted event that brought its own. */
  void noteOwnStamp(int position, long earliest, long latest) {
    exceptions.put(position, new Receipt.Saved(new Stamp(earliest, latest), identity));
  }

  void refuse(int position, Receipt.Refused refused) {
    refusals.add(refused.refusal());
    throttled += refused.busy() == null ? 0 : 1;
    exceptions.put(position, refused);
  }

  int ownReceipts() {
    return exceptions.size();
  }

  boolean isEmpty() {
    return accepted == 0;
  }

  /** Gives all accepted events the same outcome. */
  void finish(Receipt outcome) {
    Counters counters = host.counters();
    refusals.forEach(refusal -> counters.add(refusal, 1));
    counters.add(Counter.EVENTS_THROTTLED, throttled);
    if (outcome instanceof Receipt.Saved) {
      counters.add(Counter.EVENTS_SAVED, accepted);
      counters.observe(Latency.RECEIPT, host.loop().nowMicros() - arrivedMicros);
    } else {
      exceptions.values().removeIf(receipt -> receipt instanceof Receipt.Saved);
      if (outcome instanceof Receipt.Refused refused) {
        counters.add(refused.refusal(), accepted);
      } else {
        counters.add(Counter.EVENTS_UNKNOWN, accepted);
      }
    }
    Receipt usual = outcome;
    if (accepted == 0 && throttled > 0) {
      // A batch of one busy key is refused in a few bytes.
      Receipt busy =
          exceptions.values().stream()
              .filter(one -> one instanceof Receipt.Refused refused && refused.busy() != null)
              .findFirst()
              .orElseThrow();
      exceptions.values().removeIf(busy::equals);
      usual = busy;
    }
    done.accept(new Receipts(usual, exceptions, ownClock), accepted);
  }
}
