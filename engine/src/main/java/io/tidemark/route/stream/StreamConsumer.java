package io.tidemark.route.stream;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.lane.PartitionSections;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Keeps one source's events coming, from whichever of its servers is on time. When one is late it
 * asks the next as well, and lets go only once a better one has proved itself: events that come
 * twice do no harm, so there is no hand-over to get wrong, and a wrong suspicion costs only bytes.
 */
public final class StreamConsumer {
  /**
   * Senders speak every 100 ms or so. This much later than usual, a stream counts as late. If it
   * has been punctual until then, the next server is asked sooner: see {@link
   * StreamReceiver#overdueAt}.
   */
  public static final long TIMEOUT_MICROS = Timing.ROUND_TRIP_MICROS + Timing.TICK_MICROS;

  private static final long SILENT_AFTER_MICROS = Timing.RETRY_MICROS + Timing.ROUND_TRIP_MICROS;

  /** In real time, whatever the pace: a stand-in costs a connection and a copy of every event. */
  private static final long PROBATION_MICROS = Timing.SILENCE_MICROS;

  /** A stream whose frontier is this close to the best one's is as good. */
  private static final long NEAR_MICROS = Timing.ROUND_TRIP_MICROS - Timing.TICK_MICROS;

  /** While two servers answer and both are late, a stand-in is tried for at least this long. */
  private static final long MIN_TRIAL_MICROS = 2 * Timing.SILENCE_MICROS;

  private static final int MAX_DOUBLINGS = 5;

  /** How stand-ins are asked when every stream is late. */
  public enum Hedging {
    /** For a lane's live events: any holder may take over, and its stream costs little. */
    ALL_AT_ONCE,

    /** For streams that may read a backlog, or make their server follow further streams. */
    IN_TURN
  }

  /** The stand-in that was asked last, and how many in a row have answered to no avail. */
  private record Trial(int rank, long sinceMicros, int failures) {
    static final Trial NONE = new Trial(0, Micros.BEGINNING, 0);
  }

  /** What uses the events. */
  public interface Listener {
    /** What to ask a server for, as of now. */
    StreamRequest request();

    /** Looks at a stream's first mark, and says whether the stream joins on without a gap. */
    boolean starts(StreamMark first);

    /** Whether another server may have more to give. This one is then asked again later. */
    default boolean declines(StreamMark first) {
      return false;
    }

    void take(StreamMark mark, PartitionSections events);

    boolean hasRoom();

    Hedging hedging();

    StreamCredit credit(long bytes);

    /** A frontier that a sound stream should have passed by now, from what others say. */
    long expectedFrontier();
  }

  private final Host host;
  private final StreamMultiplexer streams;
  private final Listener listener;
  private final StreamRequest.Source kind;
  private final Supplier<int[]> preferred;
  private final long windowBytes;
  private final Alarm overdue;
  private int[] servers = {};
  private StreamReceiver[] receivers = {};
  private boolean[] retried = {};
  private long rankedAtMicros;
  private StreamReceiver primary;
  private long primarySinceMicros;
  private Trial trial = Trial.NONE;
  private boolean closed;

  /** {@code preferred} gives the servers as of now, in order of preference. */
  StreamConsumer(
      Host host,
      StreamMultiplexer streams,
      Listener listener,
      Supplier<int[]> preferred,
      long windowBytes) {
    this.host = host;
    this.streams = streams;
    this.listener = listener;
    this.kind = listener.request().kind();
    this.preferred = preferred;
    this.windowBytes = windowBytes;
    overdue = new Alarm(host.loop(), () -> review(host.loop().nowMicros()));
    rankServers(host.loop().nowMicros());
  }

  /**
   * Takes the present order of preference. A server that is no longer in it keeps its stream, at
   * the end of the order, until a better one has proved itself.
   */
  private void rankServers(long nowMicros) {
    rankedAtMicros = nowMicros;
    int[] wanted = preferred.get();
    if (Arrays.equals(wanted, servers)) {
      return;
    }
    IntStream inUse =
        IntStream.range(0, servers.length)
            .filter(rank -> answers(receivers[rank], nowMicros))
            .map(rank -> servers[rank]);
    IntList ranked = IntArrayList.toList(IntStream.concat(IntStream.of(wanted), inUse).distinct());
    StreamReceiver[] kept = new StreamReceiver[ranked.size()];
    boolean[] keptRetried = new boolean[ranked.size()];
    for (int rank = 0; rank < servers.length; rank++) {
      int newRank = ranked.indexOf(servers[rank]);
      if (newRank < 0) {
        close(rank);
      } else {
        kept[newRank] = receivers[rank];
        keptRetried[newRank] = retried[rank];
      }
    }
    servers = ranked.toIntArray();
    receivers = kept;
    retried = keptRetried;
    if (servers.length > 0 && receivers[0] == null) {
      open(0);
    }
  }

