package io.tidemark.simulator.client;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sends one key's events again up to two horizons later, and puts every kind of query about them to
 * each owner that says that it is catching up. Such an owner may have been fed a resend without its
 * first copy, and would show that only for a moment.
 */
public final class RecoveryReader {
  public static final String KEY = "resent";

  private static final long SEND_MICROS = 100 * Micros.MILLI;
  private static final long PROBE_MICROS = 100 * Micros.MILLI;

  /** How long a batch takes to its node. A stamp of that time is neither late nor in the future. */
  private static final long ARRIVAL_MICROS = Micros.MILLI;

  private static final int QUERIES_PER_PROBE = 40;

  /** An owner that stays behind is asked less, so that a long stall is not dear to check. */
  private static final int DENSE_PROBES = 20;

  /** Long names make a snapshot take many chunks, between which its frontier rests. */
  private static final String PADDING = "-".repeat(50);

  private final SimulatedCluster nodes;
  private final Loop loop;
  private final Settings settings;
  private final QueryClient queries;
  private final RandomDraws draws;
  private final String neighbour;
  private final int partition;
  private final List<Event> sent = new ArrayList<>();
  private final Int2IntMap probesBehind = new Int2IntOpenHashMap();
  private boolean sending = true;

  public RecoveryReader(SimulatedCluster nodes, EventGenerator generator, RandomDraws draws) {
    this.nodes = nodes;
    this.loop = nodes.world().loop();
    this.settings = nodes.world().layout().settings();
    this.queries = new QueryClient(nodes, generator, draws.split());
    this.draws = draws;
    partition = nodes.world().layout().partitionOf(KEY);
    neighbour =
        IntStream.iterate(0, n -> n + 1)
            .mapToObj(n -> "beside" + n)
            .filter(other -> nodes.world().layout().partitionOf(other) == partition)
            .findFirst()
            .orElseThrow();
  }

  /** Returns what stops the queries. */
  public Cancellable start() {
    loop.every(SEND_MICROS, this::sendNew);
    return loop.every(
        PROBE_MICROS, () -> IntStream.of(nodes.computing(partition)).forEach(this::probe));
  }

  public void stopSending() {
    sending = false;
  }

  /** The other key's wide stamp keeps a window's pairs open after its totals are final. */
  private void sendNew() {
    long now = loop.nowMicros() + ARRIVAL_MICROS;
    Event wide = Event.authorization(now + "", neighbour, 1);
    submit(wide.withStamp(new Stamp(now, now + settings.maxUncertaintyMicros())));
    String id = sent.size() + PADDING;
    send(
        (draws.oneIn(4) ? Event.signal(id, KEY) : Event.authorization(id, KEY, 100))
            .withDevice(PADDING));
  }

  /**
   * Each copy has its own {@code sent}, so that repeats can form a chain of any length. Its stamp
   * is narrow, so that this key is final as soon as the frontier is at a window's end.
   */
  private void send(Event event) {
    if (sending) {
      long now = loop.nowMicros() + ARRIVAL_MICROS;
      sent.add(event.withSent(now).withStamp(new Stamp(now, now)));
      submit(sent.get(sent.size() - 1));
      if (!draws.oneIn(3)) {
        long longest = 2 * settings.horizonMicros();
        loop.schedule(draws.oneIn(8) ? longest : draws.between(0, longest), () -> send(event));
      }
    }
  }

  private void submit(Event event) {
    if (sending) {
      nodes.submit(draws.below(nodes.size()), List.of(event), receipts -> {});
    }
  }

  private void probe(int owner) {
    nodes
        .querySender(owner)
        .ask(
            owner,
            new Query.Busiest(partition, 1),
            0,
            answer -> {
              int behind = answer instanceof Answer.Unavailable ? probesBehind.get(owner) + 1 : 0;
              probesBehind.put(owner, behind);
              int count = behind > 0 && behind <= DENSE_PROBES ? QUERIES_PER_PROBE : 1;
              for (int i = 0; i < count; i++) {
                loop.schedule(draws.between(0, PROBE_MICROS), () -> ask(owner));
              }
            });
  }

  /** Mostly about the windows that an owner is fed only for their ids. */
  private void ask(int owner) {
    long from = loop.nowMicros() - 2 * settings.horizonMicros() - 4 * Micros.SECOND;
    int first = sent.size() - 1;
    while (first > 0 && requireNonNull(sent.get(first).sent()) > from) {
      first--;
    }
    if (first >= 0) {
      queries.askAtOnce(owner, sent.get((int) draws.between(first, sent.size() - 1)));
    }
  }
}
