package io.tidemark.route.stream;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.lane.Sections;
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
public final class Follower {
  /**
   * Senders speak every 100 ms or so. This much later than usual, a stream counts as late. If it
   * has been punctual until then, the next server is asked sooner: see {@link Inlet#overdueAt}.
   */
  public static final long PATIENCE = 350 * Micros.MILLI;

  private static final long SILENT_AFTER = 800 * Micros.MILLI;

  /** In real time, whatever the pace: a stand-in costs a connection and a copy of every event. */
  private static final long PROBATION = 1_500 * Micros.MILLI;

  /** A stream whose frontier is this close to the best one's is as good. */
  private static final long NEAR = 250 * Micros.MILLI;

  /** How often the order of the servers is looked at while a stream does well. */
  private static final long RANK_PERIOD = Micros.SECOND;

  /** While two servers answer and both are late, a stand-in is tried for at least this long. */
  private static final long LEAST_TRIAL_MICROS = 3 * Micros.SECOND;

  private static final int MOST_DOUBLINGS = 5;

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
    Follow request();

    /** Looks at a stream's first mark, and says whether the stream joins on without a gap. */
    boolean starts(Mark first);

    /** Whether another server may have more to give. This one is then asked again later. */
    default boolean declines(Mark first) {
      return false;
    }

    void take(Mark mark, Sections events);

    boolean hasRoom();

    Hedging hedging();

    Credit credit(long bytes);