  /** The newest mark of the stream that is furthest on, or null if all are silent. */
  public StreamMark best() {
    StreamReceiver furthest = furthest(host.loop().nowMicros());
    return furthest == null ? null : furthest.mark();
  }

  private StreamReceiver furthest(long nowMicros) {
    StreamReceiver furthest = null;
    for (StreamReceiver receiver : receivers) {
      if (answers(receiver, nowMicros)
          && (furthest == null || receiver.mark().frontier() > furthest.mark().frontier())) {
        furthest = receiver;
      }
    }
    return furthest;
  }

  private static boolean answers(StreamReceiver receiver, long nowMicros) {
    return receiver != null
        && receiver.isHeard()
        && receiver.silenceMicros(nowMicros) <= SILENT_AFTER_MICROS;
  }

  /** Whether some server has been heard from, on time and in good health. */
  public boolean isFed() {
    long now = host.loop().nowMicros();
    for (StreamReceiver receiver : receivers) {
      if (receiver != null
          && receiver.isHeard()
          && !receiver.mark().stale()
          && !isLate(receiver, now)) {
        return true;
      }
    }
    return false;
  }

  /**
   * The servers are changing, and the one in use may be about to hear nothing more. Waiting to see
   * would hold finals up, so the others are asked at once.
   */
  public void serversChanged() {
    if (!closed) {
      rankServers(host.loop().nowMicros());
      primary = null;
      askAll();
    }
  }

  /** The server that would be asked first if the present ones were late. */
  OptionalInt nextStandIn() {
    return IntStream.range(0, servers.length)
        .filter(rank -> receivers[rank] == null)
        .map(rank -> servers[rank])
        .findFirst();
  }

  public void grant() {
    for (StreamReceiver receiver : receivers) {
      if (receiver != null) {
        receiver.grant();
      }
    }
  }

  public void close() {
    closed = true;
    closeFrom(0);
    streams.forget(this);
  }

  void review(long nowMicros) {
    if (closed) {
      return;
    }
    if (primary == null || nowMicros - rankedAtMicros > Timing.REFRESH_MICROS && !isCatchingUp()) {
      rankServers(nowMicros);
    }
    long overdueAt = Micros.BEGINNING;
    for (int rank = 0; rank < receivers.length; rank++) {
      StreamReceiver receiver = receivers[rank];
      if (receiver != null
          && !isServerLate(receiver, nowMicros)
          && (receiver.isHeard() || !retried[rank])) {
        overdueAt = Math.max(overdueAt, receiver.overdueAt(nowMicros) + streams.ownDelayMicros());
      }
      if (receiver != null && receiver.silenceMicros(nowMicros) > SILENT_AFTER_MICROS) {
        reviewSilent(rank);
      }
    }
    if (nowMicros < overdueAt) {
      settle(nowMicros);
      if (overdueAt - nowMicros < Timing.TICK_MICROS) {
        overdue.ringBy(overdueAt);
      }
    } else {
      primary = null;
      switch (listener.hedging()) {
        case ALL_AT_ONCE -> askAll();
        case IN_TURN -> askInTurn(nowMicros);
      }
    }
  }

  /** Silence alone is no reason to ask again: a new stream would queue behind the old one. */
  private void reviewSilent(int rank) {
    if (rank > 0 && !receivers[rank].isHeard() && !streams.mayAsk(servers[rank])) {
      // It was asked before this node saw that it is itself cut off.
      close(rank);
    } else if (receivers[rank].isGone()) {
      reopen(receivers[rank]);
    }
  }

  /** A relay that has what this node missed is kept until then. Another would read it again. */
  private boolean isCatchingUp() {
    return kind == StreamRequest.Source.ROW && !primary.mark().current();
  }

  private void askAll() {
    for (int rank = 1; rank < receivers.length; rank++) {
      ask(rank);
    }
  }

