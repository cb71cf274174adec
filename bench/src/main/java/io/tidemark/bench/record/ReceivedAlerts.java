package io.tidemark.bench.record;

import io.tidemark.bench.workload.RunPlan;
import io.tidemark.cluster.CompiledView;
import io.tidemark.result.Status;
import io.tidemark.result.ViewResult;
import io.tidemark.views.Hop;
import io.tidemark.views.View;
import io.tidemark.views.ViewCodec;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.LongStream;

/**
 * The alerts that the subscribers were given, and when. Each window's are kept once, and later
 * reports are compared with them. Any thread may use it.
 */
public final class ReceivedAlerts {
  /**
   * A view that is followed.
   *
   * @param knownFromMicros the alerts of earlier ends may depend on events of another run
   */
  public record Followed(
      String name, int version, long sinceMicros, long knownFromMicros, byte[] plan) {
    public View definition() {
      return ViewCodec.decode(new CompiledView(name, "", plan));
    }

    /** The ends of its windows after {@code fromMicros}, up to the end of the load. */
    public LongStream ends(long fromMicros, RunPlan run) {
      Hop hop = definition().hop();
      return LongStream.iterate(
          hop.stepOf(Math.max(fromMicros, sinceMicros)) + hop.stepMicros(),
          end -> end <= run.endMicros(),
          end -> end + hop.stepMicros());
    }
  }

  /** All alerts of the window that ends at {@code endMicros}. There may be none. */
  public record Window(String view, long endMicros, FinalArrivals.Arrival arrival, byte[] encoded) {
    /** As one subscriber had it at {@code timeMicros}. */
    public static Window of(String view, long endMicros, long timeMicros, List<ViewResult> alerts) {
      byte[] encoded =
          new WireWriter()
              .list(alerts, (out, alert) -> alert.writeTo(alert.origin().writeTo(out)))
              .toBytes();
      return new Window(view, endMicros, new FinalArrivals.Arrival(1, timeMicros, 0, 0), encoded);
    }

    public List<ViewResult> alerts() {
      return new WireReader(encoded)
          .list(in -> ViewResult.read(in, Status.FINAL, ViewResult.Origin.read(in)));
    }
  }

  public record Summary(List<Followed> views, List<Window> windows) {}

  private record Place(String view, long endMicros) {}

  private final FailureLog failures;
  private final Map<String, Followed> views = new LinkedHashMap<>();
  private final Map<Place, Window> windows = new HashMap<>();

  ReceivedAlerts(FailureLog failures) {
    this.failures = failures;
  }

  public synchronized void add(Followed view) {
    views.merge(
        view.name, view, BinaryOperator.minBy(Comparator.comparingLong(Followed::knownFromMicros)));
  }

  public synchronized void add(Window window) {
    windows.merge(new Place(window.view, window.endMicros), window, this::merged);
  }

  public void add(Summary other) {
    other.views.forEach(this::add);
    other.windows.forEach(this::add);
  }

  private Window merged(Window first, Window next) {
    failures.add(
        FailureKind.DISAGREEMENTS,
        Arrays.equals(first.encoded, next.encoded) ? 0 : 1,
        () ->
            "the alerts of %s at %d were not the same for every subscriber"
                .formatted(first.view, first.endMicros));
    return new Window(first.view, first.endMicros, first.arrival.and(next.arrival), first.encoded);
  }

  public synchronized List<Followed> views() {
    return List.copyOf(views.values());
  }

  /** Empty unless it has reached every subscriber. */
  public synchronized Optional<Window> complete(String view, long endMicros) {
    return Optional.ofNullable(windows.get(new Place(view, endMicros)))
        .filter(window -> window.arrival.isComplete());
  }

  public synchronized Summary summary() {
    return new Summary(views(), List.copyOf(windows.values()));
  }
}