    /** A frontier that a sound stream should have passed by now, from what others say. */
    long expectedFrontier();
  }

  private final Host host;
  private final Streams streams;
  private final Listener listener;
  private final Follow.Source kind;
  private final Supplier<int[]> preferred;
  private final long windowBytes;
  private final Alarm overdue;
  private int[] servers = {};
  private Inlet[] inlets = {};
  private boolean[] retried = {};
  private long rankedAt;
  private Inlet favourite;
  private long favouriteSince;
  private Trial trial = Trial.NONE;
  private boolean closed;

  /** {@code preferred} gives the servers as of now, in order of preference. */
  Follower(
      Host host, Streams streams, Listener listener, Supplier<int[]> preferred, long windowBytes) {
    this.host = host;
    this.streams = streams;
    this.listener = listener;
    this.kind = listener.request().kind();
    this.preferred = preferred;
    this.windowBytes = windowBytes;
    overdue = new Alarm(host.loop(), () -> review(host.loop().now()));
    rankServers(host.loop().now());
  }

  /**
   * Takes the present order of preference. A server that is no longer in it keeps its stream, at
   * the end of the order, until a better one has proved itself.
   */
  private void rankServers(long now) {
    rankedAt = now;
    int[] wanted = preferred.get();
    if (Arrays.equals(wanted, servers)) {
      return;
    }
    IntStream inUse =
        IntStream.range(0, servers.length)
            .filter(rank -> answers(inlets[rank], now))
            .map(rank -> servers[rank]);
    IntList ranked = IntArrayList.toList(IntStream.concat(IntStream.of(wanted), inUse).distinct());
    Inlet[] kept = new Inlet[ranked.size()];
    boolean[] keptRetried = new boolean[ranked.size()];
    for (int rank = 0; rank < servers.length; rank++) {
      int newRank = ranked.indexOf(servers[rank]);
      if (newRank < 0) {
        close(rank);
      } else {
        kept[newRank] = inlets[rank];
        keptRetried[newRank] = retried[rank];
      }
    }
    servers = ranked.toIntArray();
    inlets = kept;
    retried = keptRetried;
    if (servers.length > 0 && inlets[0] == null) {
      open(0);
    }
  }

  /** The newest mark of the stream that is furthest on, or null if all are silent. */
  public Mark best() {
    Inlet furthest = furthest(host.loop().now());
    return furthest == null ? null : furthest.mark();
  }

  private Inlet furthest(long now) {
    Inlet furthest = null;
    for (Inlet inlet : inlets) {
      if (answers(inlet, now)
          && (furthest == null || inlet.mark().frontier() > furthest.mark().frontier())) {
        furthest = inlet;
      }
    }
    return furthest;
  }

  private static boolean answers(Inlet inlet, long now) {
    return inlet != null && inlet.isHeard() && inlet.silence(now) <= SILENT_AFTER;
  }

  /** Whether some server has been heard from, on time and in good health. */
  public boolean isFed() {
    long now = host.loop().now();
    for (Inlet inlet : inlets) {
      if (inlet != null && inlet.isHeard() && !inlet.mark().stale() && !isLate(inlet, now)) {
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
      rankServers(host.loop().now());
      favourite = null;
      askAll();
    }
  }

  /** The server that would be asked first if the present ones were late. */
  OptionalInt nextStandIn() {
    return IntStream.range(0, servers.length)
        .filter(rank -> inlets[rank] == null)
        .map(rank -> servers[rank])
        .findFirst();
  }

  public void grant() {
    for (Inlet inlet : inlets) {
      if (inlet != null) {
        inlet.grant();
      }
    }
  }

  public void close() {
    closed = true;
    closeFrom(0);
    streams.forget(this);
  }

  void review(long now) {
    if (closed) {
      return;
    }
    if (favourite == null || now - rankedAt > RANK_PERIOD && !isCatchingUp()) {
      rankServers(now);
    }
    long overdueAt = Micros.BEGINNING;
    for (int rank = 0; rank < inlets.length; rank++) {
      Inlet inlet = inlets[rank];
      if (inlet != null && !isServerLate(inlet, now) && (inlet.isHeard() || !retried[rank])) {
        overdueAt = Math.max(overdueAt, inlet.overdueAt(now) + streams.ownDelayMicros());
      }
      if (inlet != null && inlet.silence(now) > SILENT_AFTER) {
        reviewSilent(rank);
      }
    }
    if (now < overdueAt) {
      settle(now);
      if (overdueAt - now < Streams.REVIEW_PERIOD) {
        overdue.ringBy(overdueAt);
      }
    } else {
      favourite = null;
      switch (listener.hedging()) {
        case ALL_AT_ONCE -> askAll();
        case IN_TURN -> askInTurn(now);
      }
    }
  }

  /** Silence alone is no reason to ask again: a new stream would queue behind the old one. */
  private void reviewSilent(int rank) {
    if (rank > 0 && !inlets[rank].isHeard() && !streams.mayAsk(servers[rank])) {
      // It was asked before this node saw that it is itself cut off.
      close(rank);
    } else if (inlets[rank].isGone()) {
      reopen(inlets[rank]);
    }
  }

  /** A relay that has what this node missed is kept until then. Another would read it again. */
  private boolean isCatchingUp() {
    return kind == Follow.Source.ROW && !favourite.mark().current();
  }

  private void askAll() {
    for (int rank = 1; rank < inlets.length; rank++) {
      ask(rank);
    }
  }

  /**
   * Asks the next stand-in: at once while fewer than two servers answer, and otherwise when the
   * last one's trial is over. Streams that answer and are late usually share the cause, such as a
   * stalled lane or a full network, which more streams would only make worse. So of the stand-ins
   * that answer, only the furthest and the one on trial are kept.
   */
  private void askInTurn(long now) {
    Inlet furthest = furthest(now);
    boolean twoAnswer = Arrays.stream(inlets).filter(inlet -> answers(inlet, now)).count() >= 2;
    if (!twoAnswer || trial.sinceMicros() < now - trialMicros(furthest.mark())) {
      for (int step = 1; step <= inlets.length; step++) {
        int rank = (trial.rank() + step) % inlets.length;
        if (ask(rank)) {
          trial = new Trial(rank, now, trial.failures() + (twoAnswer ? 1 : 0));
          break;
        }
      }
    }
    for (int rank = 1; rank < inlets.length; rank++) {
      if (rank != trial.rank() && inlets[rank] != furthest && answers(inlets[rank], now)) {
        close(rank);
      }
    }
  }

  /**
   * Each new relay sends all that lies beyond a stalled frontier once more. So trials grow longer
   * while a row stands still, unless other nodes say that they have got further.
   */
  private long trialMicros(Mark best) {
    boolean mayBeStalled =
        kind == Follow.Source.ROW && best.frontier() >= listener.expectedFrontier();
    return LEAST_TRIAL_MICROS << (mayBeStalled ? Math.min(trial.failures(), MOST_DOUBLINGS) : 0);
  }

  private boolean ask(int rank) {
    boolean asks = inlets[rank] == null && streams.mayAsk(servers[rank]);
    if (asks) {
      open(rank);
      host.counters().add(Counter.FEED_DETOURS, 1);
    }
    return asks;
  }

  /**
   * Lets the stand-ins go that rank below a stream which has done well for a while. One that is
   * sending a backlog does not wait that long: each stand-in would send all of it too, and the
   * queues that this builds make more streams late.
   */
  private void settle(long now) {
    Mark best = best();
    for (int rank = 0; best != null && rank < inlets.length; rank++) {
      Inlet inlet = inlets[rank];
      if (inlet != null
          && inlet.isHeard()
          && !isServerLate(inlet, now)
          && inlet.mark().frontier() >= best.frontier() - host.layout().settings().paced(NEAR)) {
        if (inlet != favourite) {
          favourite = inlet;
          favouriteSince = now;
        } else if (inlet.isSendingBacklog(now)
            || now - favouriteSince > PROBATION / host.layout().settings().pace()) {
          closeFrom(rank + 1);
          trial = Trial.NONE;
        }
        return;
      }
    }
    favourite = null;
  }

  /**
   * Leaves out the time that messages queue at this node's own end. A stand-in's messages would
   * wait there just as long, and make the queue longer.
   */
  private boolean isServerLate(Inlet inlet, long now) {
    return isLate(inlet, now - streams.ownDelayMicros());
  }

  private boolean isLate(Inlet inlet, long now) {
    // Just after a cut, this node's own relays are stale only until they have found their lanes.
    boolean reconnecting =
        kind == Follow.Source.ROW && inlet.server() == host.self() && streams.isCutOff();
    return inlet.isLate(now) && !reconnecting
        || inlet.mark().current() && inlet.mark().frontier() < listener.expectedFrontier();
  }

  void reopen(Inlet broken) {
    int rank = Arrays.asList(inlets).indexOf(broken);
    close(rank);
    open(rank);
    // A server that failed once no longer gets the benefit of the doubt while it is being asked.
    retried[rank] = !broken.isHeard() || broken.silence(host.loop().now()) > PATIENCE;
  }

  private void open(int rank) {
    retried[rank] = false;
    inlets[rank] = new Inlet(host, streams, this, listener, servers[rank], windowBytes);
    streams.add(inlets[rank]);
  }

  private void closeFrom(int first) {
    for (int rank = first; rank < inlets.length; rank++) {
      close(rank);
    }
  }

  private void close(int rank) {
    if (inlets[rank] != null) {
      streams.remove(inlets[rank]);
      inlets[rank].close();
      inlets[rank] = null;
    }
  }
}