  /**
   * Asks the next stand-in: at once while fewer than two servers answer, and otherwise when the
   * last one's trial is over. Streams that answer and are late usually share the cause, such as a
   * stalled lane or a full network, which more streams would only make worse. So of the stand-ins
   * that answer, only the furthest and the one on trial are kept.
   */
  private void askInTurn(long nowMicros) {
    StreamReceiver furthest = furthest(nowMicros);
    boolean twoAnswer =
        Arrays.stream(receivers).filter(receiver -> answers(receiver, nowMicros)).count() >= 2;
    if (!twoAnswer || trial.sinceMicros() < nowMicros - trialMicros(furthest.mark())) {
      for (int step = 1; step <= receivers.length; step++) {
        int rank = (trial.rank() + step) % receivers.length;
        if (ask(rank)) {
          trial = new Trial(rank, nowMicros, trial.failures() + (twoAnswer ? 1 : 0));
          break;
        }
      }
    }
    for (int rank = 1; rank < receivers.length; rank++) {
      if (rank != trial.rank()
          && receivers[rank] != furthest
          && answers(receivers[rank], nowMicros)) {
        close(rank);
      }
    }
  }

  /**
   * Each new relay sends all that lies beyond a stalled frontier once more. So trials grow longer
   * while a row stands still, unless other nodes say that they have got further.
   */
  private long trialMicros(StreamMark best) {
    boolean mayBeStalled =
        kind == StreamRequest.Source.ROW && best.frontier() >= listener.expectedFrontier();
    return MIN_TRIAL_MICROS << (mayBeStalled ? Math.min(trial.failures(), MAX_DOUBLINGS) : 0);
  }

  private boolean ask(int rank) {
    boolean asks = receivers[rank] == null && streams.mayAsk(servers[rank]);
    if (asks) {
      open(rank);
      host.counters().add(Counter.FEED_FAILOVERS, 1);
    }
    return asks;
  }

  /**
   * Lets the stand-ins go that rank below a stream which has done well for a while. One that is
   * sending a backlog does not wait that long: each stand-in would send all of it too, and the
   * queues that this builds make more streams late.
   */
  private void settle(long nowMicros) {
    StreamMark best = best();
    for (int rank = 0; best != null && rank < receivers.length; rank++) {
      StreamReceiver receiver = receivers[rank];
      if (receiver != null
          && receiver.isHeard()
          && !isServerLate(receiver, nowMicros)
          && receiver.mark().frontier()
              >= best.frontier() - host.layout().settings().paced(NEAR_MICROS)) {
        if (receiver != primary) {
          primary = receiver;
          primarySinceMicros = nowMicros;
        } else if (receiver.isSendingBacklog(nowMicros)
            || nowMicros - primarySinceMicros
                > PROBATION_MICROS / host.layout().settings().pace()) {
          closeFrom(rank + 1);
          trial = Trial.NONE;
        }
        return;
      }
    }
    primary = null;
  }

  /**
   * Leaves out the time that messages queue at this node's own end. A stand-in's messages would
   * wait there just as long, and make the queue longer.
   */
  private boolean isServerLate(StreamReceiver receiver, long nowMicros) {
    return isLate(receiver, nowMicros - streams.ownDelayMicros());
  }

  private boolean isLate(StreamReceiver receiver, long nowMicros) {
    // Just after a cut, this node's own relays are stale only until they have found their lanes.
    boolean reconnecting =
        kind == StreamRequest.Source.ROW && receiver.server() == host.self() && streams.isCutOff();
    return receiver.isLate(nowMicros) && !reconnecting
        || receiver.mark().current() && receiver.mark().frontier() < listener.expectedFrontier();
  }

  void reopen(StreamReceiver broken) {
    int rank = Arrays.asList(receivers).indexOf(broken);
    close(rank);
    open(rank);
    // A server that failed once no longer gets the benefit of the doubt while it is being asked.
    retried[rank] =
        !broken.isHeard() || broken.silenceMicros(host.loop().nowMicros()) > TIMEOUT_MICROS;
  }

  private void open(int rank) {
    retried[rank] = false;
    receivers[rank] = new StreamReceiver(host, streams, this, listener, servers[rank], windowBytes);
    streams.add(receivers[rank]);
  }

  private void closeFrom(int first) {
    for (int rank = first; rank < receivers.length; rank++) {
      close(rank);
    }
  }

  private void close(int rank) {
    if (receivers[rank] != null) {
      streams.remove(receivers[rank]);
      receivers[rank].close();
      receivers[rank] = null;
    }
  }
}
